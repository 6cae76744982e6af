/** What can be asked of one database. */

import { hasCode, Rejected } from "./errors.js";
import { type FeedOptions, tail, WAIT_STEP_MS } from "./feeds.js";
import {
  type Call,
  FIRST_PATIENCE_MS,
  FIRST_PAUSE_MS,
  type Fleet,
  HOLD_PATIENCE_MS,
} from "./fleet.js";
import { fields, type History, moment, type Point, type WireHistory } from "./history.js";
import type { Args, Argument, PipelineReply, Result, Statement, Value } from "./hrana.js";
import * as hrana from "./hrana.js";
import { DEFAULT_LEASE_MS, Lease, type LeaseOptions, type LeaseState } from "./lease.js";
import { checkedName } from "./names.js";
import { type Pipeline, Stream, type Transaction } from "./transaction.js";

/** A database as the fleet sees it. */
export interface Description {
  /** A node's name, or null while the database sleeps. */
  owner: string | null;
  epoch: number;
  txid: number;
  sizeBytes: number;
}

/** The `Roost-Read` of a handle's SQL. */
export type Reads = "quick" | "provisional" | "strict";

// A node checks a file at this rate or better, unless its indexes are very slow.
const CHECKED_BYTES_PER_MS = 1600;

const FENCE = "Roost-Fence";

/** What a handle adds to each request that may change its database. */
interface Terms {
  headers?: Record<string, string>;
  onFence?: ((fence: string) => void) | undefined;
}

/** One database, which its first use creates. Whatever a call returns is durable. */
export class Database {
  readonly name: string;
  readonly #fleet: Fleet;
  readonly #path: string;
  readonly #pipeline: Pipeline;
  readonly #reads: Reads | undefined;
  readonly #terms: Terms;

  constructor(fleet: Fleet, name: string, reads: Reads | undefined, terms: Terms = {}) {
    this.name = checkedName(name);
    this.#reads = reads;
    this.#terms = terms;
    this.#fleet = fleet;
    this.#path = `/db/${name}`;
    const path = `${this.#path}/v3/pipeline`;
    this.#pipeline = (requests, baton, options) => {
      const [body, isUrgent] = [JSON.stringify({ baton, requests }), baton !== null];
      return fleet.json<PipelineReply>(
        {
          method: "POST",
          path,
          body,
          database: name,
          reads,
          headers: terms.headers,
          isUrgent,
          ...options,
        },
        "results",
        (headers) => {
          const fence = headers.get(FENCE);
          if (fence) terms.onFence?.(fence);
          return { txid: headers.has("Roost-Txid") ? Number(headers.get("Roost-Txid")) : null };
        },
      );
    };
  }

  /** Runs one statement as a transaction of its own. */
  async execute(sql: string, args: Args = []): Promise<Result> {
    const requests = [hrana.execute([sql, args]), hrana.CLOSE];
    return hrana.executeResult(await this.#pipeline(requests, null));
  }

  /** Runs all or none, in one request. It adds the BEGIN and the COMMIT. */
  async batch(statements: readonly Statement[]): Promise<Result[]> {
    // A failure skips the COMMIT, and then closing the stream rolls back.
    const steps = hrana.chain(["BEGIN", ...statements, "COMMIT"]);
    if (statements.some(hrana.endsTransaction)) {
      // Some of it would commit, and the failure of our own COMMIT would deny that.
      throw new Rejected("BAD_BATCH", "a batch is one transaction; leave out COMMIT and ROLLBACK");
    }
    return hrana.chainResults(await this.#pipeline([steps, hrana.CLOSE], null)).slice(1, -1);
  }

  // `readOnly` gains a transaction that cannot write, and takes no write lock. Off because most
  // transactions write. Turn it on for several reads of one state. See journal/security.md.
  /** Commits when `work` returns, or rolls back if it throws. A failover loses the transaction. */
  async transaction<T>(
    work: (transaction: Transaction) => Promise<T>,
    { readOnly = false }: { readOnly?: boolean } = {},
  ): Promise<T> {
    const stream = new Stream(this.#pipeline);
    let result: T;
    try {
      await stream.begin(readOnly);
      result = await work({
        execute: (sql, args = []) => stream.execute([sql, args]),
        get txid(): number | null {
          return stream.txid;
        },
      });
    } catch (error) {
      await stream.rollBack(error).finally(() => stream.letGo());
      throw error;
    }
    await stream.commit().finally(() => stream.letGo());
    return result;
  }

  /** Waits for rows, for ever. `sql` gives those whose first column is over `?`, in order. */
  tail(sql: string, after: Argument = 0, options: FeedOptions = {}): AsyncGenerator<Value[]> {
    return tail(this.#pipeline, sql, after, options);
  }

  /**
   * Runs `work` as the one holder of a lease, which is renewed meanwhile and released afterwards.
   * Its handle is fenced, and its signal is aborted if the lease is found to be lost.
   */
  async withLease<T>(
    name: string,
    work: (fenced: Database, signal: AbortSignal) => Promise<T>,
    { ttlMs = DEFAULT_LEASE_MS }: LeaseOptions = {},
  ): Promise<T> {
    this.#refuseSecondFence();
    const lease = new Lease(this, name, ttlMs);
    try {
      return await work(await lease.fenced(), lease.signal);
    } finally {
      await lease.release();
    }
  }

  /** Gives its fence, or throws a `Conflict` with the code `LEASE_HELD`. */
  async takeLease(name: string, { ttlMs = DEFAULT_LEASE_MS }: LeaseOptions = {}): Promise<string> {
    const body = JSON.stringify({ name, ttl: leaseTime(ttlMs) });
    const call: Call = { method: "POST", path: `${this.#path}/lease`, body };
    return (await this.#fleet.json<{ fence: string }>(call, "fence")).fence;
  }

  /** Throws a `Conflict` with the code `FENCED` if it was released, or another has taken it. */
  async renewLease(
    name: string,
    fence: string,
    { ttlMs = DEFAULT_LEASE_MS }: LeaseOptions = {},
  ): Promise<void> {
    await this.#holdLease({ name, fence, ttl: leaseTime(ttlMs) }, {});
  }

  async releaseLease(
    name: string,
    fence: string,
    options: Pick<Call, "deadlineMs"> = {},
  ): Promise<void> {
    await this.#holdLease({ name, fence, ttl: "0s" }, options);
  }

  #holdLease(fields: object, options: Pick<Call, "deadlineMs">): Promise<unknown> {
    const [path, body] = [`${this.#path}/lease`, JSON.stringify(fields)];
    return this.#fleet.json<{ fence: string }>(
      { ...options, method: "POST", path, body, isUrgent: true },
      "fence",
    );
  }

  async leaseState(name: string): Promise<LeaseState> {
    const call: Call = {
      method: "GET",
      path: `${this.#path}/lease?${new URLSearchParams({ name })}`,
    };
    return (await orNull(this.#fleet.json<{ state: LeaseState }>(call, "state")))?.state ?? "free";
  }

  /** A handle whose changes apply only if no later lease of that fence's name has been granted. */
  fenced(fence: string): Database {
    if (typeof fence !== "string" || !/^[!-~]+$/.test(fence)) {
      throw new TypeError("give the fence that takeLease returned");
    }
    this.#refuseSecondFence(fence);
    return new Database(this.#fleet, this.name, this.#reads, { headers: { [FENCE]: fence } });
  }

  #refuseSecondFence(fence?: string): void {
    if ((this.#terms.headers?.[FENCE] ?? fence) === fence) return;
    throw new TypeError(
      "a request bears only one fence, and this handle has one; guard the work with one lease, " +
        "or take the second through a handle that is not fenced",
    );
  }

  /** @internal A handle whose pipelines bear this `Roost-Lease`. */
  leasing(lease: string, onFence?: Terms["onFence"]): Database {
    const headers = { ...this.#terms.headers, "Roost-Lease": lease };
    return new Database(this.#fleet, this.name, this.#reads, { headers, onFence });
  }

  /** Its owner and size, or null if it does not exist. A sleeping database stays asleep. */
  describe(): Promise<Description | null> {
    return this.#description({ method: "GET", path: this.#path });
  }

  /** Describes it once a later transaction is durable, it is deleted, or the time is up. */
  async waitForChange(afterTxid: number, timeoutMs = 30_000): Promise<Description | null> {
    for (const endMs = performance.now() + timeoutMs; ;) {
      const waitMs = Math.ceil(Math.max(0, Math.min(WAIT_STEP_MS, endMs - performance.now())));
      const path = `${this.#path}?after_txid=${afterTxid}&wait=${waitMs}ms`;
      const patienceMs = waitMs + FIRST_PATIENCE_MS;
      const found = await this.#description({ ...bulk("GET", path), patienceMs });
      if (found === null || found.txid > afterTxid || performance.now() >= endMs) return found;
      // A node of an earlier release answers at once.
      await new Promise((resolve) => setTimeout(resolve, FIRST_PAUSE_MS));
    }
  }

  async #description(call: Call): Promise<Description | null> {
    type Wire = Omit<Description, "sizeBytes"> & { size_bytes: number };
    const found = await orNull(this.#fleet.json<Wire>(call, "epoch"));
    if (found === null) return null;
    return {
      owner: found.owner,
      epoch: found.epoch,
      txid: found.txid,
      sizeBytes: found.size_bytes,
    };
  }

  /** Deletes it, and says whether it was there. */
  async delete(): Promise<boolean> {
    return (await orNull(this.#change({ method: "DELETE", path: this.#path }))) !== null;
  }

  /** How far back it can be restored. Earlier states need a fleet of storage format 4. */
  async history(): Promise<History> {
    const call: Call = { method: "GET", path: `${this.#path}/history` };
    const { oldest, newest } = await this.#fleet.json<WireHistory>(call, "oldest");
    return { oldest: moment(oldest), newest: moment(newest) };
  }

  /** Puts back the state at a txid or a time, as one more transaction. Returns its txid. */
  async restore(to: Point): Promise<number> {
    const call = { ...bulk("POST", `${this.#path}/restore`), body: JSON.stringify(fields(to)) };
    return (
      await this.#fleet.json<{ txid: number }>({ ...call, headers: this.#terms.headers }, "txid")
    ).txid;
  }

  /** Copies it, or an earlier state of it, to a name that does not exist. */
  async fork(to: string, { asOf }: { asOf?: Point } = {}): Promise<void> {
    const body = JSON.stringify({ to: checkedName(to), ...fields(asOf) });
    await this.#change({ ...bulk("POST", `${this.#path}/fork`), body, changes: to });
  }

  /** The whole database, as an ordinary SQLite file in memory. */
  async exportFile({ asOf }: { asOf?: Point } = {}): Promise<Blob> {
    const [query = ""] = Object.entries(fields(asOf)).map(([name, value]) => `?${name}=${value}`);
    // An older node refuses this, where it would ignore the query and give the latest state.
    try {
      if (query) await this.history();
    } catch (error) {
      // The state that is wanted may not need what is damaged.
      if (!hasCode(error, "DAMAGED")) throw error;
    }
    return this.#fleet.call(bulk("GET", `${this.#path}/file${query}`), ({ headers, body }) => {
      const file = new Blob(body, { type: "application/vnd.sqlite3" });
      // Through a proxy that states no length, a file that breaks off seems to have ended.
      return headers.get("Roost-Size") === String(file.size) ? file : undefined;
    });
  }

  /** Replaces it with an ordinary SQLite file. One that is in WAL mode is refused. */
  async importFile(file: Blob | Uint8Array): Promise<void> {
    if (!(file instanceof Blob || file instanceof Uint8Array)) {
      throw new TypeError("give the file's contents, as from fs.openAsBlob(path)");
    }
    const body = file instanceof Blob ? file : new Blob([file as Uint8Array<ArrayBuffer>]);
    const patienceMs = HOLD_PATIENCE_MS + body.size / CHECKED_BYTES_PER_MS;
    await this.#change({ ...bulk("PUT", `${this.#path}/file`), body, patienceMs });
  }

  #change(call: Call): Promise<{ name: string }> {
    return this.#fleet.json({ ...call, headers: this.#terms.headers }, "name");
  }
}

function leaseTime(ttlMs: number): string {
  if (!(ttlMs > 0)) throw new RangeError("ttlMs must be over 0");
  return `${Math.ceil(ttlMs)}ms`;
}

function bulk(method: Call["method"], path: string): Call {
  return { method, path, patienceMs: HOLD_PATIENCE_MS, isBulk: true };
}

async function orNull<T>(call: Promise<T>): Promise<T | null> {
  try {
    return await call;
  } catch (error) {
    if (hasCode(error, "NO_SUCH_DATABASE")) return null;
    throw error;
  }
}
