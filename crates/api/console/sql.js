// Runs what is typed in the box for SQL.

import { change } from "./changes.js";
import { $ } from "./dom.js";
import { clock, count, plural, wait } from "./format.js";
import { Outcomes } from "./outcomes.js";
import { awaitRows, ROWS_SHOWN, showRows } from "./rows.js";
import { splitScript } from "./split.js";

const QUOTED_CHARACTERS = 40;

// Browsing a table meanwhile would take the place of the SQL's rows.
const outcomes = new Outcomes("outcome", (isBusy) => ($("run").disabled = $("tables").disabled = isBusy));
let opened = null;
/** The latest SQL that gave rows: its database's name, its result, and the txid that it saw. */
let latestRows = null;

/** Shows what became of this database's latest SQL, in place of any other's. */
export function openSql(name) {
  opened = name;
  awaitRows();
  outcomes.open(name);
}

/** Shows that SQL's rows again, if the database is still at the transaction that they came from. */
export function recallRows(name, txid) {
  if (latestRows?.name !== name) return;
  if (latestRows.seenTxid === String(txid)) return showRows(latestRows.result);
  latestRows = null;
  awaitRows();
  outcomes.end(name, "faint", "The SQL ran. Its rows are no longer shown, since the database has changed.");
}

const COUNT_CHANGES = { sql: "SELECT total_changes(), changes()" };

/** Each statement is a step, so the reply says which of them failed. Counts between them say whether that one kept any rows. */
async function execute(name, script) {
  const statements = splitScript(script);
  if (!statements.length) throw new Error("There is no statement in that.");
  const isAlone = statements.length === 1;
  const chain = statements.flatMap((sql) => [COUNT_CHANGES, { sql, want_rows: isAlone }]).slice(1);
  const steps = chain.map((stmt, n) => ({ stmt, condition: n ? { type: "ok", step: n - 1 } : null }));
  // A transaction that is still open is rolled back, so it keeps nothing.
  const conds = [{ type: "not", cond: { type: "ok", step: chain.length - 1 } }, { type: "is_autocommit" }];
  steps.push({ stmt: COUNT_CHANGES, condition: { type: "and", conds } });
  const requests = [{ type: "batch", batch: { steps } }, { type: "get_autocommit" }, { type: "close" }];
  const { results: [ran, ended], isRepeat, seenTxid } = await change("SQL", `/db/${name}/v3/pipeline`, { requests });
  if (ran.error) throw new Error(ran.error.message);
  const { step_results, step_errors } = ran.response.result;
  const failed = step_errors.findIndex(Boolean);
  if (failed >= 0) {
    const error = step_errors[failed];
    const kept = error.code?.startsWith("SQLITE_CONSTRAINT") && keptRows(step_results[failed - 1], step_results.at(-1));
    const what = isAlone ? error.message : explainFailure(statements, Math.ceil(failed / 2), error);
    throw new Error(kept ? `${what.replace(/\.$/, "")}. ${kept}` : what);
  }
  // An owner of an earlier release fails no statement for this.
  if (!ended.response.is_autocommit) throw new Error("A transaction was left open, and was rolled back. What came before it stays.");
  return { result: isAlone ? step_results[0] : null, isRepeat, seenTxid };
}

/** `OR FAIL` and `RAISE(FAIL)` undo nothing. SQLite counts a trigger's changes even if they are undone, so those are in doubt. */
function keptRows(before, after) {
  const [[totalBefore], [total, own]] = [before, after].map((counts) => counts?.rows[0].map(({ value }) => Number(value)) ?? [0, 0]);
  if (total <= totalBefore) return "";
  return own ? `It had changed ${plural(own, "row")} before it failed, and that stays.` : "If it failed under FAIL, what its triggers had changed stays.";
}

function explainFailure(statements, failed, { message }) {
  const text = statements[failed].replace(/\s+/g, " ");
  const quote = text.length > QUOTED_CHARACTERS ? `${text.slice(0, QUOTED_CHARACTERS)}…` : text;
  const what = `Statement ${count(failed + 1)} of ${count(statements.length)} (${quote}) failed: ${message.replace(/\.$/, "")}.`;
  if (!failed) return what;
  const hasBegun = statements.slice(0, failed).some((sql) => /^(begin|savepoint)\b/i.test(sql));
  return `${what} The changes of the ${plural(failed, "statement")} before it stay${hasBegun ? ", except in a transaction that did not commit" : ""}.`;
}

function summary(result) {
  if (!result) return "The statements ran. Run one alone to see its rows";
  if (!result.cols.length) return `${plural(result.affected_row_count, "row")} changed`;
  const cut = result.rows.length > ROWS_SHOWN ? ` (the first ${ROWS_SHOWN} are shown)` : "";
  return plural(result.rows.length, "row") + cut;
}

export async function runSql(name) {
  latestRows = null;
  awaitRows();
  outcomes.begin(name, "Running…");
  const began = performance.now();
  try {
    const { result, isRepeat, seenTxid } = await execute(name, $("sql").value);
    if (result?.cols.length && name === opened) showRows(result);
    if (result?.cols.length) latestRows = { name, result, seenTxid };
    const once = isRepeat ? " · it ran once, for this try and the last" : "";
    outcomes.end(name, "faint", `${summary(result)} · ${wait(performance.now() - began)} · at ${clock(Date.now())}${once}`);
  } catch (error) {
    outcomes.end(name, "bad", error.message);
  }
}
