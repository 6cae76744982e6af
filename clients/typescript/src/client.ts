import { Database, type Reads } from "./database.js";
import { hasCode, NotExecuted, type OutcomeUnknown } from "./errors.js";
import type { Change, Due, DueOptions, FeedOptions } from "./feeds.js";
import * as feeds from "./feeds.js";
import { type ClientOptions, Fleet } from "./fleet.js";
import { type PipelineReply, throwFirstError } from "./hrana.js";
import { jsonOf } from "./http.js";
import { type Details, details, pages } from "./listing.js";
import { checkedName } from "./names.js";

/** A fleet. Make one client, and share it. It holds nothing that must be closed. */
export class Client {
  readonly #fleet: Fleet;

  /** @param urls One node or load balancer, or several nodes to fall back on. */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    this.#fleet = new Fleet(urls, options);
  }

  // `strict` gains reads that trust no clock even through a node with `--quick-reads`. Off because
  // other nodes trust none anyway, and it makes each step of a transaction wait for the bucket. See
  // journal/witnessed-reads.md. `reads` gains reads that wait for no bucket, or one wait for a
  // transaction. Off because it promises less. See journal/provisional-steps.md.
  /**
   * Costs nothing. With `strict`, reads trust no clock, even with `--quick-reads`.
   * `reads: "quick"` trusts the owner's clock. With `"provisional"`, what a transaction's statements
   * return also holds only if it ends without `TransactionLost`.
   */
  database(
    name: string,
    { strict = false, reads }: { strict?: boolean; reads?: Reads | undefined } = {},
  ): Database {
    const allowed = strict ? ["strict"] : ["quick", "provisional", "strict"];
    if (reads !== undefined && !allowed.includes(reads)) {
      throw new TypeError(
        'reads is "quick", "provisional" or "strict", and must agree with strict',
      );
    }
    return new Database(this.#fleet, name, strict ? "strict" : reads);
  }

  /**
   * The names that begin with `prefix`. It needs an admin's token.
   * They come in order of name, unless the fleet was created before format 4.
   */
  async *listDatabases(prefix = ""): AsyncGenerator<string> {
    for await (const page of pages(this.#fleet, { prefix })) yield* page.databases;
  }

  /** The same with sizes and times. With `idleMs`, only those that have slept for that long. */
  async *listDetails(prefix = "", { idleMs }: { idleMs?: number } = {}): AsyncGenerator<Details> {
    const query: Record<string, string> = { prefix, long: "true" };
    if (idleMs !== undefined) query.idle = `${Math.ceil(idleMs)}ms`;
    for await (const page of pages(this.#fleet, query)) yield* details(page);
  }

  /** Waits for timers and lapsed leases, for ever. */
  due(prefix = "", options: DueOptions = {}): AsyncGenerator<Due> {
    return feeds.due(this.#fleet, prefix, options);
  }

  /** Waits for commits, for ever. With no cursor it starts now. */
  changes(prefix = "", cursor?: string | null, options: FeedOptions = {}): AsyncGenerator<Change> {
    const start = Promise.resolve(cursor ?? feeds.cursorOfNow(this.#fleet, prefix, options.signal));
    // The iterator's first step throws this.
    start.catch(() => {});
    return feeds.changes(this.#fleet, prefix, start, options);
  }

  /** A cursor for now. Take one before you first read the databases. */
  changesCursor(prefix = ""): Promise<string> {
    return feeds.cursorOfNow(this.#fleet, prefix);
  }

  /**
   * Ends the doubt about a call, within eight minutes of its start. It is true if the call was
   * applied, and false if it was not and never will be. If its SQL failed this throws that error, and
   * if the doubt remains another `OutcomeUnknown`.
   */
  async settle(doubt: OutcomeUnknown): Promise<boolean> {
    const settles = doubt.request;
    if (settles === undefined) throw doubt;
    const path = `/db/${settles.database}/settle`;
    let reply: object;
    try {
      reply = await this.#fleet.call({ method: "POST", path, settles }, (reply) => {
        const body = jsonOf(reply);
        return body && ("results" in body || "ok" in body) ? body : undefined;
      });
    } catch (error) {
      if (hasCode(error, "UPGRADE_NEEDED")) throw doubt;
      // The call is in doubt from its start, so this is a refusal that the owner has recorded.
      if (error instanceof NotExecuted || hasCode(error, "DATABASE_CHANGED")) return false;
      throw error;
    }
    if ("results" in reply) throwFirstError(reply as PipelineReply);
    return true;
  }

  /** Deletes one that was listed as idle. If it has been written since, returns false. */
  async deleteIfIdle({ name, txid }: Details): Promise<boolean> {
    if (!Number.isInteger(txid)) {
      throw new TypeError("it must come from listDetails(prefix, { idleMs })");
    }
    const path = `/db/${checkedName(name)}/txid/${txid}`;
    try {
      await this.#fleet.json<{ name: string }>({ method: "DELETE", path }, "name");
    } catch (error) {
      if (hasCode(error, "DATABASE_CHANGED")) return false;
      if (!hasCode(error, "NO_SUCH_DATABASE")) throw error;
    }
    return true;
  }
}
