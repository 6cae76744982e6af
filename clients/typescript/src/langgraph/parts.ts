/** Tells whether a value has been edited in place, with no copy of it. No I/O. */

export function areSameParts(one: unknown[], other: unknown[]): boolean {
  return one.length === other.length && one.every((it, at) => Object.is(it, other[at]));
}

/** All that a value refers to. Comparing two such lists copies no string. */
export function partsOf(value: unknown): unknown[] {
  const [parts, seen] = [[value], new Set<unknown>()];
  for (const it of parts) {
    if (typeof it !== "object" || it === null || seen.has(it)) continue;
    seen.add(it);
    // An error's message is saved, but is not enumerable.
    if (it instanceof Error) parts.push(it.message);
    if (it instanceof Date) parts.push(it.getTime());
    else if (ArrayBuffer.isView(it))
      parts.push(Buffer.from(it.buffer, it.byteOffset, it.byteLength).toString("latin1"));
    else if (it instanceof Map || it instanceof Set)
      it.forEach((each, key) => void parts.push(key, each));
    else for (const key in it) parts.push(key, Object(it)[key]);
    // Where its parts end, or an item that moves to the next collection would change nothing.
    parts.push(Array.isArray(it) && it.length, parts.length);
  }
  return parts;
}
