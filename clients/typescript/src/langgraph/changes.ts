/**
 * Digests of what was done to a value in place, which leave out the parts that were kept. No I/O.
 *
 * So they are equal for one edit of two values, as when a node puts a message in front of a list that
 * an update has since made longer. For one value, they differ whenever the outcome does.
 */

import { contentsOf, type Snapshot } from "./parts.js";

/** Two edits are the same if they share a digest. A place in a list counts from either end. */
export function changes(then: Snapshot, now: unknown, digest: (it: unknown) => string): string[] {
  const change = new Change(then);
  return [false, true].map((fromEnd) => digest(change.of(then.value, now, fromEnd, [])));
}

class Change {
  readonly #then: Snapshot;
  readonly #isIntact = new Map<object, boolean>();

  constructor(then: Snapshot) {
    this.#then = then;
  }

  of(old: unknown, now: unknown, fromEnd: boolean, around: unknown[]): unknown[] {
    if (Number.isSafeInteger(now) && Number.isSafeInteger(old ?? 0))
      return ["step", Number(now) - Number(old ?? 0)];
    if (typeof old === "string" && typeof now === "string") {
      const at = fromEnd ? now.lastIndexOf(old) : now.indexOf(old);
      return at < 0 ? ["set", { now }] : ["around", now.slice(0, at), now.slice(at + old.length)];
    }
    const kind = kindOf(now);
    if (kind !== kindOf(old) || kind === undefined || around.includes(now)) return ["set", { now }];
    const [before, after] = [keyed(this.#then.contentsOf(old)), keyed(contentsOf(Object(now)))];
    if (kind === "list") return this.#ofList([...before.values()], [...after.values()], fromEnd);
    const changed = [...after]
      .filter(([key, it]) => !before.has(key) || !this.#isKept(before.get(key), it))
      .map(([key, it]) => [key, this.of(before.get(key), it, fromEnd, [...around, now])]);
    const removed = [...before.keys()].filter((it) => !after.has(it));
    // The order of an object's keys never counts.
    if (kind === "object") return ["keys", removed.sort(), Object.fromEntries(changed)];
    const [was, is] = [[...before.keys()], [...after.keys()]];
    return ["entries", this.#ofList(was, is, fromEnd), changed];
  }

  /** An item that has been edited counts whole, since its place may now be another's. */
  #ofList(old: unknown[], now: unknown[], fromEnd: boolean): unknown[] {
    const added = now.length - old.length;
    for (let count = 0; count <= added; count++) {
      const at = fromEnd ? added - count : count;
      if (old.every((it, index) => this.#isKept(it, now[at + index])))
        return ["around", now.slice(0, at), now.slice(at + old.length)];
    }
    const shorter = Math.min(old.length, now.length);
    let [head, tail] = [0, 0];
    while (head < shorter && this.#isKept(old[head], now[head])) head++;
    while (head + tail < shorter && this.#isKept(old.at(-1 - tail), now.at(-1 - tail))) tail++;
    const place = fromEnd ? ["before", tail] : ["after", head];
    return [place, old.slice(head, old.length - tail), now.slice(head, now.length - tail)];
  }

  #isKept(old: unknown, now: unknown): boolean {
    if (old !== now || typeof old !== "object" || old === null) return Object.is(old, now);
    if (!this.#isIntact.has(old)) {
      // A part that leads back to it is no change of its own.
      this.#isIntact.set(old, true);
      const [before, after] = [this.#then.contentsOf(old), contentsOf(old)];
      const isIntact =
        before.length === after.length && before.every((it, at) => this.#isKept(it, after[at]));
      this.#isIntact.set(old, isIntact);
    }
    return this.#isIntact.get(old) === true;
  }
}

/** Of what has its parts by keys. The instance of any other class counts whole. */
function kindOf(value: unknown): "list" | "object" | "map" | "set" | undefined {
  if (Array.isArray(value)) return "list";
  if (value instanceof Map) return "map";
  if (value instanceof Set) return "set";
  const isObject = typeof value === "object" && value !== null;
  return isObject && [null, Object.prototype].includes(Object.getPrototypeOf(value))
    ? "object"
    : undefined;
}

function keyed(contents: unknown[]): Map<unknown, unknown> {
  const entries = new Map<unknown, unknown>();
  for (let at = 0; at < contents.length; at += 2) entries.set(contents[at], contents[at + 1]);
  return entries;
}
