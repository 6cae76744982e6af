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
  for (const id of ["rows", "outcome", "pages"]) $(id).replaceChildren();
  return () => ticket === latest;
}

/** A blob that was not fetched has only a `size`. */
function cell({ type, value, base64, size }) {
  if (type === "null") return html("td", { class: "faint" }, "NULL");
  if (type === "blob") return html("td", { class: "faint" }, `blob of ${bytes(size ?? atob(base64).length)}`);
  if (type !== "text") return html("td", { class: "number" }, String(value));
  const shown = value.length > CHARACTERS_SHOWN ? `${value.slice(0, CHARACTERS_SHOWN)}…` : value;
  return html("td", { class: value.length > WRAPPED_FROM ? "long" : null }, shown);
}

export function showRows({ cols, rows }) {
  const isNumber = (n) => ["integer", "float"].includes(rows[0]?.[n].type);
  const heading = ({ name }, n) => html("th", { class: isNumber(n) ? "number" : null }, name);
  $("rows").replaceChildren(
    html("thead", {}, html("tr", {}, cols.map(heading))),
    html("tbody", {}, rows.slice(0, ROWS_SHOWN).map((row) => html("tr", {}, row.map(cell)))),
  );
}
