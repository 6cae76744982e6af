// One database's page: where it is, what the bucket holds of it, and a box for SQL.

import { request } from "./api.js";
import { $, html } from "./dom.js";
import { bytes, count, plural, span, wait } from "./format.js";

const ROWS_SHOWN = 500;
const CHARACTERS_SHOWN = 2000;
const WRAPPED_FROM = 40;

let opened = "";
/** What the keys must begin with, if a database has lost some of its own. */
let keyStamp = "";

/** Only looks: a link to this page must neither create a database nor run anything. */
export async function openDatabase(name) {
  // Anything else could make its requests go to another path.
  opened = /^[\w-][\w.-]{0,127}$/.test(name) ? name : "";
  $("name").value = opened;
  $("opened").hidden = !opened;
  for (const id of ["details", "rows", "outcome"]) $(id).replaceChildren();
  if (opened) await showDetails(opened);
  else $("name").focus();
}

function facts(pairs) {
  return html("dl", {}, pairs.flatMap(([label, value]) => [html("dt", {}, label), html("dd", {}, value)]));
}

async function showDetails(name) {
  const [now, stored] = await Promise.allSettled([request(`/db/${name}`), request(`/db/${name}/record`)]);
  if (name !== opened) return;
  const isAbsent = now.reason?.status === 404;
  const part = ({ value, reason }, show) => (value ? show(value) : [html("p", { class: "faint" }, reason.message)]);
  $("run").textContent = isAbsent ? "Create and run" : "Run";
  $("details").replaceChildren(
    html("h2", {}, "Now"),
    ...part(now, description),
    ...(isAbsent ? [] : [html("h2", {}, "In the bucket", html("small", {}, "as of its last checkpoint")), ...part(stored, record)]),
  );
}

function description({ owner, epoch, txid, size_bytes }) {
  return [facts([["Owner", owner ?? "none: it is asleep"], ["Epoch", count(epoch)], ["Transactions", count(txid)], ["Size", bytes(size_bytes)]])];
}

function record({ key, owner, txid, awake_s, inline_pages, inline_idempotency_records, inline_bytes, layers }) {
  const layer = ({ key, is_slice, pages, stored_bytes, damage }) => [
    `${is_slice ? "Slice" : "Layer"} ${key.split("/").slice(-2).join("/")}`,
    damage ? html("span", { class: "bad" }, damage) : `${plural(pages, "page")}, ${bytes(stored_bytes)}`,
  ];
  return [
    facts([
      ["Key", html("code", {}, key)],
      ["Term", owner ? `${owner.term} (${owner.state})` : "none"],
      ["Transactions", count(txid)],
      ["Time awake", span(awake_s * 1000)],
      ["In the record", `${plural(inline_pages, "page")}, ${plural(inline_idempotency_records, "idempotency record")}, ${bytes(inline_bytes)}`],
      ...(layers.length ? layers.map(layer) : [["Layers", "none"]]),
    ]),
  ];
}

async function send(name, work) {
  const requests = [work, { type: "close" }];
  // A browser sends even a POST again, unasked, if a connection that it has used before breaks.
  const key = keyStamp + crypto.getRandomValues(new Uint32Array(4)).join("-");
  const { results } = await request(`/db/${name}/v3/pipeline`, { method: "POST", key, body: JSON.stringify({ requests }) });
  const [{ response, error }] = results;
  return { result: response?.result, error };
}

async function execute(name, sql) {
  const single = await send(name, { type: "execute", stmt: { sql } });
  return single.error?.code === "SQL_MANY_STATEMENTS" ? send(name, { type: "sequence", sql }) : single;
}

function cell({ type, value, base64 }) {
  if (type === "null") return html("td", { class: "faint" }, "NULL");
  if (type === "blob") return html("td", { class: "faint" }, `blob of ${bytes(atob(base64).length)}`);
  if (type !== "text") return html("td", { class: "number" }, String(value));
  const shown = value.length > CHARACTERS_SHOWN ? `${value.slice(0, CHARACTERS_SHOWN)}…` : value;
  return html("td", { class: value.length > WRAPPED_FROM ? "long" : null }, shown);
}

function showRows({ cols, rows }) {
  const isNumber = (n) => ["integer", "float"].includes(rows[0]?.[n].type);
  const heading = ({ name }, n) => html("th", { class: isNumber(n) ? "number" : null }, name);
  $("rows").replaceChildren(
    html("thead", {}, html("tr", {}, cols.map(heading))),
    html("tbody", {}, rows.slice(0, ROWS_SHOWN).map((row) => html("tr", {}, row.map(cell)))),
  );
}

function summary(result) {
  if (!result) return "The statements ran. Run one alone to see its rows";
  if (!result.cols.length) return `${plural(result.affected_row_count, "row")} changed`;
  const cut = result.rows.length > ROWS_SHOWN ? ` (the first ${ROWS_SHOWN} are shown)` : "";
  return plural(result.rows.length, "row") + cut;
}

function say(kind, words) {
  $("outcome").replaceChildren(html("span", { class: kind }, words));
}

/** The answer may be a proxy's, or be to the browser's second copy and say nothing of the first. */
function failure({ status, code, message }) {
  if (code === "KEYS_LOST") {
    keyStamp = message.match(/after-[0-9a-f]{8}-/)?.[0] ?? "";
    return "This database was damaged lately, and cannot tell whether the SQL has run. Look, and then run it again.";
  }
  const isOfOneCopy = !code || ["BODY_INCOMPLETE", "REPLY_DELETED", "TENANT_SUSPENDED", "TOO_LATE"].includes(code);
  const isRefusal = status < 500 && status !== 429 && !isOfOneCopy;
  return isRefusal ? message : `${message.replace(/\.$/, "")}. The SQL may or may not have run.`;
}

async function run(name) {
  const began = performance.now();
  const { result, error } = await execute(name, $("sql").value).catch((error) => ({
    error: { message: failure(error) },
  }));
  if (name !== opened) return;
  if (error) return say("bad", error.message);
  if (result?.cols.length) showRows(result);
  say("faint", `${summary(result)} · ${wait(performance.now() - began)}`);
  showDetails(name);
}

$("find").onsubmit = (event) => {
  event.preventDefault();
  if ($("name").value === opened) showDetails(opened);
  else location.hash = `db/${$("name").value}`;
};

$("query").onsubmit = async (event) => {
  event.preventDefault();
  if ($("run").disabled) return;
  $("run").disabled = true;
  $("rows").replaceChildren();
  say("faint", "Running…");
  await run(opened).finally(() => ($("run").disabled = false));
};

$("sql").onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) $("query").requestSubmit();
};
