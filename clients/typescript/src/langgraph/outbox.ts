/**
 * Gathers a graph's saves into commits, which are sent one at a time and in order. No I/O.
 *
 * A node's result and the checkpoint after it are two saves, and a run's input is three. Each joins
 * the commit that is open, and returns once that is durable. The commit is sent when its graph waits
 * for it, or else after a moment.
 *
 * Since no save overtakes another, a graph's first commit can take the lease and its last release it.
 */

import type { Statement } from "../hrana.js";

/** Long enough for a graph to get from one node to the next, and short beside a commit. */
export const linger = { ms: 25 };

type Send = (saves: Statement[][], isLast: boolean) => Promise<void>;

export class Outbox {
  /** Resolves once the latest save has joined a commit, or has failed. */
  #joined: Promise<unknown> = Promise.resolve();
  /** That of the one save which has begun and not joined. */
  #ticket: { key: string; join: () => void } | undefined;
  #open: { saves: Statement[][]; hurry: (isLast: boolean) => void } | undefined;
  #ended: Promise<void> = Promise.resolve();

  /** @param key The id of its checkpoint or task. A subclass or a node may make other saves. */
  inOrder(key: string, save: () => Promise<unknown>): Promise<unknown> {
    const earlier = this.#joined;
    let join = (): void => {};
    this.#joined = new Promise<void>((resolve) => {
      join = resolve;
    });
    return earlier
      .then(() => {
        this.#ticket = { key, join };
        return save();
      })
      .finally(() => setImmediate(join));
  }

  commit(key: string, statements: Statement[], send: Send): Promise<void> {
    if (this.#ticket?.key !== key) return send([statements], false);
    this.#ticket.join();
    this.#ticket = undefined;
    if (!this.#open) {
      const [saves, earlier] = [[] as Statement[][], this.#ended];
      let isLast = false;
      const due = new Promise<void>((resolve) => {
        const timer = setTimeout(resolve, linger.ms);
        const hurry = (endsRun: boolean): void => {
          isLast ||= endsRun;
          clearTimeout(timer);
          resolve();
        };
        this.#open = { saves, hurry };
      });
      this.#ended = Promise.all([due, earlier]).then(() => {
        this.#open = undefined;
        return send(saves, isLast);
      });
    }
    this.#open?.saves.push(statements);
    return this.#ended;
  }

  hurry(isLast = false): void {
    void this.#joined.then(() => this.#open?.hurry(isLast));
  }
}
