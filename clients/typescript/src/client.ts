import { Database } from "./database.js";
import { type ClientOptions, Fleet, HOLD_PATIENCE_MS } from "./fleet.js";

interface Page {
  databases: string[];
  next: string | null;
}

/** A fleet. Make one client, and share it. It holds nothing that must be closed. */
export class Client {
  readonly #fleet: Fleet;

  /** @param urls One node or load balancer, or several nodes to fall back on. */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    this.#fleet = new Fleet(urls, options);
  }

  // `strict` gains reads that trust no clock. Off because each then waits for a write to the
  // bucket. Turn it on if the nodes' clocks may stop, or differ in rate by a tenth.
  // journal/model.md checks both kinds of read.
  /** Costs nothing. With `strict`, reads trust no clock, and wait for the bucket instead. */
  database(name: string, { strict = false }: { strict?: boolean } = {}): Database {
    return new Database(this.#fleet, name, strict);
  }

  /** The names that begin with `prefix`, in no useful order. It needs an admin's token. */
  async *listDatabases(prefix = ""): AsyncGenerator<string> {
    const query = new URLSearchParams(prefix ? { prefix } : {});
    for (;;) {
      const call = { method: "GET", path: `/db?${query}`, patienceMs: HOLD_PATIENCE_MS } as const;
      const page = await this.#fleet.json<Page>(call, "databases");
      yield* page.databases;
      if (page.next === null) return;
      query.set("after", page.next);
    }
  }
}
