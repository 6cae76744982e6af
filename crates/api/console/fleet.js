// The fleet's page.

import { request } from "./api.js";
import { Chart } from "./chart.js";
import { $, html } from "./dom.js";
import { bytes, count, percent, plural, span, wait } from "./format.js";
import { showNodes } from "./nodes.js";
import { showUsage } from "./usage.js";

const HISTORY_S = 600;
/** Points are asked for more than once, in case a node was slow to answer the first time. */
const OVERLAP_S = 10;

const charts = [
  new Chart({
    title: "Waits",
    note: "at the owner, and as clients see them",
    series: [
      ["commit_p99_ms", "commit p99", "first"],
      ["commit_p50_ms", "p50", "second"],
      ["request_p99_ms", "client p99", "third"],
    ],
    format: wait,
    logarithmic: true,
  }),
  new Chart({
    title: "Requests",
    note: "a second",
    series: [
      ["commits_per_s", "commits", "first"],
      ["reads_per_s", "reads", "second"],
      ["wakes_per_s", "wakes", "third"],
      ["failures_per_s", "failed", "bad"],
    ],
    format: count,
  }),
  new Chart({
    title: "Bucket budget",
    note: "writes a second",
    series: [
      ["bucket_writes_per_s", "all", "first"],
      ["segments_per_s", "log", "second"],
      ["throttled_per_s", "throttled", "bad"],
      ["bucket_write_share", "budget", "limit"],
    ],
    format: count,
  }),
];
$("charts").append(...charts.map((chart) => chart.element));

const points = new Map();
let askedAt = -Infinity;

export async function refreshFleet() {
  const asking = Date.now();
  const seconds = Math.min(HISTORY_S, Math.ceil(Math.abs(asking - askedAt) / 1000) + OVERLAP_S);
  const fleet = await request(`/fleet?load&history=${seconds}`, { patienceMs: 5000 });
  askedAt = asking;
  const history = remember(fleet.history, fleet.now_ms);
  for (const chart of charts) chart.show(history, fleet.takeovers, fleet.now_ms);
  showHealth(fleet);
  showTotals(fleet);
  showNodes(fleet.nodes, fleet.now_ms);
  showTakeovers(fleet);
  showUsage(fleet.heaviest);
  showFailingTimers(fleet);
}

/** A node that dies takes its past with it, so the version of a point that covers most nodes stays. */
function remember(history, now) {
  for (const point of history) {
    const known = points.get(point.at_ms);
    if (!known || point.bucket_write_share >= known.bucket_write_share) points.set(point.at_ms, point);
  }
  for (const at of points.keys()) {
    if (at < now - HISTORY_S * 1000 || at > now) points.delete(at);
  }
  return [...points.values()].sort((a, b) => a.at_ms - b.at_ms);
}

function showHealth({ node, nodes, takeovers }) {
  const unwell = nodes.filter(({ state }) => state !== "serving").length;
  const sealing = takeovers.filter(({ took_ms }) => took_ms == null).length;
  let [words, kind] = [`${plural(nodes.length, "node")} serving`, nodes.length ? "good" : "bad"];
  if (unwell) [words, kind] = [`${unwell} of ${plural(nodes.length, "node")} unwell`, "warn"];
  if (sealing) [words, kind] = [`${plural(sealing, "takeover")} under way`, "warn"];
  $("health").replaceChildren(html("span", { class: `dot ${kind}` }, words), html("small", {}, ` as seen by ${node}`));
}

function showTotals({ total, nodes }) {
  const sum = (field) => nodes.reduce((sum, node) => sum + (node.load?.[field] ?? 0), 0);
  const used = total.bucket_write_share ? total.bucket_writes_per_s / total.bucket_write_share : null;
  const tile = (label, value, detail, kind) =>
    html("div", {}, html("dt", {}, label), html("dd", { class: kind }, value), html("dd", { class: "faint" }, detail));
  $("totals").replaceChildren(
    tile("Commit p99", wait(total.commit_p99_ms), `p50 ${wait(total.commit_p50_ms)}`),
    tile("Commits a second", count(total.commits_per_s), `and ${count(total.reads_per_s)} reads`),
    tile("Failures a second", count(total.failures_per_s), `of ${count(total.requests_per_s)} requests`, total.failures_per_s ? "bad" : null),
    tile("Databases awake", count(sum("databases")), `${count(total.wakes_per_s)} wakes a second`),
    tile("Bucket budget used", percent(used), `${count(total.bucket_writes_per_s)} of ${count(total.bucket_write_share)} writes`, total.throttled_per_s ? "warn" : null),
    tile("Cores in use", count(total.cpu_cores), `${bytes(sum("memory_bytes"))} of memory`),
  );
}

function showTakeovers({ takeovers, now_ms }) {
  const item = ({ node, term, reason, explanation, by, at_ms, took_ms }) => {
    const when = { class: "faint", title: new Date(at_ms).toString() };
    const sealer = by === node ? "itself" : by;
    const sealed = took_ms == null ? `${sealer} is sealing it` : `sealed by ${sealer} in ${wait(took_ms)}`;
    return html(
      "li",
      { title: `term ${term}` },
      html("time", when, `${span(now_ms - at_ms)} ago`),
      html("b", {}, node),
      html("span", { class: reason === "draining" ? "faint" : "warn" }, ` ${reason}`),
      html("p", {}, `${explanation[0].toUpperCase()}${explanation.slice(1)}.`),
      html("p", { class: "faint" }, sealed),
    );
  };
  const none = html("li", { class: "faint" }, "None that any node remembers.");
  $("takeovers").replaceChildren(...(takeovers.length ? takeovers.map(item) : [none]));
}

function showFailingTimers({ failing_timers: failing, now_ms }) {
  const item = ({ db, name, lease, attempt, again_ms, count: there }) => {
    const again = again_ms > now_ms ? `comes again in ${span(again_ms - now_ms)}` : "is due";
    const others = there > 1 ? ` The database has ${plural(there - 1, "other")}.` : "";
    const story = `The ${lease ? "lease" : "timer"} ${name} was handed out ${attempt} times, and ${again}.${others}`;
    return html("li", {}, html("b", {}, db), html("p", {}, story));
  };
  const all = html("li", { class: failing?.count ? "warn" : "faint" }, failing?.count ? `${plural(failing.count, "timer")} in all.` : "None.");
  $("failing-timers").replaceChildren(all, ...(failing?.worst ?? []).map(item));
}
