// A database's tables and views, and their rows a page at a time. Nothing here writes.

import { request } from "./api.js";
import { $, button, html, say } from "./dom.js";
import { count } from "./format.js";
import { awaitRows, CHARACTERS_SHOWN, showRows } from "./rows.js";

const PAGE = 50;
/** The most that is fetched of all the values on a page. */
const PAGE_BYTES = 8 << 20;
const NAMES = `SELECT name FROM builtin.pragma_table_list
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

/**
 * Selects a number or a NULL as it is, and any other value as its type, its size and its first bytes in hexadecimal.
 * Whole values could pass the limit on a reply, and SQLite's functions on text stop at a NUL.
 */
const preview = (column, most) => `iif(typeof(${column}) IN ('text', 'blob'),
  typeof(${column}) || ' ' || octet_length(${column}) || ' ' || hex(substr(CAST(${column} AS BLOB), 1, ${most})), ${column})`;

function unpack(previewed, decoder) {
  if (previewed.type !== "text") return previewed;
  const [type, size, hex] = previewed.value.split(" ");
  const start = Uint8Array.from(hex.match(/../g) ?? [], (byte) => Number.parseInt(byte, 16));
  if (type === "blob") return { type, size: Number(size), base64: btoa(String.fromCharCode(...start)) };
  return { type, value: decoder.decode(start), isCut: start.length < Number(size) };
}

/** Reads one row more than `length`, which tells whether any follow. */
async function readPage(database, table, offset, length) {
  const columns = { sql: "SELECT name FROM builtin.pragma_table_xinfo(?) WHERE hidden != 1", args: [{ type: "text", value: table }] };
  const found = await read(database, columns, { sql: "PRAGMA encoding" });
  const [names, [encoding]] = [firstColumn(found), firstColumn(found.slice(1))];
  if (!names.length) throw new Error(`${table} is no longer there.`);
  // A character takes up to four bytes.
  const most = Math.min(4 * CHARACTERS_SHOWN, Math.floor(PAGE_BYTES / PAGE / names.length));
  const sql = `SELECT ${names.map((name) => preview(quoted(name), most))} FROM ${quoted(table)} LIMIT ${length + 1} OFFSET ${offset}`;
  const [{ rows }] = await read(database, { sql });
  const decoder = new TextDecoder(encoding, { ignoreBOM: true });
  return { cols: names.map((name) => ({ name })), rows: rows.map((row) => row.map((value) => unpack(value, decoder))) };
}

/** Counting reads the whole table, so it is done only for the last page. */
async function lastOffset(database, table) {
  const [total] = firstColumn(await read(database, { sql: `SELECT count(*) FROM ${quoted(table)}` }));
  return Math.max(0, total - PAGE);
}

/** `from` is an offset, or "end". */
async function browse(database, table, from, length = PAGE) {
  const isWanted = awaitRows();
  say("pages", "faint", "Reading…");
  try {
    const offset = from === "end" ? await lastOffset(database, table) : from;
    const { cols, rows } = await readPage(database, table, offset, length);
    if (!isWanted()) return;
    const hasMore = rows.splice(length).length > 0;
    const turn = (label, to, isPossible, length) => button(label, () => browse(database, table, to, length), { disabled: isPossible ? null : "" });
    showRows({ cols, rows });
    $("pages").replaceChildren(
      html("b", {}, table),
      html("span", { class: "faint" }, rows.length ? `rows ${count(offset + 1)} to ${count(offset + rows.length)}` : "no rows"),
      turn("First", 0, offset > 0),
      turn("Previous", Math.max(0, offset - PAGE), offset > 0, Math.min(PAGE, offset)),
      turn("Next", offset + length, hasMore),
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
