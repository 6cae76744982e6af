// How far back a database's history goes, and the form that forks or restores a state in it.

import { change } from "./changes.js";
import { $, button, databaseLink, facts, html, say } from "./dom.js";
import { count, moment } from "./format.js";

/** Either may copy the whole database. */
const PATIENCE_MS = 300_000;

/** The database that the form is for, and how to show it afresh. */
let subject = null;

export function resetHistory(name, refresh) {
  subject = { name, refresh };
  $("history").hidden = true;
  $("travel").reset();
  $("travel-controls").disabled = false;
  $("travelled").replaceChildren();
  offerRestore();
}

/** Takes the settled reply to `GET /db/NAME/history`. With no history, the present can still be forked. */
export function showHistory({ value, reason }) {
  const state = ({ txid, at }) => `transaction ${count(txid)}, ${moment(at)}`;
  $("history").hidden = false;
  $("point").hidden = $("restore").hidden = !value;
  if (!value) {
    const words = reason.code === "NO_HISTORY" ? "This fleet's storage format keeps no history." : reason.message;
    $("txid").value = $("at").value = "";
    return $("kept").replaceChildren(html("p", { class: "faint" }, words));
  }
  $("kept").replaceChildren(facts([["Oldest", state(value.oldest)], ["Newest", state(value.newest)]]));
  Object.assign($("slider"), { min: value.oldest.txid, max: value.newest.txid, value: $("txid").value || value.newest.txid });
}

function chosenPoint() {
  if ($("txid").value) return { txid: $("txid").valueAsNumber };
  return $("at").value ? { at: new Date($("at").value).toISOString() } : null;
}

function offerRestore() {
  $("restore").disabled = !chosenPoint();
}

/** Sends a fork or a restore. `report` turns its reply into what is shown. */
async function send(action, body, report) {
  const began = subject;
  $("travel-controls").disabled = true;
  say("travelled", "faint", "Working…");
  const outcome = await change(action, `/db/${began.name}/${action}`, body, PATIENCE_MS).then(
    (reply) => ["good", ...report(reply)],
    (error) => ["bad", error.message],
  );
  if (subject !== began) return;
  $("travel-controls").disabled = false;
  say("travelled", ...outcome);
  if (action === "restore") subject.refresh();
}

function restore(point) {
  const state = point.at ? `at ${moment(point.at)}` : `after transaction ${count(point.txid)}`;
  if (!confirm(`Put ${subject.name} back as it was ${state}? Its open transactions end. You can undo this.`)) return;
  send("restore", point, ({ txid }) => [`Restored as it was ${state}. `, button("Undo", () => restore({ txid: txid - 1 }))]);
}

// A state is named one way at a time, so the field that was changed last empties the other.
$("point").oninput = ({ target }) => {
  if (target.id === "slider") $("txid").value = target.value;
  if (target.id === "txid") $("slider").value = target.value || $("slider").max;
  $(target.id === "at" ? "txid" : "at").value = "";
  offerRestore();
};

$("restore").onclick = () => $("txid").reportValidity() && restore(chosenPoint());

$("travel").onsubmit = (event) => {
  event.preventDefault();
  const to = $("fork-name").value;
  send("fork", { to, ...chosenPoint() }, () => ["Forked to ", databaseLink(to)]);
};
