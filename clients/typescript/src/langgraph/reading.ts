/** Several queries of one moment, however large their results. */

import type { Database } from "../database.js";
import { hasCode, SqlError, TransactionLost } from "../errors.js";
import type { Args, Value } from "../hrana.js";
import type { Transaction } from "../transaction.js";

export type Query = readonly [sql: string, args: Args];
type Rows = Value[][];

const FIRST_PAGE_ROWS = 64;
// A failover loses the transaction of a read in pages.
const PAGED_READ_TRIES = 3;

/** One request, if the rows fit in a reply. A thread that has never been saved to has no rows. */
export async function readRows(database: Database, queries: readonly Query[]): Promise<Rows[]> {
  for (let tries = 0; ; tries++) {
    try {
      if (tries === 0) return (await database.batch(queries)).map((result) => result.rows);
      const read = (transaction: Transaction): Promise<Rows[]> =>
        Promise.all(queries.map((query) => inPages(transaction, query)));
      return await database.transaction(read, { readOnly: true });
    } catch (error) {
      // The first save makes the tables, so that reading needs no right to write.
      if (lacksTable(error) || hasCode(error, "NO_SUCH_DATABASE")) return queries.map(() => []);
      const mayPass = tries === 0 ? isTooLarge(error) : error instanceof TransactionLost;
      if (!mayPass || tries === PAGED_READ_TRIES) throw error;
    }
  }
}

export function lacksTable(error: unknown): boolean {
  return error instanceof SqlError && error.message.includes("no such table");
}

/** Rows may have any size, so a page grows while it fits in a reply and shrinks when not. */
async function inPages(transaction: Transaction, [sql, args]: Query): Promise<Rows> {
  let rows: Rows = [];
  for (let limit = FIRST_PAGE_ROWS; ;) {
    try {
      const page = await transaction.execute(`${sql} LIMIT ${limit} OFFSET ${rows.length}`, args);
      rows = rows.concat(page.rows);
      if (page.rows.length < limit) return rows;
      limit *= 2;
    } catch (error) {
      if (limit === 1 || !isTooLarge(error)) throw error;
      limit = Math.ceil(limit / 4);
    }
  }
}

function isTooLarge(error: unknown): boolean {
  return hasCode(error, "RESPONSE_TOO_LARGE");
}
