/** A client for Roost: a small, durable SQLite database for every entity. */

export { Client } from "./client.js";
export type { Database, Description, Reads } from "./database.js";
export {
  Blocked,
  Conflict,
  NotExecuted,
  OutcomeUnknown,
  QuotaExceeded,
  RateLimited,
  Rejected,
  RoostError,
  SqlError,
  TransactionLost,
} from "./errors.js";
export type { Change, Due, DueOptions, FeedOptions } from "./feeds.js";
export type { ClientOptions } from "./fleet.js";
export type { History, Moment, Point } from "./history.js";
export type { Args, Argument, Result, Statement, Value } from "./hrana.js";
export type { LeaseOptions, LeaseState } from "./lease.js";
export type { Details } from "./listing.js";
export { databaseName } from "./names.js";
export type { Transaction } from "./transaction.js";
