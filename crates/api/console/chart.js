// A line chart of the fleet's history, with its takeovers marked.

import { html, svg } from "./dom.js";
import { clock, compact } from "./format.js";

const MARGIN = { left: 52, right: 14, top: 20, bottom: 22 };
const SHORTEST_MS = 60_000;
/** Points further apart than this have a gap between them. */
const TICK_MS = 2000;
const TAKEOVER_LABEL_PX = 44;

function linearScale(values) {
  const most = Math.max(1, ...values);
  const magnitude = 10 ** Math.floor(Math.log10(most / 4));
  const step = [1, 2, 5, 10].map((n) => n * magnitude).find((step) => step * 4 >= most);
  const ticks = Array.from({ length: Math.ceil(most / step) + 1 }, (_, n) => n * step);
  return { ticks, place: (value) => value / ticks.at(-1) };
}

/** For waits, so that the seconds of a takeover do not flatten the milliseconds around it. */
function logScale(values) {
  const steps = [0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000, 10_000, 30_000];
  const known = values.length ? values : [10];
  const first = Math.max(0, steps.findLastIndex((step) => step <= Math.min(...known) * 0.8));
  const last = steps.findIndex((step) => step >= Math.max(...known));
  const ticks = steps.slice(first, Math.max(last, first + 2) + 1);
  const place = (value) => Math.max(0, Math.log(value / ticks[0]) / Math.log(ticks.at(-1) / ticks[0]));
  return { ticks: ticks.filter((_, n) => ticks.length < 7 || n % 2 === 0), place };
}

export class Chart {
  #spec;
  #plot = svg("svg", { role: "img" });
  #legend = html("div", { class: "legend" });
  #note = html("small");
  #data = null;
  #pointerX = null;

  /** Each of `series` is a point's field, a label and a class. */
  constructor(spec) {
    this.#spec = spec;
    this.#plot.setAttribute("aria-label", spec.title);
    this.element = html("section", {}, html("h2", {}, spec.title, this.#note), this.#legend, this.#plot);
    this.#plot.onpointermove = (event) => this.#point(event.clientX - this.#plot.getBoundingClientRect().x);
    this.#plot.onpointerleave = () => this.#point(null);
    new ResizeObserver(() => this.#draw()).observe(this.element);
  }

  show(points, takeovers, now) {
    this.#data = { points, takeovers, now };
    this.#draw();
  }

  #point(x) {
    this.#pointerX = x;
    this.#draw();
  }

  #draw() {
    const { width, height } = this.#plot.getBoundingClientRect();
    if (!this.#data || !width) return;
    const { points, takeovers, now } = this.#data;
    const { series, format, logarithmic } = this.#spec;
    const [left, right] = [MARGIN.left, width - MARGIN.right];
    const [top, bottom] = [MARGIN.top, height - MARGIN.bottom];

    const from = Math.min(points[0]?.at_ms ?? now, now - SHORTEST_MS);
    // While a fleet starts, its nodes' shares add up to far more than the limit.
    const scaledBy = (kind) => (kind === "limit" ? points.slice(-1) : points);
    const values = series.flatMap(([field, , kind]) => scaledBy(kind).map((point) => point[field]));
    const scale = (logarithmic ? logScale : linearScale)(values.filter((value) => value != null));
    const x = (at) => left + ((at - from) / (now - from)) * (right - left);
    const y = (value) => bottom - Math.min(scale.place(value), 1) * (bottom - top);
    const upright = (at, kind) => svg("line", { x1: x(at), x2: x(at), y1: top - 3, y2: bottom, class: kind });
    const text = (at, y, words, kind) => svg("text", { x: x(at), y, "text-anchor": "middle", class: kind }, words);

    const parts = scale.ticks.flatMap((tick) => [
      svg("line", { x1: left, x2: right, y1: y(tick), y2: y(tick) }),
      svg("text", { x: left - 6, y: y(tick) + 3, "text-anchor": "end" }, (logarithmic ? format : compact)(tick)),
    ]);
    const step = [20_000, 30_000, 60_000, 120_000].find((ms) => x(from + ms) - left > 64) ?? 300_000;
    for (let at = Math.ceil(from / step) * step; x(at) < right - 12; at += step) {
      parts.push(text(at, height - 7, clock(at).slice(0, step < 60_000 ? 8 : 5)));
    }
    let labelledX = Infinity;
    for (const { node, at_ms } of takeovers.filter(({ at_ms }) => at_ms >= from && at_ms <= now)) {
      parts.push(upright(at_ms, "takeover"));
      if (labelledX - x(at_ms) < TAKEOVER_LABEL_PX) continue;
      labelledX = x(at_ms);
      parts.push(text(at_ms, top - 7, node.length > 8 ? `…${node.slice(-7)}` : node, "takeover"));
    }
    for (const [field, , kind] of series.toReversed()) {
      const known = points.filter((point) => point[field] != null);
      // A red line along the bottom would look like news.
      if (known.every((point) => point[field] === 0)) continue;
      const steps = known.map((point, n) => {
        const joins = point.at_ms - known[n - 1]?.at_ms <= TICK_MS;
        const place = `${x(point.at_ms)} ${y(point[field])}`;
        return joins ? `L${place}` : `M${place}m-1.5 0h1.5`;
      });
      parts.push(svg("path", { d: steps.join(""), class: kind }));
    }

    const distance = (point) => Math.abs(x(point.at_ms) - this.#pointerX);
    const pointed = this.#pointerX == null ? null : points.toSorted((a, b) => distance(a) - distance(b))[0];
    if (pointed) parts.push(upright(pointed.at_ms, "cursor"));
    this.#plot.replaceChildren(...parts);
    this.#note.textContent = pointed ? `at ${clock(pointed.at_ms)}` : this.#spec.note;
    const entry = ([field, label, kind]) => {
      const value = html("b", {}, format((pointed ?? points.at(-1))?.[field]));
      return html("span", { class: `dot ${kind}` }, html("span", {}, `${label} `), value);
    };
    this.#legend.replaceChildren(...series.map(entry));
  }
}
