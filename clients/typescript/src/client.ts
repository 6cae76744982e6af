import { Database } from "./database.js";
import { hasCode } from "./errors.js";
import { type ClientOptions, Fleet } from "./fleet.js";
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
  // journal/witnessed-reads.md.
  /** Costs nothing. With `strict`, reads trust no clock, even with `--quick-reads`. */
  database(name: string, { strict = false }: { strict?: boolean } = {}): Database {
    return new Database(this.#fleet, name, strict);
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
