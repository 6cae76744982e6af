// Many calls at once through one client.

import { randomUUID } from "node:crypto";
import { expect, inject, onTestFinished, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { localFleet } from "../src/testing.js";

test("10,000 calls at once all apply, over a bounded number of connections", async () => {
  const fleet = await localFleet();
  onTestFinished(fleet.stop);
  const database = new Client(fleet.urls).database("busy");
  await database.execute("CREATE TABLE t (x)");
  const [send, count] = [fetch, { now: 0, most: 0 }];
  onTestFinished(() => void vi.unstubAllGlobals());
  vi.stubGlobal("fetch", (...args: Parameters<typeof fetch>) => {
    count.most = Math.max(count.most, ++count.now);
    return send(...args).finally(() => count.now--);
  });
  const insert = (_: unknown, at: number) => database.execute("INSERT INTO t VALUES (?)", [at]);
  let calls: Promise<unknown>[] = [];
  // Its COMMIT must pass the writers that wait for it.
  await database.transaction(async (transaction) => {
    await transaction.execute("INSERT INTO t VALUES (-1)");
    calls = Array.from({ length: 10_000 }, insert);
  });
  await Promise.all(calls);
  const { rows } = await database.execute("SELECT count(*), count(DISTINCT x) FROM t");
  expect(rows).toEqual([[10_001, 10_001]]);
  expect(count.most).toBeLessThan(5000);
});

test("a transaction's step is sent before a burst that came first has all begun", async () => {
  const database = new Client(inject("urls")).database(randomUUID());
  await database.execute("CREATE TABLE t (x)");
  const send = vi.spyOn(globalThis, "fetch");
  onTestFinished(() => send.mockRestore());
  let calls: Promise<unknown>[] = [];
  await database.transaction(async () => {
    calls = Array.from({ length: 200 }, () => database.execute("SELECT 1"));
  });
  await Promise.all(calls);
  const bodies = send.mock.calls.map(([, request]) => String(request?.body));
  expect(bodies.findIndex((it) => it.includes("COMMIT"))).toBeLessThan(20);
});
