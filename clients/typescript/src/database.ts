/** What can be asked of one database. */

import { hasCode, Rejected } from "./errors.js";
import {
  type Call,
  FIRST_PATIENCE_MS,
  FIRST_PAUSE_MS,
  type Fleet,
  HOLD_PATIENCE_MS,
} from "./fleet.js";
import { fields, type History, moment, type Point, type WireHistory } from "./history.js";
import type { Args, PipelineReply, Result, Statement } from "./hrana.js";
import * as hrana from "./hrana.js";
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

// A node checks a file at this rate or better, unless its indexes are very slow.
const CHECKED_BYTES_PER_MS = 1600;
// A long wait is made in steps, which no proxy takes for a dead connection.
const WAIT_STEP_MS = 20_000;

/** One database, which its first use creates. Whatever a call returns is durable. */
export class Database {
  readonly name: string;
  readonly #fleet: Fleet;
  readonly #path: string;
  readonly #pipeline: Pipeline;

  constructor(fleet: Fleet, name: string, strict: boolean) {
    this.name = checkedName(name);
    this.#fleet = fleet;
    this.#path = `/db/${name}`;
    const path = `${this.#path}/v3/pipeline`;
    this.#pipeline = (requests, baton, options) => {
      const body = JSON.stringify({ baton, requests });
      return fleet.json<PipelineReply>(
        { method: "POST", path, body, database: name, strict, ...options },
        "results",
        (headers) => ({
          txid: headers.has("Roost-Txid") ? Number(headers.get("Roost-Txid")) : null,
        }),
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
      await stream.rollBack();
      throw error;
    }
    await stream.commit();
    return result;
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
    return (await this.#fleet.json<{ txid: number }>(call, "txid")).txid;
  }

  /** Copies it, or an earlier state of it, to a name that does not exist. */
  async fork(to: string, { asOf }: { asOf?: Point } = {}): Promise<void> {
    const body = JSON.stringify({ to: checkedName(to), ...fields(asOf) });
    await this.#change({ ...bulk("POST", `${this.#path}/fork`), body });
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
    return this.#fleet.json(call, "name");
  }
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
