/**
 * Keeps a burst of calls in the client, so that it neither opens a connection for each, nor keeps
 * the event loop from the calls that pass the queue, such as the steps of an open transaction.
 */

// Each call that is under way has a connection, and many systems give a process 1,024 files.
const PLACES = 512;
// A call that is stuck, as behind a transaction, must not keep those to other databases waiting.
const LONGEST_STAY_MS = 2000;
// Beginning a call costs `fetch` about a millisecond.
const CALLS_PER_TURN = 16;
// A browser queues its requests itself, and slows the timers of a tab that is hidden.
const inNextTurn: (work: () => void) => unknown = globalThis.setImmediate ?? queueMicrotask;

/** First come, first served. */
export class Queue {
  #free = PLACES;
  #begunInTurn = 0;
  readonly #waiting = new Map<number, () => void>();
  #arrivals = 0;
  #admissions = 0;

  async admit<T>(call: () => Promise<T>): Promise<T> {
    await new Promise<void>((resolve) => {
      this.#waiting.set(this.#arrivals++, resolve);
      this.#letIn();
    });
    let hasLeft = false;
    const leave = (): void => {
      if (!hasLeft) this.#free++;
      hasLeft = true;
      clearTimeout(timer);
      this.#letIn();
    };
    const timer = setTimeout(leave, LONGEST_STAY_MS);
    return call().finally(leave);
  }

  #letIn(): void {
    while (this.#waiting.size > 0 && this.#free > 0 && this.#begunInTurn < CALLS_PER_TURN) {
      this.#waiting.get(this.#admissions)?.();
      this.#waiting.delete(this.#admissions++);
      this.#free--;
      if (this.#begunInTurn++ > 0) continue;
      inNextTurn(() => {
        this.#begunInTurn = 0;
        this.#letIn();
      });
    }
  }
}
