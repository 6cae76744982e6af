// The table of nodes. Those that are not simply serving come first, whatever it is sorted by.

import { $, html } from "./dom.js";
import { bytes, count, percent, span, wait } from "./format.js";

const STATES = {
  serving: ["serving", "good", ""],
  overloaded: ["overloaded", "warn", "It refuses some requests."],
  draining: ["draining", "warn", "It is shutting down."],
  joining: ["joining", "warn", "It has no term, and only forwards."],
  cannot_dial: ["cannot dial", "bad", "Its peers reach it, but it reaches none of them."],
  no_read_lease: ["no read lease", "bad", "Its writes to the bucket are not landing."],
  silent: ["silent", "bad", "It did not answer within a second."],
};

function stateOf(node) {
  const [label, kind, title] = STATES[node.state] ?? [node.state, "warn", ""];
  return html("span", { class: `dot ${kind}`, title }, label);
}

function meter(ratio) {
  if (ratio == null) return percent(ratio);
  const level = html("span");
  level.style.width = `${Math.min(ratio, 1) * 100}%`;
  return [percent(ratio), html("span", { class: `meter ${ratio > 1 ? "warn" : "first"}` }, level)];
}

const load = (field) => (node) => node.load?.[field];
const budget = ({ load }) => (load?.bucket_write_share ? load.bucket_writes_per_s / load.bucket_write_share : null);

/** A heading, what it means, a node's value, and how to show that. */
const COLUMNS = [
  ["Node", "", (node) => node.name, (name) => name],
  ["State", "", (node) => node.state, (_, node) => stateOf(node)],
  ["Databases", "Databases that it owns", load("databases"), count],
  ["Commits/s", "", load("commits_per_s"), count],
  ["p99", "Of its commits", load("commit_p99_ms"), wait],
  ["Reads/s", "", load("reads_per_s"), count],
  ["Budget", "Bucket writes, of its share", budget, meter],
  ["Log/s", "Segments sent", load("segments_per_s"), count],
  ["Read lease", "The age of its newest read lease. Past 1.8 s, or 0.9 s if its log was busy, it answers nothing", load("read_lease_age_ms"), wait],
  ["In log", "Commits that are not checkpointed", load("uncheckpointed_bytes"), bytes],
  ["Busy", "Its request threads. Databases are placed by this", load("utilization"), meter],
  ["CPU", "Of one core", load("cpu_cores"), percent],
  ["Memory", "Resident", load("memory_bytes"), bytes],
  ["Up", "The age of its term", (node) => shown.now - node.started_ms, span],
];

const byName = new Intl.Collator("en", { numeric: true }).compare;
const body = html("tbody");
let shown = { nodes: [], now: 0 };
let sortedBy = COLUMNS[0];

const headings = COLUMNS.map((column) => {
  const button = html("button", { class: "plain", title: column[1] }, column[0]);
  button.onclick = () => {
    sortedBy = column;
    showNodes(shown.nodes, shown.now);
  };
  return html("th", {}, button);
});
$("nodes").append(html("thead", {}, html("tr", {}, headings)), body);

export function showNodes(nodes, now) {
  shown = { nodes, now };
  const [, , key] = sortedBy;
  const isByName = COLUMNS.indexOf(sortedBy) < 2;
  const order = (a, b) =>
    (a.state === "serving") - (b.state === "serving") ||
    (isByName ? byName(key(a), key(b)) : (key(b) ?? 0) - (key(a) ?? 0));
  const row = (node) => {
    const cells = COLUMNS.map(([, , value, show]) => html("td", {}, show(value(node), node)));
    const title = `${node.name} at ${node.address}, term ${node.term}, version ${node.version ?? "unknown"}`;
    return html("tr", { title }, cells);
  };
  body.replaceChildren(...nodes.toSorted(order).map(row));
  headings.forEach((heading, n) => {
    heading.ariaSort = COLUMNS[n] !== sortedBy ? null : isByName ? "ascending" : "descending";
  });
}
