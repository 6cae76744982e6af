// Tails, changes and timers, on real nodes.

import { fork } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { START, StateGraph } from "@langchain/langgraph";
import { expect, inject, onTestFinished, test, vi } from "vitest";
import { type Argument, Client, type Database, type Due } from "../src/index.js";
import { localFleet } from "../src/testing.js";
import { asker, newThread, planner, State } from "./graphs.js";
import { checkpointer, client } from "./shared-saver.js";

const LATER = "SELECT id, word FROM words WHERE id > ? ORDER BY id";

async function say(db: Database, ...words: Argument[]) {
  const [created] = await db.batch([
    "CREATE TABLE IF NOT EXISTS words (id INTEGER PRIMARY KEY, word)",
    ...words.map((it): [string, Argument[]] => ["INSERT INTO words (word) VALUES (?)", [it]]),
  ]);
  return Number(created?.txid);
}

async function next<T>(items: AsyncGenerator<T>): Promise<T> {
  return (await items.next()).value;
}

test("a tail starts before its database, and a signal ends its wait", async () => {
  const [db, stop] = [client.database(randomUUID()), new AbortController()];
  const tail = db.tail(LATER, 0, { signal: stop.signal });
  const first = next(tail);
  await db.execute("CREATE TABLE other (x)");
  await say(db, "a");
  expect(await first).toEqual([1, "a"]);
  const second = next(tail);
  stop.abort(new Error("enough"));
  await expect(second).rejects.toThrow("enough");
});

test.for(["", " LIMIT 700;"])("a tail gives every row of a large commit:%s", async (limit) => {
  const [db, ids] = [
    client.database(randomUUID()),
    Array.from({ length: 2500 }, (_, at) => at + 1),
  ];
  await say(db, ...ids);
  const seen = [];
  for await (const [id] of db.tail(LATER + limit, 100)) if (seen.push(id) === 2400) break;
  expect(seen).toEqual(ids.slice(100));
});

test("a tail refuses SQL that it cannot follow", async () => {
  const db = client.database(randomUUID());
  await say(db, "a");
  await expect(next(db.tail("SELECT nope FROM words WHERE id > ?"))).rejects.toThrow(
    "no such column",
  );
  await expect(next(db.tail("SELECT 0 FROM words WHERE id > ?"))).rejects.toThrow("first column");
});

test("they carry on through the death of their database's owner", async () => {
  const fleet = await localFleet();
  onTestFinished(fleet.stop);
  const own = new Client(fleet.urls);
  const db = own.database("words");
  await say(db, "a");
  const [row, due] = [next(db.tail(LATER, 1)), next(own.due("words"))];
  const changes = own.changes("words", await own.changesCursor("words"));
  const owner = (await db.execute("SELECT roost_owner()")).rows[0]?.[0];
  process.kill(Number(fleet.nodes.find((it) => it.name === owner)?.pid), "SIGKILL");
  const txid = await say(db, "b");
  await setTimer(db, "soon", null);
  expect([await row, (await due).name]).toEqual([[2, "b"], "soon"]);
  for await (const change of changes) if (change.txid >= txid) break;
});

function setTimer(db: Database, name: string, payload: Argument, dueMs = 0) {
  return db.batch([
    "CREATE TABLE IF NOT EXISTS roost_timers (name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload)",
    ["REPLACE INTO roost_timers VALUES (?, ?, ?)", [name, dueMs, payload]],
  ]);
}

test("the feed has each database's last commit, and its deletion", async () => {
  const prefix = randomUUID();
  const changes = client.changes(prefix, await client.changesCursor(prefix));
  const left = new Map<string, number>();
  for (const it of "abc") left.set(prefix + it, await say(client.database(prefix + it), it));
  let cursor = "";
  for await (const change of changes) {
    if (change.txid >= Number(left.get(change.db))) left.delete(change.db);
    cursor = change.cursor;
    if (left.size === 0) break;
  }
  await client.database(`${prefix}a`).delete();
  for await (const { db, deleted } of client.changes(prefix, cursor)) {
    if (deleted) return expect(db).toBe(`${prefix}a`);
  }
});

test("a timer has its payload, and only its fence finishes it", async () => {
  const db = client.database(randomUUID());
  const payloads = { a: null, b: 2n ** 60n + 1n, c: 1.5, d: "é", e: Uint8Array.of(0, 255) };
  for (const [name, payload] of Object.entries(payloads)) await setTimer(db, name, payload);
  const found = new Map<string, Due>();
  for await (const due of client.due(db.name, { ttlMs: 600_000 })) {
    if (found.set(due.name, due).size === 5) break;
  }
  expect(Object.fromEntries([...found].map(([name, it]) => [name, it.payload]))).toEqual(payloads);
  expect(found.get("a")).toMatchObject({ db: db.name, dueMs: 0, isLease: false });
  await setTimer(db, "a", "anew", 2 ** 50);
  const finish = (name: string) =>
    db
      .fenced(String(found.get(name)?.fence))
      .execute("DELETE FROM roost_timers WHERE name = ?", [name]);
  await finish("b");
  await expect(finish("a")).rejects.toThrow("FENCED");
});

async function recoveryOf({ configurable: { thread_id } }: ReturnType<typeof newThread>) {
  return checkpointer.recovery(await next(client.due(await checkpointer.databaseName(thread_id))));
}

test("a killed worker's run comes due, and is resumed once", async () => {
  const [act, thread] = [vi.fn(), newThread()];
  const graph = asker(act).compile({ checkpointer });
  await graph.invoke({}, thread);
  const worker = fork("tests/worker.js", [
    String(inject("urls")[0]),
    thread.configurable.thread_id,
    "1000",
  ]);
  await once(worker, "message");
  worker.kill("SIGKILL");
  const config = await recoveryOf(thread);
  expect(await graph.invoke(null, config)).toEqual({ log: ["yes"] });
  await expect(graph.invoke(null, config)).rejects.toThrow("already resumed");
  expect(act).toHaveBeenCalledOnce();
});

test.for([
  [{ interruptBefore: ["tool" as const] }, false],
  [{ interruptAfter: ["plan" as const] }, false],
  [{ interruptBefore: ["tool" as const] }, true],
] as [object, boolean][])(
  "a recovery passes no breakpoint: %o, nested: %s",
  async ([stop, isNested]) => {
    const [act, thread] = [vi.fn(), newThread()];
    const outer = new StateGraph(State)
      .addNode("inner", planner(act).compile(stop))
      .addEdge(START, "inner");
    const graph = isNested
      ? outer.compile({ checkpointer })
      : planner(act).compile({ ...stop, checkpointer });
    await graph.invoke({}, thread);
    // As if its worker had died before it could release the thread.
    const name = await checkpointer.databaseName(thread.configurable.thread_id);
    await client.database(name).takeLease("run", { ttlMs: 1 });
    await graph.invoke(null, await recoveryOf(thread));
    expect(act).not.toHaveBeenCalled();
    await graph.invoke(null, thread);
    expect(act).toHaveBeenCalledOnce();
  },
);
