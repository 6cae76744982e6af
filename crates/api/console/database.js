// The page of databases: their list, or one of them with its tables, its history and a box for SQL.

import { request } from "./api.js";
import { watchForBounces } from "./changes.js";
import { $, button, facts, html } from "./dom.js";
import { bytes, count, plural, span } from "./format.js";
import { resetHistory, showHistory } from "./history.js";
import { hideList, listDatabases } from "./list.js";
import { awaitRows } from "./rows.js";
import { openSql, runSql, recallRows } from "./sql.js";
import { tableButtons } from "./tables.js";

const TYPING_MS = 250;

let opened = "";
let typing;
const isBounce = watchForBounces($("query"));

/** Only looks: a link to this page must not create, wake or change a database. */
export async function openDatabase(name) {
  // Anything else could make its requests go to another path.
  opened = /^[\w-][\w.-]{0,127}$/.test(name) ? name : "";
  $("name").value = opened;
  $("opened").hidden = !opened;
  clearTimeout(typing);
  for (const id of ["details", "tables"]) $(id).replaceChildren();
  openSql(opened);
  if (!opened) {
    $("name").focus();
    return listDatabases("");
  }
  hideList();
  resetHistory(name, () => {
    awaitRows();
    showDetails(name, { mayWake: true, isAfresh: true });
  });
  await showDetails(name, { isAfresh: true });
}

/** `isAfresh` says that the page has been opened or restored, and so shows no rows yet. */
async function showDetails(name, { mayWake = false, isAfresh = false } = {}) {
  const [now, stored, history] = await Promise.allSettled(["", "/record", "/history"].map((part) => request(`/db/${name}${part}`)));
  if (name !== opened) return;
  const isAbsent = now.reason?.status === 404;
  const part = ({ value, reason }, show) => (value ? show(value) : [html("p", { class: "faint" }, reason.message)]);
  $("run").textContent = isAbsent ? "Create and run" : "Run";
  $("details").replaceChildren(
    html("h2", {}, "Now"),
    ...part(now, description),
    ...(isAbsent ? [] : [html("h2", {}, "In the bucket", html("small", {}, "as of its last checkpoint")), ...part(stored, record)]),
  );
  if (isAfresh) recallRows(name, now.value?.txid);
  if (isAbsent) {
    awaitRows();
    $("tables").replaceChildren();
  }
  // Any SQL would create a database that is absent.
  if (!now.value) return;
  showHistory(history);
  const offer = button("Wake it and show its tables", () => showDetails(name, { mayWake: true }));
  const tables = mayWake || now.value.owner ? await tableButtons(name) : [offer];
  if (name === opened) $("tables").replaceChildren(...tables);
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

$("name").oninput = () => {
  clearTimeout(typing);
  // The forms act on the database that is open, so they are shown under no other name.
  const isOpened = opened !== "" && $("name").value === opened;
  $("opened").hidden = !isOpened;
  if (isOpened || $("name").validity.patternMismatch) hideList();
  else typing = setTimeout(listDatabases, TYPING_MS, $("name").value);
};

$("find").onsubmit = (event) => {
  event.preventDefault();
  if ($("name").value === opened) openDatabase(opened);
  else location.hash = `db/${$("name").value}`;
};

// A link to the database that is open changes no address.
$("names").onclick = ({ target }) => {
  if (target.hash === location.hash) openDatabase(opened);
};

$("query").onsubmit = async (event) => {
  event.preventDefault();
  if (isBounce(event) || $("run").disabled) return;
  const name = opened;
  await runSql(name);
  showDetails(name, { mayWake: true });
};

$("sql").onkeydown = (event) => {
  if (event.key === "Enter" && !event.repeat && (event.ctrlKey || event.metaKey)) $("query").requestSubmit();
};
