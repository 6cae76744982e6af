/**
 * A deep copy of collections and plain objects. Other instances are shared, since `structuredClone`
 * would lose their classes.
 */
export function copyOf<T>(value: T, copies = new Map<unknown, unknown>()): T {
  if (copies.has(value)) return copies.get(value) as T;
  const filled = <C>(copy: C, fill: (copy: C) => void): T => {
    copies.set(value, copy);
    fill(copy);
    return copy as unknown as T;
  };
  if (value instanceof Map) {
    return filled(new Map(), (copy) => {
      for (const [key, it] of value) copy.set(key, copyOf(it, copies));
    });
  }
  if (value instanceof Set) {
    return filled(new Set(), (copy) => {
      for (const it of value) copy.add(copyOf(it, copies));
    });
  }
  // A `Buffer`'s own `slice` does not copy.
  if (value instanceof Uint8Array) return Uint8Array.prototype.slice.call(value) as T;
  const kind = value != null && Object.getPrototypeOf(value);
  if (kind !== Array.prototype && kind !== Object.prototype) return value;
  return filled(Object(Array.isArray(value) ? [...value] : { ...value }), (copy) => {
    for (const key of Object.keys(copy)) copy[key] = copyOf(copy[key], copies);
  });
}
