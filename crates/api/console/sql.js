// Runs what is typed in the box for SQL.

import { change } from "./changes.js";
import { $, say } from "./dom.js";
import { plural, wait } from "./format.js";
import { awaitRows, ROWS_SHOWN, showRows } from "./rows.js";

async function send(name, work) {
  const { results } = await change("SQL", `/db/${name}/v3/pipeline`, { requests: [work, { type: "close" }] });
  const [{ response, error }] = results;
  return { result: response?.result, error };
}

async function execute(name, sql) {
  const single = await send(name, { type: "execute", stmt: { sql } });
  return single.error?.code === "SQL_MANY_STATEMENTS" ? send(name, { type: "sequence", sql }) : single;
}

function summary(result) {
  if (!result) return "The statements ran. Run one alone to see its rows";
  if (!result.cols.length) return `${plural(result.affected_row_count, "row")} changed`;
  const cut = result.rows.length > ROWS_SHOWN ? ` (the first ${ROWS_SHOWN} are shown)` : "";
  return plural(result.rows.length, "row") + cut;
}

export async function runSql(name) {
  const isWanted = awaitRows();
  say("outcome", "faint", "Running…");
  const began = performance.now();
  const { result, error } = await execute(name, $("sql").value).catch((error) => ({ error }));
  if (!isWanted()) return;
  if (error) return say("outcome", "bad", error.message);
  if (result?.cols.length) showRows(result);
  say("outcome", "faint", `${summary(result)} · ${wait(performance.now() - began)}`);
}
