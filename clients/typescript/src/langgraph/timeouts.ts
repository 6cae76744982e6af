/**
 * Keeps the time that a node's tasks and subgraphs wait for the saver out of that node's `timeout`,
 * and out of the step's.
 *
 * Otherwise a stall of the fleet would time out a sound node, and its retry policy would repeat all
 * that it had done. The saver's own deadline bounds each such wait.
 */

import type { RunnableConfig } from "@langchain/core/runnables";
import type { Loop, StepOptions, Task } from "./private-types.js";

/** A busy step always has some task that waits for a save, and yet must time out. */
export const STEP_WAITS_MS = 10_000;
const SHORTEST_SLEEP_MS = 10;
const BEATS_PER_IDLE_TIMEOUT = 4;

/** An attempt's or a step's own time. */
export class Clock {
  /** For an idle timeout, a wait counts as progress. */
  heart: { beat: () => void; everyMs: number } | undefined;
  readonly #excusedMs: number;
  readonly #madeAt = Date.now();
  /** When each of the waits under way began, the oldest first. */
  readonly #waits = new Set<{ at: number }>();
  #longestMs = 0;
  #startedAt = Date.now();
  #earlierMs = 0;

  /** @param excusedMs How much it leaves out of all its waits but the longest. */
  constructor(excusedMs = Infinity) {
    this.#excusedMs = excusedMs;
  }

  get elapsedMs(): number {
    const [now, [oldest]] = [Date.now(), this.#waits];
    const longestMs = Math.max(this.#longestMs, now - (oldest?.at ?? now));
    const ownMs = this.#earlierMs + (oldest ? 0 : now - this.#startedAt);
    return Math.max(ownMs, now - this.#madeAt - longestMs - this.#excusedMs);
  }

  /** Calls `expire` once `limitMs` have passed on this clock. */
  alarm(limitMs: number, expire: () => void): Record<"stop" | "unref", () => void> {
    let timer: NodeJS.Timeout | undefined;
    const check = (): void => {
      const leftMs = limitMs - this.elapsedMs;
      if (leftMs > 0) timer = setTimeout(check, Math.max(leftMs, SHORTEST_SLEEP_MS));
      else expire();
    };
    check();
    return { stop: () => clearTimeout(timer), unref: () => timer?.unref() };
  }

  stopDuring(wait: Promise<unknown>): void {
    this.#earlierMs = this.elapsedMs;
    const began = { at: Date.now() };
    this.#waits.add(began);
    this.heart?.beat();
    const beats = this.heart && setInterval(this.heart.beat, this.heart.everyMs);
    const goOn = (): void => {
      clearInterval(beats);
      this.heart?.beat();
      this.#waits.delete(began);
      this.#longestMs = Math.max(this.#longestMs, Date.now() - began.at);
      this.#startedAt = Date.now();
    };
    wait.then(goOn, goOn);
  }
}

type Timed = (
  clock: Clock,
  config: RunnableConfig,
  work: () => Promise<unknown>,
) => Promise<unknown>;

/**
 * Takes a task's run timeout over from LangGraph, whose timer cannot be stopped.
 *
 * LangGraph looks at the policy again when an attempt ends. So an attempt that is out of time puts
 * the limit back and ends, and LangGraph then gives it up just as if its own timer had fired.
 */
export function takeOverTimeout(task: Task): Timed {
  const { runTimeout, ...rest } = task.timeout ?? {};
  task.timeout &&= { ...rest };
  return async (clock, config, work) => {
    if (rest.idleTimeout !== undefined) {
      const everyMs = rest.idleTimeout / BEATS_PER_IDLE_TIMEOUT;
      clock.heart = { beat: Object(config).heartbeat, everyMs };
    }
    const policy = task.timeout;
    if (!policy || runTimeout === undefined) return work();
    // The next attempt gets a policy of its own.
    task.timeout = { ...rest };
    let expire = (_: Error): void => {};
    const expiry = new Promise((_, reject) => {
      expire = reject;
    });
    const message = `the node exceeded its run timeout of ${runTimeout}ms`;
    const alarm = clock.alarm(runTimeout, () => expire(new Error(message)));
    // An attempt that has idled out may never end, and must not keep the process alive.
    config.signal?.addEventListener("abort", () => clock.heart && alarm.unref());
    try {
      return await Promise.race([work(), expiry]);
    } finally {
      alarm.stop();
      if (clock.elapsedMs >= runTimeout) policy.runTimeout = runTimeout;
    }
  };
}

/** Takes a step's timeout over. LangGraph heeds the signal in the config if it is given no limit. */
export async function withStepTimeout(
  loop: Loop,
  clock: Clock,
  { timeout, ...options }: StepOptions,
  tick: (options: StepOptions) => Promise<void>,
): Promise<void> {
  if (!timeout) return tick(options);
  const [expiry, configurable] = [new AbortController(), Object(loop.config.configurable)];
  const reason = new DOMException("The operation was aborted due to timeout", "TimeoutError");
  const alarm = clock.alarm(timeout, () => expiry.abort(reason));
  const signals = { ...configurable.__pregel_abort_signals, timeoutAbortSignal: expiry.signal };
  configurable.__pregel_abort_signals = signals;
  await tick(options).finally(alarm.stop);
}
