/** Hrana's JSON, to and from JavaScript's values. No I/O. */

import { fromUint8Array, toUint8Array } from "js-base64";
import { type RoostError, SqlError, TransactionLost } from "./errors.js";

/** An integer is a `number` if that holds it exactly, and otherwise a `bigint`. */
export type Value = null | number | bigint | string | Uint8Array;
export type Argument = Value | boolean;
export type Args = readonly Argument[] | Readonly<Record<string, Argument>>;
export type Statement = string | readonly [sql: string, args: Args];

/** What one statement gave. */
export class Result {
  readonly columns: string[];
  readonly rows: Value[][];
  readonly rowsAffected: number;
  readonly lastInsertRowid: number | bigint | null;
  readonly #txid: number | null;

  constructor(wire: WireResult, txid: number | null) {
    this.#txid = txid;
    this.columns = wire.cols.map((column) => column.name);
    this.rows = wire.rows.map((row) => row.map(decode));
    this.rowsAffected = wire.affected_row_count;
    this.lastInsertRowid = wire.last_insert_rowid === null ? null : integer(wire.last_insert_rowid);
  }

  /** The last transaction that its request made or saw. Null if an older node served it. */
  get txid(): number | null {
    return this.#txid;
  }

  /** The rows, by the names of their columns. Only the query's author knows their type. */
  objects<Row = Record<string, Value>>(): Row[] {
    const named = (row: Value[]): unknown =>
      Object.fromEntries(this.columns.map((name, index) => [name, row[index]]));
    return this.rows.map(named) as Row[];
  }
}

type WireValue =
  | { type: "null" }
  | { type: "integer" | "text"; value: string }
  | { type: "float"; value: number }
  | { type: "blob"; base64: string };

interface WireResult {
  cols: { name: string }[];
  rows: WireValue[][];
  affected_row_count: number;
  last_insert_rowid: string | null;
}

interface WireError {
  code: string;
  message: string;
}

interface WireBatch {
  step_results: WireResult[];
  step_errors: (WireError | null)[];
}

type Outcome =
  | { type: "ok"; response: { result?: unknown; is_autocommit?: boolean } }
  | { type: "error"; error: WireError };

export interface PipelineReply {
  /** From its header. */
  txid: number | null;
  baton: string | null;
  notice?: string;
  results: [Outcome, ...Outcome[]];
}

export const CLOSE: object = { type: "close" };
export const GET_AUTOCOMMIT: object = { type: "get_autocommit" };

const COMMENT = /--[^\n]*|\/\*.*?(?:\*\/|$)/gs;
const ENDING = /^[\s;]*(COMMIT|END|ROLLBACK(?!(\s+TRANSACTION(\s+\w+)?)?\s+TO[\s"'`[]))\b/i;

export function execute(statement: Statement): object {
  return { type: "execute", stmt: encodeStatement(statement) };
}

/** A batch that stops at its first failure. */
export function chain(statements: readonly Statement[]): object {
  const steps = statements.map((statement, index) => ({
    stmt: encodeStatement(statement),
    condition: index === 0 ? undefined : { type: "ok", step: index - 1 },
  }));
  return { type: "batch", batch: { steps } };
}

/** Judges by the statement's words, for when no answer of SQLite's can be had in time. */
export function endsTransaction(statement: Statement): boolean {
  const sql = typeof statement === "string" ? statement : statement[0];
  return ENDING.test(sql.replace(COMMENT, " "));
}

export function executeResult(reply: PipelineReply): Result {
  return new Result(firstResult(reply) as WireResult, reply.txid);
}

export function chainResults(reply: PipelineReply): Result[] {
  const batch = firstResult(reply) as WireBatch;
  const error = batch.step_errors.find((error) => error !== null);
  if (error) throw decodeError(error);
  return batch.step_results.map((result) => new Result(result, reply.txid));
}

/** For a pipeline of any kind. */
export function throwFirstError({ results }: PipelineReply): void {
  for (const result of results) {
    if (result.type === "error") throw decodeError(result.error);
    const batch = result.response.result as Partial<WireBatch> | undefined;
    const error = batch?.step_errors?.find((error) => error !== null);
    if (error) throw decodeError(error);
  }
}

/** For a pipeline that ended with `GET_AUTOCOMMIT`. */
export function isInTransaction(reply: PipelineReply): boolean {
  const last = reply.results.at(-1);
  return last?.type === "ok" && last.response.is_autocommit === false;
}

/** Half of a surrogate pair has no UTF-8, so encoding it would change the text. */
export function wellFormed(text: string): string {
  if (/\p{Surrogate}/u.test(text)) {
    throw new RangeError("a string holds half of a surrogate pair; was an emoji cut in two?");
  }
  return text;
}

function encodeStatement(statement: Statement): object {
  if (typeof statement === "string") return { sql: wellFormed(statement) };
  if (!Array.isArray(statement) || typeof statement[0] !== "string") {
    throw new TypeError("a statement is a string of SQL, or [sql, args]");
  }
  const [sql, args] = [wellFormed(statement[0]), statement[1] as Args];
  if (Array.isArray(args)) return { sql, args: Array.from(args, encode) };
  if (Object.prototype.toString.call(args) !== "[object Object]") {
    throw new TypeError("give the arguments as an array or an object, even if there is one");
  }
  const named = Object.entries(args).map(([name, value]) => ({ name, value: encode(value) }));
  return { sql, named_args: named };
}

function encode(value: Argument): WireValue {
  if (value === null) return { type: "null" };
  if (value instanceof Uint8Array) return { type: "blob", base64: fromUint8Array(value) };
  switch (typeof value) {
    case "string":
      return { type: "text", value: wellFormed(value) };
    case "boolean":
      return encode(Number(value));
    case "bigint":
      if (BigInt.asIntN(64, value) !== value) throw new RangeError(`${value} needs over 64 bits`);
      return { type: "integer", value: String(value) };
    case "number":
      if (!Number.isFinite(value)) throw new RangeError(`JSON has no such number as ${value}`);
      // Beyond 2⁵³, `String` would round a number's last digits.
      if (Number.isInteger(value) && value >= -(2 ** 63) && value < 2 ** 63)
        return encode(BigInt(value));
      return { type: "float", value };
  }
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  throw new TypeError(
    `SQLite takes null, number, bigint, boolean, string and Uint8Array, not ${kind}`,
  );
}

function decode(value: WireValue): Value {
  switch (value.type) {
    case "null":
      return null;
    case "integer":
      return integer(value.value);
    case "blob":
      return toUint8Array(value.base64);
    default:
      return value.value;
  }
}

function integer(digits: string): number | bigint {
  return Number.isSafeInteger(Number(digits)) ? Number(digits) : BigInt(digits);
}

function firstResult({ results: [first] }: PipelineReply): unknown {
  if (first.type === "error") throw decodeError(first.error);
  return first.response.result;
}

function decodeError({ code, message }: WireError): RoostError {
  return new (code === "TRANSACTION_LOST" ? TransactionLost : SqlError)(code, message);
}
