/**
 * One run's, or one update's, saves to a thread.
 *
 * Two rules hold. A save applies only if nobody else has saved to the thread, or deleted it, since
 * this writer read it. And once a save has failed, every later one fails with the same error, so
 * that no handler in the graph can carry on without it.
 */

import { setImmediate } from "node:timers/promises";
import type { Database } from "../database.js";
import { Conflict, SqlError } from "../errors.js";
import type { Statement } from "../hrana.js";
import { randomId } from "../names.js";
import type { Tip } from "./pieces.js";
import { lacksTable } from "./reading.js";
import * as sql from "./sql.js";

/** Gives a save's statements, and puts the values that they store in `tips`. */
export type Prepare = (tips: Map<string, Tip>) => Promise<Statement[]>;

export class Writer {
  /** The latest stored value of each channel, by namespace and channel. */
  readonly tips = new Map<string, Tip>();
  readonly id = randomId();
  readonly #threadId: string;
  readonly #database: () => Promise<Database>;
  readonly #saves = new Set<Promise<void>>();
  /** Null for a thread that was empty, and undefined until it has been read. */
  #stampRead: string | null | undefined;
  #hasBegunSaving = false;
  #failure: { error: unknown } | undefined;

  constructor(threadId: string, database: () => Promise<Database>) {
    this.#threadId = threadId;
    this.#database = database;
  }

  /** Only the first read counts. A subgraph's later one must not excuse what happened meanwhile. */
  noteRead(stamp: string | null): void {
    if (this.#stampRead === undefined) this.#stampRead = stamp;
  }

  save(prepare: Prepare): Promise<void> {
    this.#hasBegunSaving = true;
    const saving = this.#apply(prepare).finally(() => this.#saves.delete(saving));
    this.#saves.add(saving);
    return saving;
  }

  /** Returns once every save so far is durable, or throws the first failure. */
  async untilDurable(): Promise<void> {
    do {
      await Promise.allSettled(this.#saves);
      // LangGraph hands over a checkpoint from a chain of promises, which must get to run first.
      await setImmediate();
      // Two workers that resume one checkpoint have nothing to save yet. Only one may go on.
      if (!this.#hasBegunSaving) await this.save(async () => []);
    } while (this.#saves.size > 0);
    if (this.#failure) throw this.#failure.error;
  }

  async #apply(prepare: Prepare): Promise<void> {
    if (this.#failure) throw this.#failure.error;
    try {
      const tips = new Map<string, Tip>();
      const [statements, database] = await Promise.all([prepare(tips), this.#database()]);
      const read = this.#stampRead;
      const stamp = [this.#threadId, this.id, read ?? null, read !== undefined];
      await database.batch([...(read ? [] : sql.SCHEMA), [sql.STAMP, stamp], ...statements]);
      // From now on an empty thread means that someone has deleted it.
      this.#stampRead = this.id;
      for (const [key, tip] of tips) this.tips.set(key, tip);
    } catch (error) {
      const message = "someone else has saved to this thread, or deleted it, since it was read";
      this.#failure ??= {
        error: isRefused(error) ? new Conflict("THREAD_CHANGED", message) : error,
      };
      throw this.#failure.error;
    }
  }
}

function isRefused(error: unknown): boolean {
  return (
    lacksTable(error) || (error instanceof SqlError && error.message.includes(sql.STAMP_REFUSED))
  );
}
