/** A task's input as it was before the task began, which a resume is given too. No I/O. */

import { changes } from "./changes.js";
import { digestOf, isMessage } from "./digests.js";
import { areSameParts, partsOf, Snapshot } from "./parts.js";

/**
 * Digests by field. Those of a field are of its value, of its change, and of the part of that change
 * which the attempt has made.
 */
export type Edits = Record<string, string[]>;

/** Whether both have left that field alone, or have edited it alike. */
export function haveSameEdit(one: Edits, other: Edits, name: string): boolean {
  const digestsIn = (it: Edits): string[] => (Object.hasOwn(it, name) && it[name]) || [""];
  return digestsIn(one).some((it) => digestsIn(other).includes(it));
}

export class Given {
  /** A call or an earlier attempt has had it, and may have edited it. */
  hasBeenUsed = false;
  /** The fields that a retry has set otherwise than an earlier attempt did. */
  readonly varied = new Set<string>();
  readonly #value: unknown;
  readonly #outer: Given | undefined;
  readonly #fields: Map<string, Snapshot>;
  #atRetry: Map<string, Snapshot> | undefined;
  #firstEdits: Edits | undefined;
  #isPassedOn = false;
  #ranks: Map<unknown, number> | undefined;

  /** @param outer That of the task which has called this one, or its graph. */
  constructor(value: unknown, outer: Given | undefined) {
    [this.#value, this.#outer] = [value, outer];
    this.#fields = snapshotsOf(value);
  }

  /** A retry is given what the attempt before it has made of the input. */
  beginRetry(): void {
    [this.hasBeenUsed, this.#isPassedOn, this.#atRetry] = [true, false, snapshotsOf(this.#value)];
  }

  /**
   * A `Command` may change the state between two runs, and a call that is given it is still the same.
   * So this gives the arguments with a name in place of the state, or of a field of it. It also gives
   * each such field that has since been set, removed or edited in place.
   */
  passOn(args: unknown[]): [named: unknown[], edits: Edits] {
    const now = new Map(fieldsOf(this.#value));
    const parts = [["", this.#value], ...now];
    const names = args.map((it) =>
      Object(it) === it ? parts.find(([, part]) => part === it)?.slice(0, 1) : undefined,
    );
    const isEdited = (name: string): boolean =>
      names.some((it) => it?.[0] === "" || it?.[0] === name) &&
      (!now.has(name) || differs(now.get(name), this.#fields.get(name)));
    const edited = [...new Set([...now.keys(), ...this.#fields.keys()])].filter(isEdited);
    const edits = Object.fromEntries(edited.map((it) => [it, this.#digests(it, now.get(it))]));
    if (names.some((it) => it?.[0] === "") && !this.#isPassedOn) {
      this.#isPassedOn = true;
      this.#noteOpening(now, edits);
    }
    return [args.map((it, at) => names[at] ?? it), edits];
  }

  #digests(name: string, value: unknown): string[] {
    const digest = (it: unknown): string => `${digestOf(it, [], { rankOf: this.rankOf })}`;
    const made = [this.#fields, this.#atRetry].flatMap((then) =>
      then && differs(value, then.get(name))
        ? changes(then.get(name) ?? new Snapshot(undefined), value, digest)
        : [],
    );
    return [...new Set([digest([value]), ...made])];
  }

  /**
   * Only what an attempt has set before any call had its state is surely its own work.
   *
   * A collection's edit is not: it may rest on what the last attempt left, or be a neighbour's.
   */
  #noteOpening(now: Map<string, unknown>, edits: Edits): void {
    this.#firstEdits ??= edits;
    for (const [name, it] of now) {
      const isOwn = this.#atRetry && Object(it) !== it && differs(it, this.#atRetry.get(name));
      if (isOwn && !haveSameEdit(edits, this.#firstEdits, name)) this.varied.add(name);
    }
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
    const own = [...this.#fields.values()].map((it) => it.parts);
    return (this.#outer ? this.#outer.#allParts() : []).concat(...own);
  }
}

function snapshotsOf(state: unknown): Map<string, Snapshot> {
  return new Map(fieldsOf(state).map(([name, it]) => [name, new Snapshot(it)]));
}

function differs(value: unknown, then: Snapshot | undefined): boolean {
  return !then || !areSameParts(partsOf(value), then.parts);
}

/** A state that has no fields, such as a `Map` or a text, is its own only one. */
function fieldsOf(state: unknown): [string, unknown][] {
  const hasFields = Array.isArray(state) || {}.toString.call(state) === "[object Object]";
  return hasFields ? Object.entries(Object(state)) : [["", state]];
}
