/** A task's input as it was before the task began, which a resume is given too. No I/O. */

import { digestOf, isMessage } from "./digests.js";
import { areSameParts, partsOf } from "./parts.js";

export class Given {
  readonly #value: unknown;
  readonly #outer: Given | undefined;
  readonly #parts: Map<string, unknown[]>;
  #ranks: Map<unknown, number> | undefined;

  /** @param outer That of the task which has called this one, or its graph. */
  constructor(value: unknown, outer: Given | undefined) {
    [this.#value, this.#outer] = [value, outer];
    this.#parts = new Map(fieldsOf(value).map(([name, it]) => [name, partsOf(it)]));
  }

  /**
   * A `Command` may change the state between two runs, and a call that is given it is still the same.
   * So a name stands for the state, or for a field of it. What the task itself has changed is data.
   */
  named(args: unknown[]): unknown[] {
    const fields = fieldsOf(this.#value);
    const isKept = ([name, it]: [string, unknown]): boolean =>
      areSameParts(partsOf(it), this.#parts.get(name) ?? []);
    return args.map((it) => {
      if (Object(it) !== it) return it;
      if (it !== this.#value) {
        return fields.find((field) => field[1] === it && isKept(field))?.slice(0, 1) ?? it;
      }
      const names = new Set(fields.map(([name]) => name));
      const removed = [...this.#parts.keys()].filter((name) => !names.has(name));
      return ["", Object.fromEntries(fields.filter((field) => !isKept(field))), removed];
    });
  }

  /**
   * How many messages that differ from this one only in their ids come before it here.
   *
   * That tells a thread's equal messages apart. Their ids cannot, since a message that a node or an
   * unsaved subgraph makes has a new one in each run. Any other message has the rank 0.
   */
  readonly rankOf = (id: unknown): number => {
    if (typeof id !== "string") return 0;
    this.#ranks ??= this.#rank();
    return this.#ranks.get(id) ?? 0;
  };

  #rank(): Map<unknown, number> {
    const [ranks, counts] = [new Map<unknown, number>(), new Map<unknown, number>()];
    const parts = this.#allParts();
    // LangGraph may since have given an id to a message that had none.
    const ids = new Set(parts);
    for (const it of parts.filter(isMessage)) {
      if (!it.id || !ids.has(it.id) || ranks.has(it.id)) continue;
      const digest = digestOf(it);
      const rank = counts.get(digest) ?? 0;
      ranks.set(it.id, rank);
      counts.set(digest, rank + 1);
    }
    return ranks;
  }

  #allParts(): unknown[] {
    return (this.#outer ? this.#outer.#allParts() : []).concat(...this.#parts.values());
  }
}

/** A state that has no fields, such as a `Map` or a text, is its own only one. */
function fieldsOf(state: unknown): [string, unknown][] {
  const hasFields = Array.isArray(state) || {}.toString.call(state) === "[object Object]";
  return hasFields ? Object.entries(Object(state)) : [["", state]];
}
