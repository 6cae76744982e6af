/**
 * One attempt of a node or a task, which knows the attempt that it runs inside.
 *
 * LangGraph gives an attempt up by aborting its signal. That stops no code, and reaches neither the
 * tasks that the attempt has called nor a subgraph that was not passed its config.
 */

import type { RunnableConfig } from "@langchain/core/runnables";
import type { Loop, Proc, Runner, StepSignals, Task } from "./private-types.js";
import { Clock } from "./timeouts.js";

// In a config: the attempt that it was made for.
export const ATTEMPT = Symbol("roost.attempt");

export function attemptOf(config: RunnableConfig | undefined): Attempt | undefined {
  return Object(config?.configurable)[ATTEMPT];
}

export class Attempt {
  readonly clock = new Clock();
  /** Whether it has called a task or a graph. */
  hasCalled = false;
  #hasEnded = false;
  /** How many attempts inside it are running their code, which an abort does not stop. */
  #inside = 0;
  #endedInTime = false;
  readonly #outer: Attempt | undefined;
  readonly #signal: AbortSignal | undefined;
  readonly #step: StepSignals;

  constructor(outer: Attempt | undefined, signal: AbortSignal | undefined, step: StepSignals) {
    this.#outer = outer;
    this.#signal = signal;
    this.#step = step;
  }

  /** Once this is false, what calls in its context is a queue or a timer that it began. */
  get isAtWork(): boolean {
    return !this.#hasEnded || this.#inside > 0;
  }

  #countInOuter(change: number): void {
    for (let outer = this.#outer; outer; outer = outer.#outer) outer.#inside += change;
  }

  /** Why this attempt, or one around it, has been given up. Undefined if none has. */
  get givenUpFor(): unknown {
    const { externalAbortSignal, timeoutAbortSignal, composedAbortSignal } = this.#step;
    // Another task's error aborts the step too, but LangGraph then waits for this one to finish.
    const own = this.#signal?.reason;
    const timeout = own === composedAbortSignal?.reason ? undefined : own;
    const abort = externalAbortSignal?.reason ?? timeoutAbortSignal?.reason;
    return timeout ?? (this.#endedInTime ? undefined : abort) ?? this.#outer?.givenUpFor;
  }

  /** A sequence rejects as soon as it is aborted, so this watches the node's code inside it. */
  watching(proc: Proc): Proc {
    const code = proc.first ?? proc;
    const invoke: Proc["invoke"] = async (input, config) => {
      this.#countInOuter(1);
      try {
        return await code.invoke(input, config);
      } finally {
        this.#hasEnded = true;
        this.#countInOuter(-1);
        this.#endedInTime = this.givenUpFor === undefined;
      }
    };
    const first = Object.assign(Object.create(code), { invoke });
    return proc.first ? Object.assign(Object.create(proc), { first }) : first;
  }

  stopIfGivenUp(): void {
    if (this.givenUpFor !== undefined) throw this.givenUpFor;
  }

  /** Keeps a wait for the saver out of the timeouts of this attempt and those around it. */
  untimed<T>(wait: Promise<T>): Promise<T> {
    this.clock.stopDuring(wait);
    return this.#outer?.untimed(wait) ?? wait;
  }
}

/** A subgraph that is never saved has no guard, but its nodes and tasks are its caller's work. */
export function countAsWorkOf(caller: Attempt, loop: Loop, runner: Runner): void {
  const watch = (task: Task): void => {
    const { proc } = task;
    const invoke: Proc["invoke"] = async (input, config) => {
      caller.stopIfGivenUp();
      return new Attempt(caller, undefined, {}).watching(proc).invoke(input, config);
    };
    task.proc = Object.assign(Object.create(proc), { invoke });
  };
  const [tick, push] = [runner.tick.bind(runner), loop.acceptPush.bind(loop)];
  runner.tick = (options) => {
    Object.values(loop.tasks).forEach(watch);
    return tick(options);
  };
  loop.acceptPush = async (...args) => {
    const task = await push(...args);
    if (task) watch(task);
    return task;
  };
}

/** Ends a task whose caller has been given up. The runner ignores it, so that a retry can succeed. */
export class Abandoned extends Error {
  // LangGraph does not retry an error of this name.
  override readonly name = "AbortError";
}
