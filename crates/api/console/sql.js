// Runs what is typed in the box for SQL.

import { change } from "./changes.js";
import { $ } from "./dom.js";
import { count, plural, wait } from "./format.js";
import { Outcomes } from "./outcomes.js";
import { awaitRows, ROWS_SHOWN, showRows } from "./rows.js";
import { splitScript } from "./split.js";

const QUOTED_CHARACTERS = 40;

// Browsing a table meanwhile would take the place of the SQL's rows.
const outcomes = new Outcomes("outcome", (isBusy) => ($("run").disabled = $("tables").disabled = isBusy));
let opened = null;
/** The latest SQL that gave rows: its database's name, and its result. */
let latestRows = null;

/** Shows what became of this database's latest SQL, in place of any other's. */
export function openSql(name) {
  opened = name;
  awaitRows();
  outcomes.open(name);
  if (latestRows?.name === name) showRows(latestRows.result);
}

/** Each statement is a step, so the reply says which of them failed. */
async function execute(name, script) {
  const statements = splitScript(script);
  if (!statements.length) throw new Error("There is no statement in that.");
  const isAlone = statements.length === 1;
  const steps = statements.map((sql, n) => ({ stmt: { sql, want_rows: isAlone }, condition: n ? { type: "ok", step: n - 1 } : null }));
  const requests = [{ type: "batch", batch: { steps } }, { type: "get_autocommit" }, { type: "close" }];
  const [ran, ended] = (await change("SQL", `/db/${name}/v3/pipeline`, { requests })).results;
  const { step_results, step_errors } = ran.response.result;
  const failed = step_errors.findIndex(Boolean);
  if (failed >= 0) throw new Error(isAlone ? step_errors[0].message : explainFailure(statements, failed, step_errors[failed]));
  // An owner of an earlier release fails no statement for this.
  if (!ended.response.is_autocommit) throw new Error("A transaction was left open, and was rolled back. What came before it stays.");
  return isAlone ? step_results[0] : null;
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
    const result = await execute(name, $("sql").value);
    if (result?.cols.length) latestRows = { name, result };
    if (result?.cols.length && name === opened) showRows(result);
    outcomes.end(name, "faint", `${summary(result)} · ${wait(performance.now() - began)}`);
  } catch (error) {
    outcomes.end(name, "bad", error.message);
  }
}
