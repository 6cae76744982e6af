/**
 * Matches a call of a task or a subgraph to what was saved for it, by more than its order. No I/O.
 *
 * LangGraph names a call by a counter, so parallel branches that come in another order, or a retry
 * that counts on, get each other's results. Here the saver chooses the number, which is the call's
 * slot, and a record says which call has it. The record goes with the saves of the call itself.
 */

import { AsyncLocalStorage } from "node:async_hooks";
import { Rejected } from "../errors.js";
import { areApart, type Origin } from "./branches.js";
import { isSame as isEqual } from "./commands.js";
import { digestOf } from "./digests.js";
import { type Edits, type Given, haveSameEdit } from "./given.js";
import { EDIT } from "./in-place.js";
import type { Loop, Task } from "./private-types.js";

type Kind = "task" | "graph";
type Identity = [
  /** That of a function, or those of a subgraph's nodes. A new version may have other nodes. */
  names: string[],
  /**
   * Of its arguments, and of the same with names in place of its caller's state. If they hold an error
   * that has fields of its own, also of both without those, as a resume may load it. If they hold
   * messages of the state, also of the arguments with those ids in place of their ranks.
   */
  digests: string[],
  /** How many equal calls its attempt had made before it, and how many of the same function. */
  twins: number,
  namesakes: number,
  /** It differs from an equal call of a parallel branch only in what no record can hold. */
  isAmbiguous?: boolean,
  /** The branch that made it. Null if others have called the same function object before it. */
  branch?: string | null,
  /** If it differs in that way from the equal call before it: whether each of the two was awaited. */
  wereAwaited?: [boolean, boolean] | null,
  task?: string | null,
  /** Digests of each field that it was given by name, and that had changed in place. */
  edits?: Edits,
  /** No call and no earlier attempt can have made those. */
  areEditsOwn?: boolean,
];

// No earlier release has used a slot from here on.
const UNUSED_SLOTS = 1_000_000;

export interface Slot {
  kind: Kind;
  number: number;
  identity: Identity;
  /** The namespace, the checkpoint and the task id under which its record is stored. */
  at: [string, string, string];
  isSaved: boolean;
  /** How many attempts of this run have taken it. */
  takers: number;
  /** While its call runs, a retry cannot have its result. */
  isBusy: boolean;
}

/** A task's function, or a subgraph's builder and what its caller has set beside its input. */
export interface Callee extends Origin {
  func: unknown;
  settings?: unknown;
}

interface Taking extends Origin {
  /** What its record cannot hold. Only within one attempt can that be compared. */
  hidden: unknown[];
  isReused: boolean;
  /** Its tool, if the slot has no record and an earlier release may have used it. */
  byOrderIn: ToolScope | undefined;
}

/** Each call of a `ToolNode` counts its own calls, since a resume passes over those that have finished. */
export interface ToolScope {
  calls: Calls;
  position: number;
  isParallel(): boolean;
  /** The questions whose answers it has taken. */
  answered: Set<string>;
  /** No earlier release had one of those, and so none had the calls that follow. */
  hasNewAnswer?: boolean;
  /** It may have had the result that an earlier release saved for another tool. */
  isInDoubt?: boolean;
}

export const inToolCall = new AsyncLocalStorage<ToolScope>();

/** The calls that one task has made, in this run and in earlier ones. */
export class Calls {
  /** The slots of the task itself, and of the tasks that it is called from. */
  readonly inside: Slot[];
  /** Those whose records go with the task's own saves, since their calls may make none to this thread. */
  readonly carried: Slot[] = [];
  readonly slots = new Map<string, Slot>();
  /** The questions of the finished tools that this attempt has passed over. */
  passedOver: string[] = [];
  readonly #loop: Loop;
  readonly #task: Task;
  readonly #at: [string, string];
  readonly #byDigest = new Map<string, Slot[]>();
  /** Those that earlier runs have saved, by their tasks' ids. */
  readonly #results = new Map<string | null | undefined, [unknown]>();
  /** Those of earlier runs that no call of this run has taken. It is read at the first call. */
  #unclaimed: Set<Slot> | undefined;
  #counts = new Map<string, number>();
  #ofAttempt = new Map<Slot, Taking>();
  /** The kinds of slot under which an earlier release has saved a call of one of its tools. */
  readonly #inherited = new Set<Kind>();
  /** The branch that first called each function object. */
  readonly #firstBranches = new Map<unknown, string>();

  constructor(loop: Loop, task: Task, inside: Slot[]) {
    this.#loop = loop;
    this.#task = task;
    this.#at = [loop.config.configurable?.checkpoint_ns ?? "", loop.checkpoint.id];
    this.inside = inside;
  }

  beginAttempt(): void {
    [this.#counts, this.#ofAttempt, this.passedOver] = [new Map(), new Map(), []];
  }

  get scope(): ToolScope | undefined {
    const scope = inToolCall.getStore();
    return scope?.calls === this ? scope : undefined;
  }

  /** @param mayDiffer Whether a `Command` explains arguments that have changed. */
  take(
    kind: Kind,
    ownNames: string[],
    args: unknown[],
    given: Given,
    callee: Callee,
    mayDiffer = false,
  ): Slot {
    this.#unclaimed ??= this.#load();
    const { scope } = this;
    const names = ownNames.map((it) =>
      scope?.position ? `${it} in tool call ${scope.position + 1}` : it,
    );
    const [{ func }, hidden] = [callee, [callee.func]];
    hidden.push(digestOf(callee.settings, hidden));
    const [[named, edits], areOwn] = [given.passOn(args), !given.hasBeenUsed];
    given.hasBeenUsed = true;
    const digest = (
      all: unknown[],
      hasErrorFields: boolean,
      rankOf: Given["idOf"] = given.rankOf,
    ) => `${digestOf(all.map((it) => digestOf(it, hidden, { rankOf, hasErrorFields })))}`;
    const [plain, byNames, byIds] = [
      digest(args, true),
      digest(named, true),
      digest(args, true, given.idOf),
    ];
    const digests = [
      ...new Set([digest(args, false), digest(named, false), plain, byNames, byIds]),
    ];
    const has = (it: Slot, digest: string): boolean => it.identity[1].includes(digest);
    // A message can inherit the rank of one that is removed, so a match by ids comes first.
    const hasIds = (it: Slot): number => Number(byIds !== plain && has(it, byIds));
    const isLate = Boolean(scope?.isParallel() && scope.hasNewAnswer);
    const position = this.#count(kind, isLate) + (isLate ? UNUSED_SLOTS : 0);
    const namesakes = this.#count(kind, names);
    const twins = Math.max(...digests.map((it) => this.#count(kind, names, it)));
    const isNamesake = (it: Slot): boolean =>
      it.kind === kind && it.identity[0].some((name) => names.includes(name));
    const isSame = (it: Slot): number => Number(`${it.identity[0]}` === `${names}`);
    const equals = [...new Set(digests.flatMap((it) => this.#byDigest.get(it) ?? []))].filter(
      isNamesake,
    );
    // A pool's workers may each build the subgraph that they call, and take their items in any order.
    const branch = kind === "task" ? callee.branch : "";
    const isHarmless = this.#maySwap(equals, twins, branch);
    const doubts = this.#doubts(equals, twins, { ...callee, hidden });
    const isResumed = this.#loop.skipDoneTasks && !isHarmless;
    if (isResumed && doubts.isRefused)
      throw inDoubt(names, "parallel branches have called it with the same arguments");
    const isShared = areApart(this.#firstBranches.get(func) ?? "", branch);
    if (!this.#firstBranches.get(func)) this.#firstBranches.set(func, branch);
    let slot = equals
      // A replay runs a call again in a retry, so the second result needs a slot of its own.
      .filter(
        (it) =>
          it.identity[2] === twins &&
          (has(it, plain) ||
            has(it, byIds) ||
            (has(it, byNames) && this.#hasSameEdits(it, edits, given))) &&
          !it.isBusy &&
          !this.#ofAttempt.has(it) &&
          (this.#loop.skipDoneTasks || !it.takers),
      )
      .sort((a, b) => isSame(b) - isSame(a) || hasIds(b) - hasIds(a) || b.number - a.number)[0];
    if (!slot && this.#loop.skipDoneTasks) {
      // That may be this call, with an argument such as the time, or it may be another.
      slot = [...this.#unclaimed].findLast((it) => isNamesake(it) && it.identity[3] === namesakes);
      if (slot && !mayDiffer) throw callChanged(kind, names);
    }
    const isReused = slot !== undefined;
    if (slot && isResumed && areApart(slot.identity[5] ?? "", branch) && !isShared) {
      // One function object has captured the same for every branch.
      if (![...this.slots.values()].some((it) => isNamesake(it) && it.identity[5] === null))
        throw inDoubt(names, "another parallel branch has called it with the same arguments");
    }
    let free = position;
    while (!slot && this.slots.has(`${kind}:${free}`)) free++;
    const origin = isShared ? null : branch;
    const { isAmbiguous, wereAwaited } = doubts;
    const identity: Identity = [
      names,
      digests,
      twins,
      namesakes,
      isAmbiguous,
      origin,
      wereAwaited,
      null,
      edits,
      areOwn,
    ];
    slot ??= this.#add(kind, free, identity, false);
    this.#unclaimed.delete(slot);
    const byOrderIn = isReused || isLate || !this.#loop.skipDoneTasks ? undefined : scope;
    this.#ofAttempt.set(slot, { ...callee, hidden, isReused, byOrderIn });
    this.refuseIfMixed();
    if (kind !== "task") this.carried.push(slot);
    return Object.assign(slot, { isBusy: true, takers: slot.takers + 1 });
  }

  /**
   * A name stands for the state as it was given, so its node must have changed that alike.
   *
   * A resume lacks the edits of the calls and the neighbours that have finished. A retry has those that
   * its earlier attempts made after the call, so only what it has set itself counts.
   */
  #hasSameEdits(slot: Slot, edits: Edits, given: Given): boolean {
    const [saved = {}, areOwn] = [slot.identity[8], slot.identity[9]];
    let names = Object.keys(edits);
    if (!this.#unclaimed?.has(slot)) names = [...given.varied];
    else if (areOwn && !this.#loop.checkpointPendingWrites.some(([key]) => key.startsWith(EDIT)))
      names.push(...Object.keys(saved));
    return names.every((it) => haveSameEdit(edits, saved, it));
  }

  /** An earlier release did not say whose call a result was, and parallel tools race. */
  refuseIfMixed(savedBefore?: Slot): void {
    const tool = savedBefore && this.#ofAttempt.get(savedBefore)?.byOrderIn;
    if (tool?.isParallel() && savedBefore) {
      this.#inherited.add(savedBefore.kind);
      // Nothing may record that as this tool's, since another may yet show that it is in doubt.
      tool.isInDoubt = savedBefore.isSaved = true;
    }
    for (const kind of this.#inherited) {
      const tools = [...this.#ofAttempt].flatMap(
        ([slot, it]) => (slot.kind === kind && it.byOrderIn) || [],
      );
      if (tools.some((it) => it !== tools[0])) {
        throw inDoubt([`a ${kind}`], "an earlier release has saved it among other tools'");
      }
    }
  }

  /** Whether it is one of several equal calls that have all finished with equal results. */
  #maySwap(equals: Slot[], twins: number, branch: string): boolean {
    if (equals.length <= Math.max(twins, 1)) return false;
    const results = equals.map((it) => this.#results.get(it.identity[7]));
    return (
      equals.some((it) => !areApart(it.identity[5] ?? "", branch)) &&
      results.every((it) => it && isEqual(it, results[0]))
    );
  }

  /** Only their order tells equal calls apart, and that is certain only on one line of code. */
  #doubts(equals: Slot[], twins: number, call: Origin & { hidden: unknown[] }) {
    let [isAmbiguous, isRefused] = [false, false];
    let wereAwaited: Identity[6] = null;
    for (const slot of equals) {
      const [other, [, , count, , wasAmbiguous, , were]] = [
        this.#ofAttempt.get(slot),
        slot.identity,
      ];
      if (!other) {
        // A node that awaits its branches in turn looks like a loop, until one overtakes another.
        isRefused ||= !!wasAmbiguous || were?.[twins - count + 1] === !call.isAwaited;
      } else if (
        other.hidden.length !== call.hidden.length ||
        other.hidden.some((it, at) => it !== call.hidden[at])
      ) {
        const isRival =
          areApart(other.branch, call.branch) ||
          (slot.isBusy && other.burst !== call.burst) ||
          (call.isAwaited && !other.isAwaited);
        isAmbiguous ||= isRival;
        isRefused ||= isRival && other.isReused;
        if (count === twins - 1) wereAwaited = [other.isAwaited, call.isAwaited];
      }
    }
    return { isAmbiguous, isRefused, wereAwaited };
  }

  #load(): Set<Slot> {
    const prefix = `call:${this.#task.id}:`;
    for (const [key, channel, identity] of this.#loop.checkpointPendingWrites) {
      if (channel === "__return__") this.#results.set(key, [identity]);
      const [kind, number] = key.slice(prefix.length).split(":");
      if (key.startsWith(prefix))
        this.#add(kind as Kind, Number(number), identity as Identity, true);
    }
    return new Set(this.slots.values());
  }

  #add(kind: Kind, number: number, identity: Identity, isSaved: boolean): Slot {
    const at: Slot["at"] = [...this.#at, `call:${this.#task.id}:${kind}:${number}`];
    const slot = { kind, number, identity, at, isSaved, takers: 0, isBusy: false };
    this.slots.set(`${kind}:${number}`, slot);
    for (const key of identity[1]) {
      this.#byDigest.set(key, [...(this.#byDigest.get(key) ?? []), slot]);
    }
    return slot;
  }

  #count(...what: unknown[]): number {
    const count = this.#counts.get(`${what}`) ?? 0;
    this.#counts.set(`${what}`, count + 1);
    return count;
  }
}

function inDoubt(names: string[], why: string): Rejected {
  return new Rejected(
    "CALL_IN_DOUBT",
    `the result of ${names.join(", ")} cannot be told from another's, since ${why}; pass what ` +
      "differs as an argument, and begin this step again with updateState",
  );
}

function callChanged(kind: Kind, names: string[]): Rejected {
  return new Rejected(
    "CALL_CHANGED",
    `the ${kind} ${names.join(", ")} was called with other arguments before the run stopped; ` +
      "compute what varies inside a task, and begin this step again with updateState",
  );
}
