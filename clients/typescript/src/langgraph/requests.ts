/** Reads and writes of any size, each of one moment. */

import type { Database } from "../database.js";
import { hasCode, lacksTable, TransactionLost } from "../errors.js";
import type { Args, Result, Statement, Value } from "../hrana.js";
import type { Lease } from "../lease.js";
import type { Transaction } from "../transaction.js";

export type Query = readonly [sql: string, args: Args];
type Rows = Value[][];

// A small node refuses a reply of a few times this size, and that loses the transaction.
const PAGE_BYTES = 2 << 20;
const LONGEST_PAGE_ROWS = 4096;
// A request may have 32 MiB, in which bytes take a third more room.
const BATCH_BYTES = 16 << 20;
// A failover loses the transaction of a read or a write that takes several requests.
const TRANSACTION_TRIES = 5;

/** One request, if the rows fit in a reply. A thread that has never been saved to has no rows. */
export async function readRows(database: Database, queries: readonly Query[]): Promise<Rows[]> {
  const inPages = (error: unknown): Promise<Rows[]> => {
    if (!isTooLarge(error)) throw error;
    const pager = new Pager();
    return inTransaction(database, (it) => pager.read(it, queries), { readOnly: true });
  };
  try {
    return await database.batch(queries).then((all) => all.map(({ rows }) => rows), inPages);
  } catch (error) {
    // The first save makes the tables, so that reading needs no right to write.
    if (lacksTable(error) || hasCode(error, "NO_SUCH_DATABASE")) return queries.map(() => []);
    throw error;
  }
}

/** Applies all or none, and gives the last result. It takes one request if they fit in one. */
export async function write(
  database: Database,
  statements: readonly Statement[],
  under?: { lease: Lease; isLast: boolean },
): Promise<Result> {
  const queries = statements.map((it): Query => (typeof it === "string" ? [it, []] : it));
  const oneByOne = async (transaction: Transaction): Promise<Result[]> => {
    const results = [];
    for (const query of queries) results.push(await transaction.execute(...query));
    return results;
  };
  const batch = (it: Database): Promise<Result[]> => it.batch(queries);
  const results = fits(statements)
    ? await (under?.lease.send(batch, under.isLast) ?? batch(database))
    : await inTransaction((await under?.lease.fenced()) ?? database, oneByOne, {});
  return results.at(-1) as Result;
}

export function fits(statements: readonly Statement[]): boolean {
  const args = statements.flatMap((it) => (typeof it === "string" ? [] : Object.values(it[1])));
  return sizeOf(args) <= BATCH_BYTES;
}

async function inTransaction<T>(
  database: Database,
  work: (transaction: Transaction) => Promise<T>,
  options: { readOnly?: boolean },
): Promise<T> {
  for (let tries = 1; ; tries++) {
    try {
      return await database.transaction(work, options);
    } catch (error) {
      if (!(error instanceof TransactionLost) || tries === TRANSACTION_TRIES) throw error;
    }
  }
}

/** Rows may have any size, so each page is sized by the bytes of the one before. */
class Pager {
  /** Where large rows follow small ones, a page may lose its transaction. This then falls. */
  #longest = LONGEST_PAGE_ROWS;

  async read(transaction: Transaction, queries: readonly Query[]): Promise<Rows[]> {
    const found = [];
    for (const query of queries) found.push(await this.#pages(transaction, query));
    return found;
  }

  async #pages(transaction: Transaction, [sql, args]: Query): Promise<Rows> {
    const rows: Rows = [];
    for (let limit = 2; ;) {
      try {
        const page = await transaction.execute(`${sql} LIMIT ${limit} OFFSET ${rows.length}`, args);
        rows.push(...page.rows);
        if (page.rows.length < limit) return rows;
        const fitting = Math.floor((limit * PAGE_BYTES) / sizeOf(page.rows.flat()));
        limit = Math.max(Math.min(4 * limit, fitting, this.#longest), 1);
      } catch (error) {
        if (error instanceof TransactionLost) this.#longest = Math.ceil(limit / 8);
        if (limit === 1 || !isTooLarge(error)) throw error;
        limit = Math.ceil(limit / 16);
      }
    }
  }
}

function sizeOf(values: readonly unknown[]): number {
  const sized = values.filter((it) => typeof it === "string" || it instanceof Uint8Array);
  return sized.reduce((sum, { length }) => sum + length, 0);
}

function isTooLarge(error: unknown): boolean {
  return hasCode(error, "RESPONSE_TOO_LARGE");
}
