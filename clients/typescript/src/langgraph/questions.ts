/**
 * Gives each `interrupt` the answer that a `Command`'s row has for that very question.
 *
 * LangGraph names a question by its task and its number, and gives a plain answer to whichever comes
 * first. So a "yes" could reach a new draft, a parallel branch, or a question that nobody has seen.
 * Here a question's id says where it was asked and what it asked. The one rule is that an answer goes
 * only to a question that equals the one it was given to. Any other question is asked, even if an
 * update or an edit is why it differs.
 *
 * An edit renames a step's tasks, so then the answer goes to the equal question of the same node. If
 * the thread has shown no question, as at a breakpoint, it goes to the next.
 */

import { AsyncLocalStorageProviderSingleton } from "@langchain/core/singletons";
import { interrupt, isGraphInterrupt, isInvalidResume } from "@langchain/langgraph";
import { type CheckpointPendingWrite, INTERRUPT } from "@langchain/langgraph-checkpoint";
import { Rejected } from "../errors.js";
import type { Attempt } from "./attempts.js";
import type { ToolScope } from "./calls.js";
import { answerInUse, type Commands, isSame } from "./commands.js";
import { copyOf } from "./copies.js";
import { digestOf } from "./digests.js";
import { ancestors, isEdit } from "./edits.js";
import type { Given } from "./given.js";
import { withLegacyAnswer } from "./legacy.js";
import { questionAbove } from "./peek.js";
import type { Loop, Task } from "./private-types.js";
import { openQuestions, rowsOf } from "./rows.js";

// In a config: the `Questions` of the graph that it was made for.
const QUESTIONS = Symbol("roost.questions");
// In a task's config: a digest of the nodes and calls that lead to it, which no edit changes.
const NODE = Symbol("roost.node");
// In place of the id of an answer that named no question.
const PLAIN = "plain";
// In a namespace: a task's id.
const TASK_ID = /(?<=:)[0-9a-f-]{36}/g;

/** A tool call, or else its task's own code. */
export interface Asker {
  /** Its name and its input. */
  tool?: readonly [string, string] | undefined;
  scope?: ToolScope | undefined;
  /** The questions that its neighbours asked before they finished. */
  passedOver?: string[];
  attempt?: Attempt | undefined;
  /** Other tools are at work, which may yet come to the question that has been answered. */
  isRacing?: boolean | undefined;
}

// An id has digests of its task, of its node, and of its value with its tool and a count of the equal
// questions before it.
const taskOf = (id: string): string => id.slice(0, 12);
const nodeOf = (id: string): string => id.slice(12, 20);
const nodeAndValueOf = (id: string): string => id.slice(12);
const hex = (value: unknown, digits: number, given?: Given): string =>
  `${digestOf(value, undefined, { rankOf: given?.rankOf })}`.slice(0, digits);

/** One call of `interrupt`. */
interface Asking {
  scope: ToolScope | undefined;
  /** Its task's namespace, or what is the same of that in every run. */
  place: string;
  /** A digest. */
  value: string;
  id: string;
  /** The answers that an earlier release has given its task, which are known only by number. */
  counted: unknown[];
  /** The questions that its task had last asked. */
  shown: { id?: string; value?: unknown }[];
  taken: Set<string>;
  given: Given | undefined;
}

/** Those of one call of a graph or a subgraph. */
export class Questions {
  readonly #loop: Loop;
  /** This graph's own, and those of the graphs that it runs inside. */
  readonly #commands: Commands[];
  /** Set inside a subgraph that is never saved: a name for each task that is the same in every run. */
  readonly #lastingNames: Map<string, string> | undefined;
  readonly #reach: Commands[];
  #firstStep: number | undefined;
  readonly #key: (value: unknown) => unknown;
  /** It began from an edit, or runs inside a subgraph that did. */
  #isEdited: boolean;
  /** If there are any, only the equal of one of these may take an answer that named no question. */
  #meant: string[];

  /** Call it before the loop takes its input. */
  constructor(loop: Loop, own: Commands | undefined, key?: (value: unknown) => unknown) {
    const configurable = Object(loop.config.configurable);
    const outer: Questions | undefined = loop.isNested ? configurable[QUESTIONS] : undefined;
    this.#key = key ?? (outer ? outer.#key : (value) => value);
    this.#isEdited = outer ? outer.#isEdited : false;
    this.#meant = outer ? outer.#meant : [];
    this.#loop = loop;
    this.#commands = [...(own ? [own] : []), ...(outer ? outer.#commands : [])];
    this.#reach = [...(own ? [own] : []), ...(outer ? outer.#reaching : [])];
    this.#lastingNames = outer && (outer.#lastingNames ?? (own ? undefined : new Map()));
    if (this.#commands.length > 0) configurable[QUESTIONS] = this;
  }

  /** Those whose answer may be bound. One for any question ends with a first step, as in LangGraph. */
  get #reaching(): Commands[] {
    return this.#loop.step === this.#firstStep || this.#meant.length > 0 ? this.#reach : [];
  }

  /** Resolves once every answer that a question has taken is stored under that question's id. */
  get saved(): Promise<unknown> {
    return Promise.allSettled(this.#commands.map((it) => it.saved));
  }

  /** Call it once the loop has its input. */
  async begin(): Promise<void> {
    const loop = this.#loop;
    this.#firstStep = loop.step;
    this.#isEdited ||= loop.isNested && isEdit(loop.checkpointMetadata);
    let shown = lastShown(loop.checkpointPendingWrites);
    // A subgraph's last question may have had its answer, in its parent's rows, and not be shown.
    // So what the thread shows counts, unless the caller has named the checkpoint that asked.
    const isReplay = !loop._loadedLatest && shown.length > 0;
    if (!this.#isAnswerFree || (!isReplay && this.#meant.length > 0)) return;
    for await (const { pendingWrites = [] } of shown.length > 0 ? [] : ancestors(loop, isEdit)) {
      shown = lastShown(pendingWrites);
      if (shown.length > 0) break;
    }
    // Nothing says which of several it is for, so it is for none.
    if (shown.length > 0) this.#meant = shown.length > 1 ? [""] : shown;
  }

  get #isAnswerFree(): boolean {
    return this.#reaching.some(({ rows }) => rows.some((it) => it.reach));
  }

  /** Gives a function through which each attempt of the task must run. */
  prepare(
    task: Task,
    asker = (): Asker => ({}),
    givenTo = (): Given | undefined => undefined,
  ): <T>(attempt: () => Promise<T>) => Promise<T> {
    if (this.#commands.length === 0) return (attempt) => attempt();
    const configurable = Object(task.config.configurable);
    const { __pregel_scratchpad: scratchpad, checkpoint_ns: ns } = configurable;
    const node = hex([configurable[NODE], ns.replace(TASK_ID, ""), task.path?.slice(0, 3)], 8);
    configurable[NODE] = node;
    this.#lastingNames?.set(task.id, JSON.stringify([this.#loop.step, task.path?.slice(1, 3)]));
    const place = ns.replace(TASK_ID, (id: string) => this.#lastingNames?.get(id) ?? id);
    const writes = this.#loop.checkpointPendingWrites;
    const counted = withLegacyAnswer(writes, task.id, scratchpad.resume);
    const shown = writes.flatMap(([id, to, it]) =>
      id === task.id && to === INTERRUPT ? Object(it) : [],
    );
    const isRefused = task.writes.length === 0 && this.#withdrawContrary(place, counted);
    if (task.writes.length === 0) this.#carryOver(hex(place, 12), node);
    return async (attempt) => {
      const taken = new Set<string>();
      const [counts, unchecked] = [new Map<string, number>(), new Set<string>()];
      const unanswered = new Map<string | undefined, (value: unknown) => string>();
      let [number, resume]: [number, object] = [-1, []];
      // Each `interrupt` adds 1 to the counter, and then looks for that place among the answers.
      const roostAsks = (next: number): void => {
        if (next < 0) return;
        const { tool, scope, passedOver = [], attempt: asks, isRacing } = asker();
        const given = givenTo();
        for (const id of passedOver) taken.add(id);
        const idOf = (value: unknown): string => {
          const what = hex([this.#key(value), tool, scope?.position], 32, given);
          for (let count = counts.get(what) ?? 0; ; count++) {
            const id = hex(place, 12) + node + hex([what, count], 12);
            counts.set(what, count + 1);
            if (!taken.has(id)) return id;
          }
        };
        const mayHaveAnswer = counted.length > 0 || this.#mayAnswer(place, taken);
        const seen = mayHaveAnswer ? questionAbove("roostAsks") : [];
        const [value] = seen ?? asks?.refusable(refuseUnseen) ?? refuseUnseen();
        const asked = mayHaveAnswer ? idOf(value) : undefined;
        const asking = { place, counted, shown, taken, scope, given };
        const [id, answer, isOld] =
          (asked && this.#answerTo({ ...asking, id: asked, value: this.#digest(value, given) })) ||
          [];
        if (!id && isRacing && !scope) for (const it of this.#commands) it.unused.clear();
        number = id ? 0 : unanswered.size;
        resume = { length: number };
        if (!id) return void unanswered.set(questionId(ns, number), asked ? () => asked : idOf);
        for (const it of this.#commands) it.unused.delete(id);
        for (const it of [taken, unchecked, scope?.answered]) it?.add(id);
        if (scope && !isOld) scope.hasNewAnswer = true;
        // It checks the answer, and then takes the slice that it is to save.
        resume = { length: 1, 0: copyOf(answer), slice: () => unchecked.delete(id) && counted };
      };
      Object.defineProperties(scratchpad, {
        interruptCounter: { get: () => number, set: roostAsks, configurable: true },
        resume: { get: () => resume, configurable: true },
        nullResume: { value: undefined },
      });
      try {
        if (isRefused) throw answerInUse();
        return await attempt();
      } catch (error) {
        for (const id of isInvalidResume(error) ? unchecked : []) {
          for (const it of this.#commands) it.withdraw(id);
        }
        for (const it of isGraphInterrupt(error) ? error.interrupts : []) {
          Object.assign(it, { id: unanswered.get(it.id)?.(it.value) ?? it.id });
        }
        throw error;
      } finally {
        await this.saved;
      }
    };
  }

  get #stored(): Map<string, unknown> {
    const rows = this.#commands.flatMap((it) => it.rows);
    return new Map(rows.flatMap((it) => Object.entries(it.answers)));
  }

  #digest(value: unknown, given: Given | undefined): string {
    return hex(this.#key(value), 32, given);
  }

  #mayAnswer(place: string, taken: Set<string>): boolean {
    const ids = [...this.#stored.keys()];
    const isOwn = (id: string): boolean => taskOf(id) === hex(place, 12) && !taken.has(id);
    return this.#isAnswerFree || ids.includes(questionId(place, 0)) || ids.some(isOwn);
  }

  /** Gives an answer with the id under which it is stored, and whether an earlier release had it. */
  #answerTo(asking: Asking): [string, unknown, boolean?] | undefined {
    const [{ id: asked, counted, taken, scope }, stored] = [asking, this.#stored];
    if (stored.has(asked) && scope?.isParallel()) return [asked, stored.get(asked)];
    for (let number = 0; ; number++) {
      const id = questionId(asking.place, number);
      if (number >= counted.length && !stored.has(id)) break;
      if (taken.has(id) || !this.#hasValue(id, asking)) continue;
      const isNew = number >= counted.length && this.#commands.some((it) => it.isNew(id));
      return [id, counted[number] ?? stored.get(id), !isNew];
    }
    const answer = stored.has(asked) ? stored.get(asked) : this.#bind(asked);
    return answer === undefined ? undefined : [asked, answer];
  }

  /** An earlier release's id has no digest, and its value is stored only until the next question. */
  #hasValue(id: string, { shown, value, given }: Asking): boolean {
    const last = shown.find((it) => it.id === id);
    const digest = last && this.#digest(last.value, given);
    const known = this.#commands.map((it) => it.keptValue(id, digest)).find(Boolean);
    return (digest ?? known ?? value) === value;
  }

  /** The thread still shows an edited subgraph's question under its old id. This is saved first. */
  #carryOver(task: string, node: string): void {
    if (!this.#isEdited) return;
    for (const commands of this.#commands) {
      for (const old of commands.wereOpen.filter((it) => nodeOf(it) === node)) {
        commands.rename(old, task + nodeAndValueOf(old));
      }
    }
  }

  /** Gives it an answer that was sent to no question. */
  #bind(asked: string): unknown {
    const isEqual = (id: string): boolean => nodeAndValueOf(id) === nodeAndValueOf(asked);
    const isMeant = this.#meant.length === 0 || this.#meant.some(isEqual);
    for (const commands of this.#reaching) {
      const row = commands.rows.find(({ reach }) => reach);
      if (!row) continue;
      if (!isMeant) return void commands.unused.add(PLAIN);
      commands.unused.delete(PLAIN);
      commands.bind(row, asked, row.plain[0]);
      return row.plain[0];
    }
    return undefined;
  }

  /** An earlier release may have left an answer that only its task knows of. That one stands. */
  #withdrawContrary(place: string, answers: unknown[]): boolean {
    if (answers.at(-1) == null) return false;
    const id = questionId(place, answers.length - 1);
    const isContrary = ({ brought }: Commands): boolean =>
      brought.has(id) && !isSame(brought.get(id), answers.at(-1));
    const commands = this.#commands.find(isContrary);
    commands?.withdraw(id);
    return commands !== undefined;
  }
}

/** The questions that a step has left open, or else those that it asked last. */
function lastShown(writes: CheckpointPendingWrite[]): string[] {
  const open = openQuestions(writes, [...rowsOf(writes).values()]);
  return open.length > 0 ? open : openQuestions(writes, []);
}

function refuseUnseen(): never {
  throw new Rejected(
    "QUESTION_UNSEEN",
    "this runtime has no node:inspector, so the saver cannot see whether the question has changed " +
      'since it was answered; import interrupt from "roost-client/langgraph", and send no input',
  );
}

/** LangGraph does not export its hash, so this asks a question that has no answer. */
function questionId(ns: string, answered: number): string {
  const configurable = {
    checkpoint_ns: ns,
    __pregel_checkpointer: true,
    __pregel_scratchpad: { resume: Array(answered), interruptCounter: answered },
  };
  try {
    return AsyncLocalStorageProviderSingleton.runWithConfig({ configurable }, () => interrupt(0));
  } catch (error) {
    if (!isGraphInterrupt(error)) throw error;
    return String(error.interrupts[0]?.id);
  }
}
