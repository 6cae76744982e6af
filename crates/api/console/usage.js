// The tables of the heaviest tenants and databases.

import { $, databaseLink, html } from "./dom.js";
import { bytes, count, percent } from "./format.js";

/** A heading, what it means, and a row's cell. */
const FIGURES = [
  ["Requests/s", "Answered", (row) => count(row.requests_per_s)],
  ["Refused/s", "For load, or for a quota", (row) => html("span", { class: row.refusals_per_s ? "warn" : null }, count(row.refusals_per_s))],
  ["CPU", "Of one core", (row) => percent(row.cpu_cores)],
  ["Memory", "Charged to it", (row) => bytes(row.memory_bytes)],
  ["Written/s", "Committed, before compression", (row) => bytes(row.written_bytes_per_s)],
  ["Bucket/s", "Requests charged to it, as for wakes. The log's are shared", (row) => count(row.bucket_requests_per_s)],
];

const TENANTS = [
  ["Tenant", "", (row) => row.name],
  ["Active", "Databases that answered a request", (row) => count(row.active_databases)],
  ...FIGURES,
];

const DATABASES = [["Database", "", (row) => databaseLink(row.name)], ["Tenant", "", (row) => row.tenant], ...FIGURES];

function show(table, columns, accounts) {
  // The fleet's own accounts start with a dot. They are nobody's databases, and cannot be opened.
  const rows = accounts.filter(({ name }) => !name.startsWith("."));
  const headings = columns.map(([heading, title]) => html("th", { title }, heading));
  const line = (row) => html("tr", { title: row.name }, columns.map(([, , cell]) => html("td", {}, cell(row))));
  const none = html("tr", {}, html("td", { class: "faint", colspan: columns.length }, "None has been active."));
  table.replaceChildren(html("thead", {}, html("tr", {}, headings)), html("tbody", {}, rows.length ? rows.map(line) : none));
}

export function showUsage({ tenants, databases }) {
  show($("tenants"), TENANTS, tenants);
  show($("databases"), DATABASES, databases);
}
