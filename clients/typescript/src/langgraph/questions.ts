/**
 * Lets an answer reach only a question that the thread showed when the answer was given.
 *
 * LangGraph gives a plain `Command({ resume })` to whichever `interrupt` comes first, and offers it
 * again to each later run of that step. But a subgraph, a task and the root save separately. If a
 * worker dies between those saves, the root still shows a question that the others have left
 * behind, and the first `interrupt` to come is one that nobody has seen. Here that one gets no
 * answer, so it is asked.
 *
 * An answer to a thread that shows no question, as at a breakpoint, goes to the next one. So does
 * one to a subgraph that was replayed, whose questions have new ids. For an edited one see
 * `edits.ts`. Such an answer is open until a question takes it. That is saved before anything else,
 * so no later run can get past that question and still find the answer open.
 */

import { isDeepStrictEqual } from "node:util";
import { AsyncLocalStorageProviderSingleton } from "@langchain/core/singletons";
import { interrupt, isCommand, isGraphInterrupt } from "@langchain/langgraph";
import { ERROR, INTERRUPT } from "@langchain/langgraph-checkpoint";
import { Rejected } from "../errors.js";
import type { Answers, Save } from "./answers.js";
import { digestOf } from "./digests.js";
import { type BeforeEdit, beforeEdit } from "./edits.js";
import { type Loop, NULL_TASK_ID, RESUME, type Task } from "./private-types.js";
import { wasEdited } from "./resuming.js";

// In a config: the run's `Questions`.
const QUESTIONS = Symbol("roost.questions");
// In a config: whether the next question of its graph may take the plain answer, whatever its id.
// In an edited subgraph it is a `BeforeEdit`, which decides.
const OPEN = Symbol("roost.open");
// In a config: the answered question is that of another task than the one which it comes from.
const BYSTANDER = Symbol("roost.bystander");
// The id of the root's write that has the latest plain answer, and the ids of its questions.
const PLAIN_ANSWER = "plain-answer";
// Among those ids: the next question of an edited or replayed subgraph.
const NEXT = "next";
// With a task's id, these make the ids of writes that say how it failed after an answer.
// The first is true until the task runs again. The second has the count of the task's answers, and
// the digest of the last as it was given.
const [FAILED_ALONE, HAS_CALLED] = ["failed-alone:", "has-called:"];

type Kept = [ids: string[], answer: unknown];

export class Questions {
  /** The ids of those that the plain answer, new or stored, was given to. */
  readonly #answered: Set<string>;
  /** Whether this run has brought the answer. */
  readonly #isNew: boolean;
  readonly #given: unknown;
  /** Those of this run's answers, from before a node could change them in place. */
  readonly #digests: Map<unknown, string | undefined>;
  /** The ids of those that an earlier run's plain answer was given to. */
  readonly #answeredEarlier: string[];
  readonly #store: (() => Promise<void>) | undefined;
  #isTaken = false;
  /** The graph that has been given a new answer, until that is saved. */
  #unsavedIn: Loop | undefined;
  /** The latest change of `#answered`, while it is being saved. */
  #binding: Promise<void> | undefined;

  /** Call it before the loop takes its input. */
  static async bind(loop: Loop, save: Save): Promise<void> {
    const configurable = Object(loop.config.configurable);
    const inherited: Questions | undefined = configurable[QUESTIONS];
    if (!loop.isNested || answerOf(loop) != null)
      configurable[QUESTIONS] = new Questions(loop, save);
    else if (inherited && asksUnderNewIds(loop)) await inherited.#openTo(loop);
  }

  static withholdStrayAnswers(task: Task): void {
    dropAnswerToEarlierId(task);
    const questions: Questions | undefined = Object(task.config.configurable)[QUESTIONS];
    if (questions) questions.#withholdFrom(task);
  }

  /**
   * A task that fails keeps its last answer, yet the thread shows that question again. So another
   * answer to it takes the place of the first. That is refused unless the task is known to have
   * called no task or subgraph, since those keep what they did for the first answer. Call it once
   * stray answers are withheld.
   */
  static replaceFailedAnswer(
    loop: Loop,
    { id, writes, config }: Task,
    save: Save,
  ): Rejected | undefined {
    const configurable = Object(config.configurable);
    const answers: unknown[] = configurable.__pregel_scratchpad.resume;
    if (answers.length === 0 || writes.length > 0) return;
    if (!loop.checkpointPendingWrites.some((it) => it[0] === id && it[1] === ERROR)) return;
    const asked = questionId(configurable.checkpoint_ns, answers.length - 1);
    if (!askedBy(loop, id).includes(asked)) return;
    const byId = configurable.__pregel_resume_map ?? {};
    const plain: Questions | undefined = configurable[QUESTIONS];
    const given = asked in byId ? byId[asked] : plain ? plain.#newAnswerTo(asked) : undefined;
    if (given === undefined || isDeepStrictEqual(given, answers.at(-1))) return;
    // The stored answer has been through the serializer, and its node may have changed it.
    const [digest, called] = [digestOf(given), noted(loop, HAS_CALLED + id)];
    const isAsNoted = isDeepStrictEqual(called, [answers.length, digest]);
    if (digest && (digest === digestOf(answers.at(-1)) || isAsNoted)) return;
    if (called || !hasFailedAlone(loop, id)) {
      return new Rejected(
        "ANSWER_IN_USE",
        "the node has failed after another answer, on which its tasks or subgraphs may have " +
          "acted; send that answer or no input, or begin the node again with updateState",
      );
    }
    answers.pop();
    save(id, [[RESUME, [...answers]]]);
    if (asked in byId) answers.push(given);
    return undefined;
  }

  /**
   * Saves what `replaceFailedAnswer` needs, if the task has failed after an answer. True if that
   * lets another answer in, so `retractFailure` must come before its next attempt.
   */
  static noteFailure(
    loop: Loop,
    { id, config }: Task,
    { hasCalled, kept }: { hasCalled: boolean; kept: Answers },
    save: Save,
  ): boolean {
    const configurable = Object(config.configurable);
    const answers: unknown[] = configurable.__pregel_scratchpad.resume;
    const questions: Questions | undefined = configurable[QUESTIONS];
    if (answers.length === 0 || !questions) return false;
    if (hasCalled) {
      const digest = questions.#digests.get(answers.at(-1));
      const note = digest ? [answers.length, digest] : (noted(loop, HAS_CALLED + id) ?? true);
      save(HAS_CALLED + id, [[RESUME, note]]);
      return false;
    }
    const last = answers.length - 1;
    const asked = questionId(configurable.checkpoint_ns, last);
    const wasTried = questions.#answeredEarlier.includes(asked) || kept.wasGivenEarlier(id, last);
    // A run that had an answer to this question, and left no note, may have called something.
    if (wasTried && !hasFailedAlone(loop, id)) return false;
    save(FAILED_ALONE + id, [[RESUME, true]]);
    return true;
  }

  #newAnswerTo(id: string): unknown {
    // If the thread shows several questions, it may be meant for one that has no answer yet.
    const isOnly = [...this.#answered].filter((it) => it !== NEXT).join() === id;
    return this.#isNew && !this.#isTaken && isOnly ? this.#given : undefined;
  }

  private constructor(loop: Loop, save: Save) {
    const [given, shown] = [answerOf(loop), loop._pendingInterruptIds()];
    this.#given = given;
    this.#isNew = given != null && !isById(given);
    const all = given == null ? [] : this.#isNew ? [given] : Object.values(given);
    this.#digests = new Map(all.map((it) => [it, digestOf(it)]));
    this.#answeredEarlier = (noted(loop, PLAIN_ANSWER) as Kept | undefined)?.[0] ?? [];
    const kept = this.#isNew ? undefined : loadPlainAnswer(loop);
    const [ids, answer] = kept ?? [this.#isNew ? [...shown] : [], given];
    this.#answered = new Set(ids);
    const isOpen = (this.#isNew || kept) && shown.size === 0 && ids.length === 0;
    Object(loop.config.configurable)[OPEN] = Boolean(isOpen);
    if (!loop._hasPersistedParent || !(this.#isNew || kept)) return;
    const store = (): Promise<void> =>
      save(PLAIN_ANSWER, [[RESUME, [[...this.#answered], answer]]]);
    this.#store = store;
    this.#holdSavesWhileBinding(loop);
    if (this.#isNew) this.#unsavedIn = loop;
  }

  /** Call it before each step. Until the first, LangGraph may refuse the answer. */
  static saveNewAnswer(loop: Loop): void {
    const questions: Questions | undefined = Object(loop.config.configurable)[QUESTIONS];
    if (!questions || questions.#unsavedIn !== loop) return;
    questions.#unsavedIn = undefined;
    // A called task saves its question before its node does, and the thread shows only the node's.
    const ofNodes = Object.keys(loop.tasks).flatMap((id) => askedBy(loop, id));
    const unshown = [...questions.#answered].filter((id) => !ofNodes.includes(id));
    if (unshown.length < questions.#answered.size) {
      for (const id of unshown) questions.#answered.delete(id);
    }
    questions.#store?.();
  }

  /** An edited subgraph must not take the answer to a question that its neighbour has asked. */
  static markBystanders(loop: Loop): void {
    const questions: Questions | undefined = Object(loop.config.configurable)[QUESTIONS];
    if (!questions) return;
    const tasks = Object.values(loop.tasks);
    const others = tasks.filter(
      ({ id }) => !askedBy(loop, id).some((it) => questions.#answered.has(it)),
    );
    if (others.length === tasks.length) return;
    for (const { config } of others) Object(config.configurable)[BYSTANDER] = true;
  }

  async #openTo(loop: Loop): Promise<void> {
    if (Object(loop.config.configurable)[BYSTANDER]) return;
    if (this.#isTaken || !(this.#isNew || this.#answered.has(NEXT))) return;
    const configurable = Object(loop.config.configurable);
    const needsSearch = loop.checkpointMetadata.source === "update" && configurable[OPEN] !== true;
    configurable[OPEN] = needsSearch ? await beforeEdit(loop, this.#answered) : true;
    if (loop.checkpointer && !this.#isTaken) this.#bindTo(NEXT);
  }

  #bindTo(id: string): void {
    const wasOpen = id !== NEXT && this.#answered.delete(NEXT);
    if (this.#answered.has(id) && !wasOpen) return;
    this.#answered.add(id);
    const binding = this.#binding ? this.#binding.then(this.#store) : this.#store?.();
    this.#binding = binding;
    const release = (): void => {
      if (this.#binding === binding) this.#binding = undefined;
    };
    // The run reports a failure, and the saves that wait fail with it.
    binding?.then(release, () => {});
  }

  /** Subgraphs are given their parent's saver, so this holds their saves too. */
  #holdSavesWhileBinding(loop: Loop): void {
    const get = (saver: object, name: PropertyKey): unknown => {
      const member = Reflect.get(saver, name);
      if (typeof member !== "function" || name === "constructor") return member;
      return (...args: unknown[]) => {
        const call = (): unknown => member.apply(saver, args);
        const waits = name === "put" || (name === "putWrites" && args[2] !== PLAIN_ANSWER);
        return waits && this.#binding ? this.#binding.then(call) : call();
      };
    };
    loop.checkpointer &&= new Proxy<typeof loop.checkpointer>(loop.checkpointer, { get });
  }

  #withholdFrom({ config: { configurable = {} } }: Task): void {
    const { __pregel_scratchpad: scratchpad, checkpoint_ns: ns } = configurable;
    const { resume: answers, nullResume, consumeNullResume } = scratchpad;
    if (nullResume === undefined) return;
    const get = (): unknown => {
      // Otherwise a subgraph is reading it, to pass it on to tasks of its own.
      const isAsking = scratchpad.interruptCounter >= answers.length;
      const isAnswered = (it: string) => this.#answered.has(questionId(it, answers.length));
      const open: boolean | BeforeEdit = Object(configurable)[OPEN];
      const isOpen = () => (typeof open === "function" ? open(ns).some(isAnswered) : open);
      const isStray = isAsking && !(!this.#isTaken && isOpen()) && !isAnswered(ns);
      return isStray ? undefined : nullResume;
    };
    Object.defineProperty(scratchpad, "nullResume", { get });
    scratchpad.consumeNullResume = (): unknown => {
      const answer = consumeNullResume();
      this.#isTaken = true;
      this.#bindTo(questionId(ns, answers.length));
      return answer;
    };
  }
}

export function hasFailedAlone(loop: Loop, taskId: string): boolean {
  return noted(loop, FAILED_ALONE + taskId) === true;
}

/** Call it before such a task starts again, since it may then call something and leave no note. */
export function retractFailure(taskId: string, save: Save): void {
  save(FAILED_ALONE + taskId, [[RESUME, false]]);
}

/** As the loop read it. */
function noted(loop: Loop, key: string): unknown {
  return loop.checkpointPendingWrites.find(([it]) => it === key)?.[2];
}

/**
 * Gives the loop an earlier run's plain answer, unless that is in doubt.
 *
 * LangGraph's copy of the answer is a separate save. If it differs, it is older because a worker
 * died between the two, or newer because an earlier release saved it. So then neither counts, and
 * the question is asked again. Nor does that copy count alone, since it names no question.
 */
function loadPlainAnswer(loop: Loop): Kept | undefined {
  const writes = loop.checkpointPendingWrites;
  const kept = writes.find(([key]) => key === PLAIN_ANSWER)?.[2] as Kept | undefined;
  const copy = writes.find(([key, channel]) => key === NULL_TASK_ID && channel === RESUME);
  loop.checkpointPendingWrites = writes.filter((it) => it !== copy);
  if (!kept || (copy && !isDeepStrictEqual(copy[2], kept[1]))) return undefined;
  loop.checkpointPendingWrites.push([NULL_TASK_ID, RESUME, kept[1]]);
  return kept;
}

/** LangGraph takes the id of a task's first question for that of any later one. */
function dropAnswerToEarlierId({ config: { configurable = {} } }: Task): void {
  const { __pregel_resume_map: byId, checkpoint_ns: ns } = configurable;
  const answers: unknown[] = configurable.__pregel_scratchpad.resume;
  if (!byId || answers.length < 2 || !(questionId(ns, 0) in byId)) return;
  if (!(questionId(ns, answers.length - 1) in byId)) answers.pop();
}

/** The ids that the loop's input names, if it answers by id. */
export function namedIds(loop: Loop): string[] | undefined {
  const answer = answerOf(loop);
  return answer != null && isById(answer) ? Object.keys(answer) : undefined;
}

function askedBy(loop: Loop, taskId: string): string[] {
  return loop.checkpointPendingWrites
    .filter(([id, channel]) => id === taskId && channel === INTERRUPT)
    .flatMap(([, , asked]) => [asked].flat().map((it) => Object(it).id));
}

function answerOf({ input }: Loop): unknown {
  return isCommand(input) ? input.resume : undefined;
}

function isById(answer: NonNullable<unknown>): boolean {
  const keys = typeof answer === "object" ? Object.keys(answer) : [];
  return keys.length > 0 && keys.every((key) => /^[0-9a-f]{32}$/.test(key));
}

/** True of a subgraph that is edited, replayed or never saved. */
function asksUnderNewIds(loop: Loop): boolean {
  const isEdited = wasEdited(loop) && loop._pendingInterruptIds().size === 0;
  return !loop._loadedLatest || isEdited;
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
