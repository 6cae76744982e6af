/**
 * Keeps a run that was aborted from changing its thread behind the back of its caller.
 *
 * LangChain rejects the caller as soon as the signal fires, while the run may still be saving. So
 * the next read or deletion of that thread in this process waits for those saves, allows no
 * more, and releases the lease.
 */

import type { Run } from "./runs.js";

/** Those that have not ended yet, each with the signal's reason. */
const aborted = new Map<Run, unknown>();
/** A signal may outlive many runs, and its listeners would keep them all in memory. */
const unlisteners = new WeakMap<Run, () => void>();

export function watchAbort(run: Run, signal: AbortSignal | undefined): void {
  const note = (): unknown => run.isOver || aborted.set(run, signal?.reason);
  if (signal?.aborted) note();
  else signal?.addEventListener("abort", note, { once: true });
  unlisteners.set(run, () => signal?.removeEventListener("abort", note));
}

export function noteEnd(run: Run): void {
  run.isOver = true;
  aborted.delete(run);
  unlisteners.get(run)?.();
}

export async function endAbortedRuns(threadId: string, reader?: Run): Promise<void> {
  for (const [run, error] of aborted) {
    if (run === reader || run.threadId !== threadId) continue;
    await run.untilSaved();
    run.failure ??= { error };
    await run.end();
  }
}
