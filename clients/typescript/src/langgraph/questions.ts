/**
 * Lets an answer reach only a question that the thread showed when the answer was given.
 *
 * LangGraph gives a plain `Command({ resume })` to whichever `interrupt` comes first, and offers it
 * again to each later run of that step. But a subgraph, a task and the root save separately. If a
 * worker dies between those saves, the root still shows a question that the others have left
 * behind, and the first `interrupt` to come is one that nobody has seen. Here that one gets no
 * answer, so it is asked.
 *
 * An answer to a thread that shows no question, as at a breakpoint, still goes to the next one.
 */

import { AsyncLocalStorageProviderSingleton } from "@langchain/core/singletons";
import { interrupt, isCommand, isGraphInterrupt } from "@langchain/langgraph";
import type { Save } from "./answers.js";
import { type Loop, NULL_TASK_ID, RESUME, type Task } from "./private-types.js";
import { wasEdited } from "./resuming.js";

// In a config: the run's `Questions`, or null in a graph whose questions may take any answer.
const QUESTIONS = Symbol("roost.questions");
// The id of the root's write that has the latest plain answer, and the ids of its questions.
const PLAIN_ANSWER = "plain-answer";

export class Questions {
  /** The ids of those that the root showed as the run began. */
  readonly #shown: Set<string>;
  /** The ids of those that the plain answer, new or stored, was given to. */
  readonly #answered: Set<string>;

  /** Call it before the loop takes its input. */
  static bind(loop: Loop, save: Save): void {
    const configurable = Object(loop.config.configurable);
    if (!loop.isNested || answerOf(loop) != null) {
      const questions = new Questions(loop, save);
      const hasAny = questions.#shown.size > 0 || questions.#answered.size > 0;
      configurable[QUESTIONS] = hasAny ? questions : null;
    } else if (asksUnderNewIds(loop)) {
      configurable[QUESTIONS] = null;
    }
  }

  static withholdStrayAnswers(task: Task): void {
    dropAnswerToEarlierId(task);
    const questions: Questions | null | undefined = Object(task.config.configurable)[QUESTIONS];
    if (questions) questions.#withholdFrom(task);
  }

  private constructor(loop: Loop, save: Save) {
    const [answer, writes] = [answerOf(loop), loop.checkpointPendingWrites];
    const kept = writes.find(([key]) => key === PLAIN_ANSWER)?.[2] as [string[], unknown] | null;
    this.#shown = loop._pendingInterruptIds();
    this.#answered = this.#shown;
    if (answer != null && !isById(answer)) {
      if (!loop._hasPersistedParent) return;
      onceAccepted(loop, () => save(PLAIN_ANSWER, [[RESUME, [[...this.#shown], answer]]]));
    } else if (kept) {
      this.#answered = new Set(kept[0]);
      // LangGraph's copy of the answer is a separate save, and may be older. So ours replaces it.
      loop.checkpointPendingWrites = [
        ...writes.filter(([key, channel]) => key !== NULL_TASK_ID || channel !== RESUME),
        [NULL_TASK_ID, RESUME, kept[1]],
      ];
    }
  }

  #withholdFrom({ config: { configurable = {} } }: Task): void {
    const { __pregel_scratchpad: scratchpad, checkpoint_ns: ns } = configurable;
    const { resume: answers, nullResume } = scratchpad;
    if (nullResume === undefined) return;
    const get = (): unknown => {
      // Otherwise a subgraph is reading it, to pass it on to tasks of its own.
      const isAsking = scratchpad.interruptCounter >= answers.length;
      const isStray = isAsking && !this.#answered.has(questionId(ns, answers.length));
      return isStray ? undefined : nullResume;
    };
    Object.defineProperty(scratchpad, "nullResume", { get });
  }
}

/** LangGraph takes the id of a task's first question for that of any later one. */
function dropAnswerToEarlierId({ config: { configurable = {} } }: Task): void {
  const { __pregel_resume_map: byId, checkpoint_ns: ns } = configurable;
  const answers: unknown[] = configurable.__pregel_scratchpad.resume;
  if (!byId || answers.length < 2 || !(questionId(ns, 0) in byId)) return;
  if (!(questionId(ns, answers.length - 1) in byId)) answers.pop();
}

/** The ids that the loop's input names, or else those of the questions that the thread shows. */
export function addressedIds(loop: Loop): string[] {
  const answer = answerOf(loop);
  return answer != null && isById(answer) ? Object.keys(answer) : [...loop._pendingInterruptIds()];
}

/** LangGraph may refuse an answer, which a later run must then not find. It saves one that it takes. */
function onceAccepted(loop: Loop, save: () => void): void {
  const put = loop.putWrites.bind(loop);
  let isSaved = false;
  loop.putWrites = (...args) => {
    if (!isSaved) save();
    isSaved = true;
    put(...args);
  };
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
