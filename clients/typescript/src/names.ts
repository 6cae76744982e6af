/** The names of databases. */

import { wellFormed } from "./hrana.js";

const NAME = /^[\w-][\w.-]{0,127}$/;
// It has no dot and a hashed id has one, so no id can pass for the hash of another.
const PLAIN_ID = /^[\w-]{1,64}$/;

export function checkedName(name: string): string {
  if (typeof name !== "string" || !NAME.test(name)) {
    throw new RangeError(
      `${JSON.stringify(name)} is not a database's name, which is 1 to 128 of A-Z a-z 0-9 . _ - ` +
        "and does not start with a dot; databaseName makes one from any string",
    );
  }
  return name;
}

/**
 * A different valid name for every id, given a prefix of up to 57 characters.
 *
 * An id of up to 64 of `A-Z a-z 0-9 _ -` stays readable, and any other is hashed. The Python
 * client's `database_name` gives the same names.
 */
export async function databaseName(prefix: string, id: string): Promise<string> {
  if (typeof id !== "string") throw new TypeError(`an id must be a string, not ${typeof id}`);
  if (PLAIN_ID.test(id)) return checkedName(prefix + id);
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(wellFormed(id)));
  return checkedName(`${prefix}sha256.${hex(new Uint8Array(digest))}`);
}

export function randomId(): string {
  return hex(crypto.getRandomValues(new Uint8Array(16)));
}

function hex(bytes: Uint8Array): string {
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
