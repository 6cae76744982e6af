/**
 * Keeps the time that a node's tasks and subgraphs wait for the saver out of that node's `timeout`.
 *
 * Otherwise a stall of the fleet would time out a sound node, and its retry policy would repeat all
 * that it had done. The saver's own deadline bounds each such wait.
 */

import type { RunnableConfig } from "@langchain/core/runnables";
import type { Task } from "./private-types.js";

const SHORTEST_SLEEP_MS = 10;
const BEATS_PER_IDLE_TIMEOUT = 4;

/** An attempt's own time. */
export class Clock {
  /** For an idle timeout, a wait counts as progress. */
  heart: { beat: () => void; everyMs: number } | undefined;
  #waits = 0;
  #startedAt = Date.now();
  #earlierMs = 0;

  get elapsedMs(): number {
    return this.#earlierMs + (this.#waits > 0 ? 0 : Date.now() - this.#startedAt);
  }

  stopDuring(wait: Promise<unknown>): void {
    this.#earlierMs = this.elapsedMs;
    this.#waits++;
    this.heart?.beat();
    const beats = this.heart && setInterval(this.heart.beat, this.heart.everyMs);
    const goOn = (): void => {
      clearInterval(beats);
      this.heart?.beat();
      this.#waits--;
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
    let timer: NodeJS.Timeout | undefined;
    const expiry = new Promise((_, reject) => {
      const check = (): void => {
        const leftMs = runTimeout - clock.elapsedMs;
        if (leftMs > 0) timer = setTimeout(check, Math.max(leftMs, SHORTEST_SLEEP_MS));
        else reject(new Error(`the node exceeded its run timeout of ${runTimeout}ms`));
      };
      check();
    });
    // An attempt that has idled out may never end, and must not keep the process alive.
    const release = (): unknown => clock.heart && timer?.unref();
    config.signal?.addEventListener("abort", release);
    try {
      return await Promise.race([work(), expiry]);
    } finally {
      clearTimeout(timer);
      if (clock.elapsedMs >= runTimeout) policy.runTimeout = runTimeout;
    }
  };
}
