/** A fleet's databases, a page at a time. */

import { type Fleet, HOLD_PATIENCE_MS } from "./fleet.js";

/** A database as a listing shows it. */
export interface Details {
  name: string;
  /** Null if its record cannot be read. */
  sizeBytes: number | null;
  /** No write is later than this second. Null while the database is awake. */
  writtenBy: Date | null;
  /** Only in a listing of idle databases. */
  txid: number | null;
}

interface Page {
  databases: string[];
  details?: { name: string; size_bytes: number | null; written_ms: number | null; txid?: number }[];
  next: string | null;
}

const LARGEST_PAGE = 64_000;

/** A page may be empty though more follow. */
export async function* pages(fleet: Fleet, first: Record<string, string>): AsyncGenerator<Page> {
  const query = new URLSearchParams(first);
  for (;;) {
    const call = { method: "GET", path: `/db?${query}`, patienceMs: HOLD_PATIENCE_MS } as const;
    const page = await fleet.json<Page>(call, "databases");
    yield page;
    if (page.next === null) return;
    query.set("after", page.next);
    query.set("limit", String(LARGEST_PAGE));
  }
}

export function details(page: Page): Details[] {
  return (page.details ?? []).map((entry) => ({
    name: entry.name,
    sizeBytes: entry.size_bytes,
    writtenBy: entry.written_ms === null ? null : new Date(entry.written_ms),
    txid: entry.txid ?? null,
  }));
}
