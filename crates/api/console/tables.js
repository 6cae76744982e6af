// A database's tables and views, and their rows a page at a time. Nothing here writes.

import { request } from "./api.js";
import { $, button, html, say } from "./dom.js";
import { count } from "./format.js";
import { awaitRows, CHARACTERS_SHOWN, showRows } from "./rows.js";

const PAGE = 50;
const NAMES = `SELECT name FROM pragma_table_list
  WHERE schema = 'main' AND type != 'shadow' AND name NOT GLOB 'sqlite_*' ORDER BY name`;

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

/** Gives each statement's result. */
async function read(database, ...statements) {
  const requests = [...statements.map((stmt) => ({ type: "execute", stmt })), { type: "close" }];
  const { results } = await request(`/db/${database}/v3/pipeline`, { method: "POST", body: JSON.stringify({ requests }) });
  const failed = results.find(({ error }) => error);
  if (failed) throw new Error(failed.error.message);
  return results.map(({ response }) => response.result);
}

const firstColumn = ([{ rows }]) => rows.map(([{ value }]) => value);

/** Selects what is shown of a value, and then its size if it is a blob. Whole values could pass the limit on a reply. */
const preview = (column) => `CASE typeof(${column}) WHEN 'blob' THEN NULL
  WHEN 'text' THEN substr(${column}, 1, ${CHARACTERS_SHOWN + 1}) ELSE ${column} END,
  iif(typeof(${column}) = 'blob', length(${column}), NULL)`;

/** Reads one row more than a page, which tells whether another follows. */
async function readPage(database, table, offset) {
  const args = [{ type: "text", value: table }];
  const names = firstColumn(await read(database, { sql: "SELECT name FROM pragma_table_xinfo(?) WHERE hidden != 1", args }));
  if (!names.length) throw new Error(`${table} is no longer there.`);
  const sql = `SELECT ${names.map(quoted).map(preview)} FROM ${quoted(table)} LIMIT ${PAGE + 1} OFFSET ${offset}`;
  const [{ rows }] = await read(database, { sql });
  const value = (shown, size) => (size.type === "null" ? shown : { type: "blob", size: Number(size.value) });
  return { cols: names.map((name) => ({ name })), rows: rows.map((row) => names.map((_, n) => value(row[2 * n], row[2 * n + 1]))) };
}

/** Counting reads the whole table, so it is done only for the last page. */
async function lastOffset(database, table) {
  const [total] = firstColumn(await read(database, { sql: `SELECT count(*) FROM ${quoted(table)}` }));
  return Math.max(0, total - PAGE);
}

/** `from` is an offset, or "end". */
async function browse(database, table, from) {
  const isWanted = awaitRows();
  say("pages", "faint", "Reading…");
  try {
    const offset = from === "end" ? await lastOffset(database, table) : from;
    const { cols, rows } = await readPage(database, table, offset);
    if (!isWanted()) return;
    const hasMore = rows.splice(PAGE).length > 0;
    const turn = (label, to, isPossible) => button(label, () => browse(database, table, to), { disabled: isPossible ? null : "" });
    showRows({ cols, rows });
    $("pages").replaceChildren(
      html("b", {}, table),
      html("span", { class: "faint" }, rows.length ? `rows ${count(offset + 1)} to ${count(offset + rows.length)}` : "no rows"),
      turn("First", 0, offset > 0),
      turn("Previous", Math.max(0, offset - PAGE), offset > 0),
      turn("Next", offset + PAGE, hasMore),
      turn("Last", "end", hasMore),
    );
  } catch (error) {
    if (isWanted()) say("pages", "bad", error.message);
  }
}

/** Gives a button for each table, or words that say why there is none. */
export async function tableButtons(database) {
  try {
    const tables = firstColumn(await read(database, { sql: NAMES }));
    if (!tables.length) return [html("span", { class: "faint" }, "It has no tables.")];
    return tables.map((table) => button(table, () => browse(database, table, 0)));
  } catch (error) {
    return [html("span", { class: "bad" }, error.message)];
  }
}
