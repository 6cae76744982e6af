/** One kind of error for each way in which a request can end. */

/** Always a `SqlError`, a `NotExecuted` or an `OutcomeUnknown`. */
export class RoostError extends Error {
  // Each class spells its name out, since a minifier renames classes.
  override name = "RoostError";
  /** The cause, such as `SQLITE_CONSTRAINT` or `TOKEN_EXPIRED`. */
  readonly code: string;

  constructor(code: string, message: string, options?: ErrorOptions) {
    super(`${code}: ${message}`, options);
    this.code = code;
  }
}

/** Answered: a statement failed. In a batch, all the others were rolled back with it. */
export class SqlError extends RoostError {
  override name = "SqlError";
}

/** Nothing was applied, and nothing will be. It is safe to do it again. */
export class NotExecuted extends RoostError {
  override name = "NotExecuted";
}

/** The request itself is at fault, as with a bad file, so a repeat will not help. */
export class Rejected extends NotExecuted {
  override name = "Rejected";
}

/** The tenant has all the databases or bytes that it may. Reads and deletions still work. */
export class QuotaExceeded extends Rejected {
  override name = "QuotaExceeded";
}

/** An operator has revoked the token, or suspended its tenant. */
export class Blocked extends Rejected {
  override name = "Blocked";
}

/** The tenant was over its rate of requests until the deadline passed. */
export class RateLimited extends NotExecuted {
  override name = "RateLimited";
}

/** The transaction did not commit and never will. Start it again from its first statement. */
export class TransactionLost extends NotExecuted {
  override name = "TransactionLost";
}

/** Another worker has the lease, or has changed a thread since it was read. Read it again first. */
export class Conflict extends NotExecuted {
  override name = "Conflict";
}

/** It may have been applied, or may yet be. Doing it again could apply it twice. */
export class OutcomeUnknown extends RoostError {
  override name = "OutcomeUnknown";
  /** For `Client.settle`. It is unset unless the doubt is about one call to one database. */
  request: KeyedRequest | undefined;
}

/** What names all the copies of one call. */
export interface KeyedRequest {
  database: string;
  key: string;
  notAfter: number;
}

/** The codes that have a class of their own, once it is known that no copy has applied. */
export const REFUSALS: ReadonlyMap<string, typeof NotExecuted> = new Map([
  ["DATABASE_QUOTA_EXCEEDED", QuotaExceeded],
  ["STORAGE_QUOTA_EXCEEDED", QuotaExceeded],
  ["TOKEN_REVOKED", Blocked],
  ["TENANT_SUSPENDED", Blocked],
  ["RATE_LIMITED", RateLimited],
  ["LEASE_HELD", Conflict],
  ["FENCED", Conflict],
]);

export function hasCode(error: unknown, code: string): boolean {
  return error instanceof RoostError && error.code === code;
}

export function lacksTable(error: unknown): boolean {
  return error instanceof SqlError && error.message.includes("no such table");
}
