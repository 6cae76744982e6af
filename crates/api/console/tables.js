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
const LAYOUT = [
  "SELECT name, hidden FROM builtin.pragma_table_xinfo(?)",
  "SELECT type, wr FROM builtin.pragma_table_list(?) WHERE schema = 'main'",
  "SELECT name, coll FROM builtin.pragma_index_xinfo(?) WHERE key ORDER BY seqno",
];
const FIRST = { edge: 0 };

const quoted = (name) => `"${name.replaceAll('"', '""')}"`;

/** Gives each statement's rows, all of one state, and the txid of that state. */
async function read(database, ...statements) {
  const requests = [...[{ sql: "BEGIN" }, ...statements, { sql: "COMMIT" }].map((stmt) => ({ type: "execute", stmt })), { type: "close" }];
  const { results, seenTxid } = await request(`/db/${database}/v3/pipeline`, { method: "POST", body: JSON.stringify({ requests }) });
  const failed = results.find(({ error }) => error);
  if (failed) throw new Error(failed.error.message);
  return { found: results.slice(1, -2).map(({ response }) => response.result.rows), seenTxid };
}

const values = (rows) => rows.map((row) => row.map(({ value }) => value));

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

/** Selects the SQL that gives a value exactly, with no affinity. */
const literal = (column) => `iif(typeof(${column}) = 'text', '+CAST(x''' || hex(${column}) || ''' AS TEXT)', quote(${column}))`;

/** Its columns, its text's encoding, and the terms of a key that orders its rows. A view has no key. */
async function describe(database, table) {
  const args = [{ type: "text", value: table }];
  const { found } = await read(database, ...LAYOUT.map((sql) => ({ sql, args })), { sql: "PRAGMA encoding" });
  const [columns, [kind], primary, [[encoding]]] = found.map(values);
  if (!kind) throw new Error(`${table} is no longer there.`);
  const [type, lacksRowid] = kind;
  const rowid = ["rowid", "_rowid_", "oid"].find((alias) => columns.every(([name]) => name.toLowerCase() !== alias));
  const byRowid = type !== "view" && rowid ? [rowid] : [];
  const key = lacksRowid === "1" ? primary.map(([name, collation]) => `${quoted(name)} COLLATE ${quoted(collation)}`) : byRowid;
  return { names: columns.filter(([, hidden]) => hidden !== "1").map(([name]) => name), encoding, key };
}

/**
 * A page begins or ends at an edge, which is SQL that counts the rows before it. The edge is found again by its row's key
 * when the page is read, so what others insert or delete meanwhile makes no row be skipped or shown twice.
 */
async function readPage(database, table, { edge, isBackward }) {
  const { names, encoding, key } = await describe(database, table);
  const offset = isBackward ? `max(0, (${edge}) - ${PAGE})` : `(${edge})`;
  // The one row more tells whether any follow.
  const page = `FROM ${quoted(table)} ${key.length ? `ORDER BY ${key}` : ""} LIMIT ${PAGE + 1} OFFSET ${offset}`;
  // A character takes up to four bytes.
  const most = Math.min(4 * CHARACTERS_SHOWN, Math.floor(PAGE_BYTES / PAGE / names.length));
  const queries = [`SELECT ${offset}, (${edge})`, `SELECT ${names.map((name) => preview(quoted(name), most))} ${page}`];
  if (key.length) queries.push(`SELECT ${key.map(literal)} ${page}`);
  const { found: [bounds, fetched, keys], seenTxid } = await read(database, ...queries.map((sql) => ({ sql })));
  const [start, end] = values(bounds)[0].map(Number);
  const rows = fetched.slice(0, end - start || PAGE);
  const edgeAt = (row, operator) => `SELECT count(*) FROM ${quoted(table)} WHERE (${key}) ${operator} (${values(keys)[row]})`;
  const decoder = new TextDecoder(encoding, { ignoreBOM: true });
  const txid = keys ? undefined : seenTxid;
  return {
    cols: names.map((name) => ({ name })),
    rows: rows.map((row) => row.map((value) => unpack(value, decoder))),
    start,
    txid,
    previous: start > 0 && { edge: keys?.length ? edgeAt(0, "<") : start, isBackward: true, txid },
    next: fetched.length > rows.length && { edge: keys ? edgeAt(rows.length - 1, "<=") : start + rows.length, txid },
  };
}

async function browse(database, table, place) {
  const isWanted = awaitRows();
  say("pages", "faint", "Reading…");
  try {
    const { cols, rows, start, txid, previous, next } = await readPage(database, table, place);
    if (!isWanted()) return;
    const turn = (label, to) => button(label, () => browse(database, table, to), { disabled: to ? null : "" });
    const mayHaveMoved = place.txid && place.txid !== txid;
    showRows({ cols, rows });
    $("pages").replaceChildren(
      html("b", {}, table),
      html("span", { class: "faint" }, rows.length ? `rows ${count(start + 1)} to ${count(start + rows.length)}` : "no rows"),
      turn("First", previous && FIRST),
      turn("Previous", previous),
      turn("Next", next),
      turn("Last", next && { edge: `SELECT count(*) FROM ${quoted(table)}`, isBackward: true }),
      mayHaveMoved ? html("span", { class: "bad" }, "It has no key, and the database has changed since the last page, so rows may have moved between pages.") : "",
    );
  } catch (error) {
    if (isWanted()) say("pages", "bad", error.message);
  }
}

/** Gives a button for each table, or words that say why there is none. */
export async function tableButtons(database) {
  try {
    const tables = values((await read(database, { sql: NAMES })).found[0]).flat();
    if (!tables.length) return [html("span", { class: "faint" }, "It has no tables.")];
    return tables.map((table) => button(table, () => browse(database, table, FIRST)));
  } catch (error) {
    return [html("span", { class: "bad" }, error.message)];
  }
}
