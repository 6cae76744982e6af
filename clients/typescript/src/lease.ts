/** Holds one lease: takes it, renews it for as long as it is held, and releases it. */

import type { Database } from "./database.js";
import { hasCode, SqlError } from "./errors.js";

export const DEFAULT_LEASE_MS = 30_000;
const RENEWALS_PER_LEASE = 3;

/** `lapsed` means that it was never released, and is out of time. */
export type LeaseState = "free" | "held" | "lapsed";

export interface LeaseOptions {
  /** How long others must wait after the holder's last renewal: 30,000. */
  ttlMs?: number;
}

export class Lease {
  readonly #database: Database;
  readonly #name: string;
  readonly #ttlMs: number;
  readonly #lost = new AbortController();
  /** Set while a request is taking the lease, for which all others wait. */
  #taking: Promise<unknown> | undefined;
  #fence: string | undefined;
  /** No other worker can have had the lease before this time. */
  #sureUntilMs = 0;
  #confirming: Promise<void> | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  /** Once a release has been sent, a renewal may be refused though nothing is lost. */
  #isEnding = false;
  #isReleased = false;

  constructor(database: Database, name: string, ttlMs: number) {
    this.#database = database;
    this.#name = name;
    this.#ttlMs = ttlMs;
  }

  /** It is aborted, with a `Conflict`, once a renewal finds that the fence has ended. */
  get signal(): AbortSignal {
    return this.#lost.signal;
  }

  /** Takes the lease with a request of its own, unless it has been taken. Gives a fenced handle. */
  async fenced(): Promise<Database> {
    while (this.#taking) await this.#taking;
    if (!this.#fence) {
      await this.#take(async (onFence) =>
        onFence(await this.#database.takeLease(this.#name, { ttlMs: this.#ttlMs })),
      );
    }
    return this.#database.fenced(String(this.#fence));
  }

  /** Sends one pipeline under the fence. The first also takes the lease, and the last releases it. */
  async send<T>(pipeline: (database: Database) => Promise<T>, isLast: boolean): Promise<T> {
    const header = `${this.#name}; ttl=${isLast ? 0 : this.#ttlMs}ms`;
    this.#isEnding ||= isLast;
    while (this.#taking) await this.#taking;
    const fenced = this.#fence && this.#database.fenced(this.#fence);
    const result = await (fenced
      ? pipeline(isLast ? fenced.leasing(header) : fenced)
      : this.#take((onFence) => pipeline(this.#database.leasing(header, onFence))));
    if (isLast) this.#stop();
    return result;
  }

  /** Renews at once if the lease may have lapsed, as after a pause. Throws if that fails. */
  async confirm(): Promise<void> {
    while (this.#fence && !this.#isReleased && Date.now() > this.#sureUntilMs) {
      const wasUnderWay = this.#confirming !== undefined;
      this.#confirming ??= this.#renew().finally(() => {
        this.#confirming = undefined;
      });
      await this.#confirming;
      if (!wasUnderWay) return;
    }
  }

  /** A release that fails only makes others wait until the lease lapses. */
  async release(deadlineMs?: number): Promise<void> {
    await this.#taking?.catch(() => {});
    if (this.#isReleased) return;
    this.#stop();
    if (!this.#fence || this.signal.aborted) return;
    await this.#database.releaseLease(this.#name, this.#fence, { deadlineMs }).catch(() => {});
  }

  /** Lets it lapse, as if its holder had died. */
  async abandon(): Promise<void> {
    await this.#taking?.catch(() => {});
    this.#stop();
  }

  #take<T>(request: (onFence: (fence: string) => void) => Promise<T>): Promise<T> {
    const sentMs = Date.now();
    const taking = request((fence) => {
      this.#fence = fence;
      this.#sureUntilMs = sentMs + this.#ttlMs;
      this.#renewLater();
    });
    const end = (): void => {
      this.#taking = undefined;
    };
    // A pipeline whose SQL has failed may be granted nothing, and the next can try again.
    this.#taking = taking.then(end, (error) =>
      error instanceof SqlError ? end() : Promise.reject(error),
    );
    this.#taking.catch(() => {});
    return taking;
  }

  async #renew(): Promise<void> {
    const sentMs = Date.now();
    try {
      await this.#database.renewLease(this.#name, String(this.#fence), { ttlMs: this.#ttlMs });
      this.#sureUntilMs = Math.max(this.#sureUntilMs, sentMs + this.#ttlMs);
    } catch (error) {
      if (hasCode(error, "FENCED") && !this.#isEnding) this.#lost.abort(error);
      throw error;
    }
  }

  /** No renewal waits for the one before it, whose reply may take longer than the lease has. */
  #renewLater(): void {
    clearTimeout(this.#timer);
    if (this.#isReleased || this.signal.aborted) return;
    this.#timer = setTimeout(() => {
      this.#renew().catch(() => {});
      this.#renewLater();
    }, this.#ttlMs / RENEWALS_PER_LEASE);
    // The work keeps the process alive, and a browser's timer has no such method.
    this.#timer.unref?.();
  }

  #stop(): void {
    this.#isEnding = this.#isReleased = true;
    clearTimeout(this.#timer);
  }
}
