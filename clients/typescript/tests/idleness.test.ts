// Listing with sizes and times, and deleting by idleness.

import { randomUUID } from "node:crypto";
import { expect, inject, test } from "vitest";
import { Client, type Details } from "../src/index.js";

const client = new Client(inject("urls"));

async function list(prefix: string, options: { idleMs?: number } = {}): Promise<Details[]> {
  const all: Details[] = [];
  for await (const details of client.listDetails(prefix, options)) all.push(details);
  return all.sort((a, b) => a.name.localeCompare(b.name));
}

test("an idle database is deleted unless it has been written since it was listed", async () => {
  const prefix = randomUUID();
  const source = client.database(`${prefix}.a`);
  await source.execute("CREATE TABLE t (n)");
  // A fork begins asleep.
  await Promise.all([source.fork(`${prefix}.b`), source.fork(`${prefix}.c`)]);
  await expect.poll(() => list(prefix, { idleMs: 1000 }), { timeout: 25_000 }).toHaveLength(2);
  expect(await list(prefix, { idleMs: 3_600_000 })).toEqual([]);
  const all = await list(prefix);
  expect(all.map((it) => it.writtenBy === null)).toEqual([true, false, false]);
  expect(all[1]?.sizeBytes).toBe(8192);
  for (const it of all) await expect(client.deleteIfIdle(it)).rejects.toThrow(TypeError);

  const idle = await list(prefix, { idleMs: 1000 });
  await client.database(`${prefix}.b`).execute("INSERT INTO t VALUES (1)");
  expect(await Promise.all(idle.map((it) => client.deleteIfIdle(it)))).toEqual([false, true]);
  expect((await list(prefix)).map((it) => it.name)).toEqual([`${prefix}.a`, `${prefix}.b`]);
});
