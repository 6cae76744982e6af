// The list of the databases whose names begin with what has been typed. It wakes none of them.

import { request } from "./api.js";
import { $, button, databaseLink, html, say } from "./dom.js";
import { bytes, moment, plural } from "./format.js";

const PAGE = 100;
/** A rare prefix can take a pass over every name, so a search stops to ask after this many requests. */
const REQUESTS_AT_A_TIME = 20;

/** The search that is shown. Any other stops at its next reply. */
let current = null;

function line({ name, size_bytes, written_ms }) {
  // While a database is awake its size is that of its last checkpoint, and it may have had none.
  const figures = written_ms == null ? [bytes(size_bytes || null), "awake"] : [bytes(size_bytes), moment(written_ms)];
  const cells = [databaseLink(name), ...figures];
  return html("tr", {}, cells.map((cell) => html("td", {}, cell)));
}

async function findMore(search) {
  const wanted = search.found.length + PAGE;
  say("listed", "faint", "Searching…");
  for (let sent = 0; sent < REQUESTS_AT_A_TIME && search.found.length < wanted; sent++) {
    const { prefix, after } = search;
    const query = new URLSearchParams({ long: true, limit: PAGE, ...(prefix && { prefix }), ...(after && { after }) });
    const { details, next, error } = await request(`/db?${query}`).catch((error) => ({ error }));
    if (search !== current) return;
    if (error?.status === 403) return say("listed", "faint", "Only an admin token lists databases. Type the name of yours to open it.");
    if (error) return say("listed", "bad", `${error.message} `, button("Try again", () => findMore(search)));
    search.after = next;
    search.found.push(...details);
    search.found.sort((one, other) => one.name.localeCompare(other.name, "en", { numeric: true }));
    $("names").replaceChildren(...search.found.map(line));
    if (!next) return say("listed", "faint", plural(search.found.length, "database"));
  }
  say("listed", "faint", `${plural(search.found.length, "database")} so far. `, button("Find more", () => findMore(search)));
}

export function listDatabases(prefix) {
  current = { prefix, after: null, found: [] };
  $("list").hidden = false;
  $("names").replaceChildren();
  findMore(current);
}

export function hideList() {
  current = null;
  $("list").hidden = true;
}
