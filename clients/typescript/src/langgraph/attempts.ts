/**
 * One attempt of a node or a task, which knows the attempt that it runs inside.
 *
 * LangGraph gives an attempt up by aborting its signal. That stops no code, and reaches neither the
 * tasks that the attempt has called nor a subgraph that was not passed its config.
 */

import type { RunnableConfig } from "@langchain/core/runnables";
import type { Callee, Slot } from "./calls.js";
import type { Given } from "./given.js";
import type { Loop, Proc, Runner, StepSignals, Task } from "./private-types.js";
import type { Questions } from "./questions.js";
import type { Run } from "./runs.js";
import { Clock } from "./timeouts.js";
import type { ToolCaller } from "./tools.js";

// In a config: the attempt that it was made for.
export const ATTEMPT = Symbol("roost.attempt");

export function attemptOf(config: RunnableConfig | undefined): Attempt | undefined {
  return Object(config?.configurable)[ATTEMPT];
}

export class Attempt {
  readonly clock = new Clock();
  /** Gives the slot of a graph that its code calls, and then those of the tasks around that. */
  callsGraph: (
    config: RunnableConfig | undefined,
    names: string[],
    input: unknown,
    callee: Callee,
  ) => Slot[] = () => [];
  /** Is told that something was stored for one of its calls before this run. */
  noteSavedBefore: (slot: Slot | undefined) => void = () => {};
  /** Undefined in a subgraph that is never saved. */
  run: Run | undefined;
  /** Its task's input. Undefined in a subgraph that is never saved. */
  given: Given | undefined;
  /** Runs one call of a `ToolNode`. */
  callsTool: ToolCaller | undefined;
  /** The ends of the subgraphs that its code has called. None of these promises rejects. */
  readonly subgraphs: Promise<void>[] = [];
  /** If it has begun ahead of its graph's saves: their end, which rejects if one has failed. */
  ahead: Promise<void> | undefined;
  /** Why one of its calls was refused. It then fails, even if its code catches that. */
  refusal: unknown;
  #hasEnded = false;
  /** How many attempts inside it are running their code, which an abort does not stop. */
  #inside = 0;
  #endedInTime = false;
  readonly #outer: Attempt | undefined;
  readonly #signal: AbortSignal | undefined;
  readonly #step: StepSignals;
  readonly #stepClock: Clock | undefined;

  constructor(
    outer: Attempt | undefined,
    signal: AbortSignal | undefined,
    step: StepSignals,
    stepClock?: Clock,
  ) {
    this.#stepClock = stepClock;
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
    // Another task's error aborts the step too, but this one is left to finish.
    const own = this.#signal?.reason;
    const timeout = own === composedAbortSignal?.reason ? undefined : own;
    const abort = externalAbortSignal?.reason ?? timeoutAbortSignal?.reason;
    return (
      this.refusal ?? timeout ?? (this.#endedInTime ? undefined : abort) ?? this.#outer?.givenUpFor
    );
  }

  /** A sequence rejects as soon as it is aborted, so this watches the node's code inside it. */
  watching(proc: Proc): Proc {
    const code = proc.first ?? proc;
    // `branches.ts` looks for this name in a stack trace.
    const roostAttempt: Proc["invoke"] = async (input, config) => {
      this.#countInOuter(1);
      try {
        return await code.invoke(input, config).finally(() => {
          if (this.refusal) throw this.refusal;
        });
      } catch (error) {
        // `Promise.all` throws while other calls go on, and a resume would run their nodes again.
        for (const end of this.subgraphs) if (this.givenUpFor === undefined) await end;
        throw error;
      } finally {
        this.#hasEnded = true;
        this.#countInOuter(-1);
        this.#endedInTime = this.givenUpFor === undefined;
      }
    };
    const first = Object.assign(Object.create(code), {
      invoke: Object.defineProperty(roostAttempt, "name", { value: "roostAttempt" }),
    });
    return proc.first ? Object.assign(Object.create(proc), { first }) : first;
  }

  refusable<T>(call: () => T): T {
    try {
      return call();
    } catch (error) {
      this.refusal ??= error;
      throw error;
    }
  }

  stopIfGivenUp(): void {
    if (this.givenUpFor !== undefined) throw this.givenUpFor;
  }

  /**
   * A graph that is never saved, or is another thread's, is still the work of the node that calls it.
   * So it starts nothing unless this worker is still the runner of every run around it.
   */
  async stopUnlessRunner(): Promise<void> {
    if (this.run && !this.run.isOver) {
      await this.untimed(this.run.confirmLeases());
      this.run.stopIfFailed();
    }
    await this.#outer?.stopUnlessRunner();
  }

  /** Keeps a wait for the saver out of the timeouts of this attempt, its step, and those around them. */
  untimed<T>(wait: Promise<T>): Promise<T> {
    this.clock.stopDuring(wait);
    this.#stepClock?.stopDuring(wait);
    return this.#outer?.untimed(wait) ?? wait;
  }
}

/**
 * Runs an attempt with a signal that another task's error does not fire.
 *
 * An abort stops no tool. It would only drop the tool's result and release the lease, so that a
 * resume ran the tool again, perhaps while it was still running.
 */
export async function unhurried(
  proc: Proc,
  input: unknown,
  config: RunnableConfig,
  { externalAbortSignal, timeoutAbortSignal, composedAbortSignal }: StepSignals,
): Promise<unknown> {
  const [own, { signal }] = [new AbortController(), config];
  if (!signal) return proc.invoke(input, config);
  const sources = [externalAbortSignal, timeoutAbortSignal, signal];
  const check = (): void => {
    const timeout = signal.reason === composedAbortSignal?.reason ? undefined : signal.reason;
    const reason = timeout ?? externalAbortSignal?.reason ?? timeoutAbortSignal?.reason;
    if (reason !== undefined) own.abort(reason);
  };
  check();
  for (const it of sources) it?.addEventListener("abort", check);
  return proc.invoke(input, { ...config, signal: own.signal }).finally(() => {
    for (const it of sources) it?.removeEventListener("abort", check);
  });
}

/** A subgraph that is never saved has no guard, but its nodes and tasks are its caller's work. */
export function countAsWorkOf(
  caller: Attempt,
  loop: Loop,
  runner: Runner,
  questions: Questions,
): void {
  const watch = (task: Task): void => {
    const [{ proc }, asking] = [task, questions.prepare(task, undefined, () => caller.given)];
    const invoke: Proc["invoke"] = async (input, config) => {
      await caller.stopUnlessRunner();
      caller.stopIfGivenUp();
      const watched = new Attempt(caller, undefined, {}).watching(proc);
      const signals = loop.config.configurable?.__pregel_abort_signals;
      return asking(() => unhurried(watched, input, config, signals));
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
