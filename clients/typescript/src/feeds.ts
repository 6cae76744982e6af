/** Iterators that wait for what is new: due timers, changed databases, and a table's rows. */

import { toUint8Array } from "js-base64";
import { hasCode, lacksTable, Rejected, RoostError, SqlError } from "./errors.js";
import { type Call, FIRST_PATIENCE_MS, FIRST_PAUSE_MS, type Fleet } from "./fleet.js";
import type { Argument, PipelineReply, Value } from "./hrana.js";
import * as hrana from "./hrana.js";
import { jsonOf, type Reply } from "./http.js";
import { DEFAULT_LEASE_MS } from "./lease.js";
import type { Pipeline } from "./transaction.js";

/** A long wait is made in steps, which no proxy takes for a dead connection. */
export const WAIT_STEP_MS = 20_000;
const TAIL_ROWS = 1024;

export interface FeedOptions {
  /** Ends a wait, and the iterator throws its reason. */
  signal?: AbortSignal | undefined;
}

export interface DueOptions extends FeedOptions {
  /** How many it takes at a time: 100. */
  limit?: number;
  /** For how long they are this caller's: 30,000. */
  ttlMs?: number;
}

/** A row of `roost_timers` whose time has come, or a lease whose holder has gone. */
export interface Due {
  db: string;
  name: string;
  dueMs: number;
  payload: Value;
  /** From 1. */
  attempt: number;
  /** Delete or move a timer's row under this. */
  fence: string;
  isLease: boolean;
}

/** A database that has had a durable commit. */
export interface Change {
  db: string;
  txid: number;
  deleted: boolean;
  /** Once this change is handled, a feed that starts here misses nothing. */
  cursor: string;
}

type WireDue = Omit<Due, "dueMs" | "payload" | "isLease"> & {
  due_ms: number;
  payload: string | number | null | { base64: string } | { integer: string };
  lease?: boolean;
};

/** A wait may use up its call's deadline, so a failure then gets a whole one more. */
async function waitFor<T>(ask: (waitMs: number) => Promise<T>): Promise<T> {
  try {
    return await ask(WAIT_STEP_MS);
  } catch (error) {
    const isFinal = error instanceof Rejected || error instanceof SqlError;
    if (isFinal || !(error instanceof RoostError)) throw error;
    return ask(0);
  }
}

function waiting(waitMs: number, signal: AbortSignal | undefined): Partial<Call> {
  return { patienceMs: waitMs + FIRST_PATIENCE_MS, isBulk: true, mayCommit: false, signal };
}

export async function* due(
  fleet: Fleet,
  prefix: string,
  { limit = 100, ttlMs = DEFAULT_LEASE_MS, signal }: DueOptions,
): AsyncGenerator<Due> {
  const query = new URLSearchParams({ prefix, limit: `${limit}`, ttl: `${Math.ceil(ttlMs)}ms` });
  for (;;) {
    const page = await waitFor((waitMs) => {
      const path = `/due?${query}&wait=${waitMs}ms`;
      return fleet.call({ ...waiting(waitMs, signal), method: "POST", path }, dueIn);
    });
    const leasedUntilMs = Date.now() + ttlMs;
    for (const { db, name, due_ms: dueMs, payload: sent, attempt, fence, lease } of page) {
      // One that a slow caller has not got to in time may be another worker's by now.
      if (Date.now() > leasedUntilMs) break;
      yield { db, name, dueMs, payload: payloadOf(sent), attempt, fence, isLease: lease === true };
    }
  }
}

/** `JSON.parse` would round a large integer. No string can hold this key, since quotes are escaped. */
function dueIn(reply: Reply): WireDue[] | undefined {
  const quoted = (text: string): string =>
    text.replace(/"payload":\s*(-?\d{16,})(?=\s*[,}])/g, '"payload":{"integer":"$1"}');
  return jsonOf(reply, quoted)?.due as WireDue[] | undefined;
}

function payloadOf(sent: WireDue["payload"]): Value {
  if (sent === null || typeof sent !== "object") return sent;
  if ("base64" in sent) return toUint8Array(sent.base64);
  return Number.isSafeInteger(Number(sent.integer)) ? Number(sent.integer) : BigInt(sent.integer);
}

function changesPage(
  fleet: Fleet,
  query: Record<string, string>,
  waitMs: number,
  signal?: AbortSignal,
) {
  const path = `/changes?${new URLSearchParams(query)}&wait=${waitMs}ms`;
  type Page = { changes: Omit<Change, "cursor">[]; cursor: string };
  return fleet.json<Page>({ ...waiting(waitMs, signal), method: "GET", path }, "cursor");
}

export async function cursorOfNow(
  fleet: Fleet,
  prefix: string,
  signal?: AbortSignal,
): Promise<string> {
  return (await changesPage(fleet, { prefix }, 0, signal)).cursor;
}

export async function* changes(
  fleet: Fleet,
  prefix: string,
  start: Promise<string>,
  { signal }: FeedOptions,
): AsyncGenerator<Change> {
  for (let cursor = await start; ;) {
    const page = await waitFor((waitMs) => changesPage(fleet, { prefix, cursor }, waitMs, signal));
    for (const change of page.changes) {
      yield { ...change, cursor: change === page.changes.at(-1) ? page.cursor : cursor };
    }
    cursor = page.cursor;
  }
}

export async function* tail(
  pipeline: Pipeline,
  sql: string,
  after: Argument,
  { signal }: FeedOptions,
): AsyncGenerator<Value[]> {
  // It has had every row of the transaction `txid`.
  for (let [limit, txid] = [TAIL_ROWS, 0]; ;) {
    const query = `SELECT * FROM (${sql.replace(/[;\s]+$/, "")}\n) LIMIT ${limit}`;
    const requests = [hrana.execute([query, [after]]), hrana.CLOSE];
    let reply: PipelineReply | undefined;
    let rows: Value[][] = [];
    try {
      reply = await waitFor((waitMs) => {
        const headers = { "Roost-After-Txid": `${txid}`, "Roost-Wait": `${waitMs}ms` };
        return pipeline(requests, null, { ...waiting(waitMs, signal), headers });
      });
      ({ rows } = hrana.executeResult(reply));
    } catch (error) {
      if (hasCode(error, "RESPONSE_TOO_LARGE") && limit > 1) {
        limit = Math.ceil(limit / 8);
        continue;
      }
      if (!lacksTable(error) && !hasCode(error, "NO_SUCH_DATABASE")) throw error;
    }
    const [last, seen] = [rows.at(-1)?.[0], reply?.txid ?? 0];
    if (last === null || (last !== undefined && `${last}` === `${after}`)) {
      throw new TypeError("a tail's first column must be a key that grows, as in WHERE id > ?");
    }
    // A proxy that drops the headers must not make this spin.
    if (rows.length === 0 && seen <= txid)
      await new Promise((resolve) => setTimeout(resolve, FIRST_PAUSE_MS));
    // Rows that a limit has cut off need no later commit.
    if (rows.length < (/limit/i.test(sql) ? 1 : limit)) txid = seen;
    after = last ?? after;
    yield* rows;
  }
}
