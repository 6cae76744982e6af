/**
 * Keeps an answer that was given by interrupt id, so that no node acts on one that could be lost.
 *
 * LangGraph gives a plain `Command({ resume })` to a later run too, but an answer by id only if its
 * node has ended. If the worker died before that, a tool would have run on an approval for which
 * the thread asks again.
 *
 * So the answer is saved first, and then behaves as a plain one does: a later run goes on with it,
 * unless that run brings a new answer. It is stored beside the task's own answers and not among
 * them, where an answer that is sent again would be taken for that of the task's next question.
 */

import { isInvalidResume } from "@langchain/langgraph";
import type { CheckpointPendingWrite, PendingWrite } from "@langchain/langgraph-checkpoint";
import { RESUME, type Task } from "./private-types.js";

// With a task's id, this makes the id of the write. LangGraph ignores a write of an unknown task.
const PREFIX = "answer:";

type Kept = [question: number, answer: unknown] | [];
export type Save = (taskId: string, writes: PendingWrite[]) => Promise<void>;

/** Those of one graph in one run. */
export class Answers {
  readonly #stored: Map<string, Kept>;
  readonly #hasPlainAnswer: boolean;
  readonly #save: Save;
  /** For each task that has been given a kept answer, the number of that question. */
  readonly #given = new Map<string, number>();

  constructor(loaded: CheckpointPendingWrite[], hasPlainAnswer: boolean, save: Save) {
    const kept = loaded.filter(([key]) => key.startsWith(PREFIX));
    this.#stored = new Map(kept.map(([key, , answer]) => [key, answer as Kept]));
    this.#hasPlainAnswer = hasPlainAnswer;
    this.#save = save;
  }

  /** Saves the task's new answer, or gives it the one that an earlier run saved. */
  before({ id, writes, config: { configurable = {} } }: Task): void {
    if (writes.length > 0) return;
    const answers: unknown[] = configurable.__pregel_scratchpad.resume;
    const stored = this.#stored.get(PREFIX + id);
    if (stored?.[0] === answers.length) {
      if (this.#hasPlainAnswer) {
        this.#keep(id, []);
        return;
      }
      answers.push(stored[1]);
    } else if (answers.length > 0 && configurable.__pregel_resume_map) {
      this.#keep(id, [answers.length - 1, answers.at(-1)]);
    } else {
      return;
    }
    this.#given.set(id, answers.length - 1);
  }

  /** Whether an earlier run saved an answer by id to this question of a task. */
  wasGivenEarlier(taskId: string, question: number): boolean {
    return this.#stored.get(PREFIX + taskId)?.[0] === question;
  }

  /** Drops an answer that was not valid. After any other error it may have been acted on. */
  afterError({ id, writes }: Task, error: unknown): void {
    const question = this.#given.get(id);
    if (question === undefined || !isInvalidResume(error)) return;
    const taken = writes.findLast(([channel]) => channel === RESUME)?.[1] as unknown[] | undefined;
    // Otherwise the task took its own answer, and it was a subgraph's that was not valid.
    if ((taken?.length ?? 0) <= question) this.#keep(id, []);
  }

  #keep(taskId: string, kept: Kept): void {
    this.#save(PREFIX + taskId, [[RESUME, kept]]);
  }
}
