// How far back a database's history goes, and the form that forks or restores a state in it.

import { change, watchForBounces } from "./changes.js";
import { $, button, databaseLink, facts, html } from "./dom.js";
import { count, exactMoment } from "./format.js";
import { Outcomes } from "./outcomes.js";

/** Either may copy the whole database. */
const PATIENCE_MS = 300_000;

/** The database that the form is for, and how to show it afresh. */
let subject = null;
/** Its oldest and newest states. */
let shownStates = [];
/** The source, target and state of the latest fork, if that has succeeded. */
let latestFork = null;
const outcomes = new Outcomes("travelled", (isBusy) => ($("travel-controls").disabled = isBusy));
const isBounce = watchForBounces($("travel"));

export function resetHistory(name, refresh) {
  subject = { name, refresh };
  $("history").hidden = true;
  $("travel").reset();
  outcomes.open(name);
  offerRestore();
}

/** Takes the settled reply to `GET /db/NAME/history`. With no history, the present can still be forked. */
export function showHistory({ value, reason }) {
  const state = ({ txid, at }) => `transaction ${count(txid)}, ${exactMoment(roundUp(at))}`;
  shownStates = value ? [value.oldest, value.newest] : [];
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

/** A stamp has microseconds. It is rounded up, since any earlier time names an earlier state. */
const roundUp = (at) => Date.parse(at) + Number(/\.\d{3}0*[1-9]/.test(at));

function chosenPoint() {
  if ($("txid").value) return { txid: $("txid").valueAsNumber };
  if (!$("at").value) return null;
  const at = new Date($("at").value);
  // A time that is shown for a transaction means that one, even if another shares its millisecond or the clocks have gone back.
  const shown = shownStates.findLast((state) => exactMoment(roundUp(state.at)) === exactMoment(at));
  return shown ? { txid: shown.txid } : { at: at.toISOString() };
}

const describe = ({ txid, at }) => (at ? `at ${exactMoment(at)}` : `after transaction ${count(txid)}`);

/** A node's messages have their times in UTC, and the form takes the browser's zone. */
const withLocalTimes = (message) => message.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, (at) => `${at} (${exactMoment(roundUp(at))} here)`);

function offerRestore() {
  $("restore").disabled = !chosenPoint();
}

/** Sends a fork or a restore. `report` turns its reply into what is shown. */
async function send(action, body, report) {
  const { name } = subject;
  outcomes.begin(name, "Working…");
  const outcome = await change(action, `/db/${name}/${action}`, body, PATIENCE_MS).then(
    (reply) => ["good", ...report(reply)],
    (error) => ["bad", withLocalTimes(error.message)],
  );
  outcomes.end(name, ...outcome);
  if (action === "restore" && subject.name === name) subject.refresh();
}

function restore(point) {
  const state = describe(point);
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
  const [{ name }, to, point] = [subject, $("fork-name").value, chosenPoint()];
  const fork = JSON.stringify([name, to, point]);
  const done = ["Forked to ", databaseLink(to), point ? `, as it was ${describe(point)}.` : "."];
  // Sent again, it would be refused with the advice to delete the fork.
  if (isBounce(event) && fork === latestFork) return outcomes.end(name, "good", ...done, " For one more, choose another name.");
  latestFork = null;
  send("fork", { to, ...point }, () => {
    latestFork = fork;
    return done;
  });
};
