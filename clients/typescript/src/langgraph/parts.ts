/** Tells whether a value has been edited in place, with no copy of it. No I/O. */

export function areSameParts(one: unknown[], other: unknown[]): boolean {
  return one.length === other.length && one.every((it, at) => Object.is(it, other[at]));
}

/**
 * All that a value refers to. Comparing two such lists copies no string.
 *
 * @param starts It is given each object, with the place in the list at which its contents begin.
 */
export function partsOf(value: unknown, starts = new Map<unknown, number>()): unknown[] {
  const parts = [value];
  for (const it of parts) {
    if (typeof it !== "object" || it === null || starts.has(it)) continue;
    starts.set(it, parts.length);
    contentsOf(it, parts);
    // Where its parts end, or an item that moves to the next collection would change nothing.
    parts.push(Array.isArray(it) && it.length, parts.length);
  }
  return parts;
}

/** Adds them to `parts`. Those of a collection are each key, followed by its value. */
export function contentsOf(it: object, parts: unknown[] = []): unknown[] {
  // An error's message is saved, but is not enumerable.
  if (it instanceof Error) parts.push(it.message);
  if (it instanceof Date) parts.push(it.getTime());
  else if (ArrayBuffer.isView(it))
    parts.push(Buffer.from(it.buffer, it.byteOffset, it.byteLength).toString("latin1"));
  else if (it instanceof Map || it instanceof Set)
    it.forEach((each, key) => void parts.push(key, each));
  else for (const key in it) parts.push(key, Object(it)[key]);
  return parts;
}

/** A value's parts as they once were. */
export class Snapshot {
  readonly value: unknown;
  readonly parts: unknown[];
  readonly #starts = new Map<unknown, number>();
  #ends: Map<unknown, number> | undefined;

  constructor(value: unknown) {
    [this.value, this.parts] = [value, partsOf(value, this.#starts)];
  }

  contentsOf(part: unknown): unknown[] {
    if (!this.#ends) {
      const next = [...this.#starts.values(), this.parts.length].slice(1);
      this.#ends = new Map([...this.#starts.keys()].map((it, at) => [it, Number(next[at]) - 2]));
    }
    return this.parts.slice(this.#starts.get(part) ?? 0, this.#ends.get(part) ?? 0);
  }
}
