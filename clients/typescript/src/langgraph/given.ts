/** A task's input as it was before the task began, which a resume is given too. No I/O. */

import { digestOf, isMessage } from "./digests.js";
import { areSameParts, partsOf } from "./parts.js";

export class Given {
  /** A call or an earlier attempt has had it, and may have edited it. */
  hasBeenUsed = false;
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
   * So this gives the arguments with a name in place of the state, or of a field of it. It also gives
   * a digest of each such field that has since been set, removed or edited in place.
   */
  named(args: unknown[]): [named: unknown[], edits: Record<string, string>] {
    const now = new Map(fieldsOf(this.#value));
    const parts = [["", this.#value], ...now];
    const names = args.map((it) =>
      Object(it) === it ? parts.find(([, part]) => part === it)?.slice(0, 1) : undefined,
    );
    const isEdited = (name: string): boolean =>
      names.some((it) => it?.[0] === "" || it?.[0] === name) &&
      !(now.has(name) && areSameParts(partsOf(now.get(name)), this.#parts.get(name) ?? []));
    const edits = [...new Set([...now.keys(), ...this.#parts.keys()])]
      .filter(isEdited)
      .map((name) => [name, `${digestOf(now.get(name), [], { rankOf: this.rankOf })}`]);
    return [args.map((it, at) => names[at] ?? it), Object.fromEntries(edits)];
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

  /** Only if the message is here. Unlike its rank, that outlasts an equal one's removal. */
  readonly idOf = (id: unknown): unknown => {
    this.#ranks ??= this.#rank();
    return this.#ranks.has(id) ? id : undefined;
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
