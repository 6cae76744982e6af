// The table that shows a query's result, or a page of a table.

import { $, html } from "./dom.js";
import { bytes } from "./format.js";

export const ROWS_SHOWN = 500;
export const CHARACTERS_SHOWN = 2000;
const WRAPPED_FROM = 40;

let latest = null;

/** Empties the table for a new result. The function given back tells whether that is still the one wanted. */
export function awaitRows() {
  const ticket = Symbol();
  latest = ticket;
  for (const id of ["rows", "pages"]) $(id).replaceChildren();
  return () => ticket === latest;
}

/** A browser draws most control characters as nothing. They are written as `roost sql` writes them. */
const escapeControls = (text) => text.replace(/[^\P{Cc}\n\t]/gu, (it) => (it === "\r" ? "\\r" : `\\u{${it.codePointAt(0).toString(16)}}`));

function blob({ base64, size }) {
  const fetched = atob(base64);
  const start = fetched.slice(0, CHARACTERS_SHOWN / 2);
  const hex = Array.from(start, (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join("");
  size ??= fetched.length;
  return size > start.length ? `x'${hex}…' (${bytes(size)})` : `x'${hex}'`;
}

const text = ({ value, isCut }) => escapeControls(value.slice(0, CHARACTERS_SHOWN)) + (isCut || value.length > CHARACTERS_SHOWN ? "…" : "");

/** If only the start of a value was fetched, a blob has its whole `size`, and a text `isCut`. */
function cell(value) {
  if (value.type === "null") return html("td", { class: "faint" }, "NULL");
  if (value.type === "integer" || value.type === "float") return html("td", { class: "number" }, String(value.value));
  const shown = value.type === "blob" ? blob(value) : text(value);
  return html("td", { class: shown.length > WRAPPED_FROM ? "long" : null }, shown);
}

export function showRows({ cols, rows }) {
  const isNumber = (n) => ["integer", "float"].includes(rows[0]?.[n].type);
  const heading = ({ name }, n) => html("th", { class: isNumber(n) ? "number" : null }, name);
  $("rows").replaceChildren(
    html("thead", {}, html("tr", {}, cols.map(heading))),
    html("tbody", {}, rows.slice(0, ROWS_SHOWN).map((row) => html("tr", {}, row.map(cell)))),
  );
}
