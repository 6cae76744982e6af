// SQL and whole databases, when nothing fails.

import { randomUUID } from "node:crypto";
import { expect, inject, onTestFinished, test, vi } from "vitest";
import { Client, databaseName, Rejected, SqlError, TransactionLost } from "../src/index.js";

const client = new Client(inject("urls"));

async function fresh(name: string = randomUUID()) {
  const db = client.database(name);
  await db.execute("CREATE TABLE t (n UNIQUE)");
  return db;
}

test("values come back as they went", async () => {
  const db = await fresh();
  const values = [
    null,
    -(2n ** 63n),
    2n ** 53n + 1n,
    7,
    0.1,
    1e300,
    "",
    "\ufeffé\0🐦".repeat(30_000),
  ];
  const all = [...values, new Uint8Array(), new Uint8Array([0, 255])];
  expect((await db.execute(`SELECT ${all.map(() => "?")}`, all)).rows).toEqual([all]);
  const named = await db.execute("SELECT :a AS a, typeof(:b) AS b", { a: true, b: 2 });
  expect(named.objects()).toEqual([{ a: 1, b: "integer" }]);
  expect(await db.execute("INSERT INTO t VALUES (7)")).toMatchObject({
    rowsAffected: 1,
    lastInsertRowid: 1,
  });
});

test("a whole number is an INTEGER if 64 bits hold it", async () => {
  const whole = [2 ** 53, 2 ** 62 + 2 ** 10, -(2 ** 63)];
  const values = [...whole, 2 ** 63, -(2 ** 64)];
  const { rows } = await (await fresh()).execute(`SELECT ${values.map(() => "?")}`, values);
  expect(rows).toEqual([[...whole.map(BigInt), 2 ** 63, -(2 ** 64)]]);
});

test("a value that would be altered is refused before any request", async () => {
  const db = new Client("http://127.0.0.1:9").database("a");
  for (const value of [Number.NaN, Infinity, 2n ** 63n, "🐦".slice(1)]) {
    await expect(db.execute("SELECT ?", [value])).rejects.toThrow(RangeError);
  }
  for (const args of [[undefined], [new Date()], [{}], new Array(1), "a", new Map(), null]) {
    await expect(db.execute("SELECT ?", args as never)).rejects.toThrow(TypeError);
  }
});

test("mistakes in the set-up are named", () => {
  expect(() => client.database("../other")).toThrow("not a database's name");
  expect(() => client.database(undefined as never)).toThrow("not a database's name");
  for (const url of ["http://127.0.0.1:8080/db/hello/", "localhost:8080", "http://a:b@localhost"]) {
    expect(() => new Client(url)).toThrow("not a node's URL");
  }
  expect(() => new Client([])).toThrow("at least one");
  expect(() => new Client("http://localhost", { deadlineMs: 600_000 })).toThrow("at most");
});

test("a batch that fails applies nothing, even with an ending of its own", async () => {
  const db = await fresh();
  const insert = (n: number) => ["INSERT INTO t VALUES (?)", [n]] as const;
  await expect(db.batch([1, 1, 2].map(insert))).rejects.toThrow(SqlError);
  for (const ending of ["COMMIT", "-- done\n End;", "ROLLBACK /* to x */", "\ufeff;commit"]) {
    await expect(db.batch([insert(1), ending, insert(2)])).rejects.toThrow("BAD_BATCH");
  }
  const results = await db.batch([
    insert(3),
    "SAVEPOINT s",
    insert(4),
    "ROLLBACK TO s",
    "SELECT n FROM t",
  ]);
  expect(results.at(-1)?.rows).toEqual([[3]]);
});

test("a transaction commits at its end, in order, and outlives an SQL error", async () => {
  const db = await fresh();
  const ended = await db.transaction(async (transaction) => {
    await Promise.all([3, 1, 2].map((n) => transaction.execute("INSERT INTO t VALUES (?)", [n])));
    await expect(transaction.execute("INSERT INTO t VALUES (1)")).rejects.toThrow("UNIQUE");
    expect((await db.execute("SELECT n FROM t")).rows).toEqual([]);
    return transaction;
  });
  await expect(ended.execute("INSERT INTO t VALUES (4)")).rejects.toThrow("TRANSACTION_ENDED");
  expect((await db.execute("SELECT n FROM t ORDER BY rowid")).rows).toEqual([[3], [1], [2]]);
});

test("a transaction that throws, is read-only or was rolled back leaves nothing", async () => {
  const db = await fresh();
  const insert = "INSERT OR ROLLBACK INTO t VALUES (1)";
  const throwing = db.transaction(async (transaction) => {
    await transaction.execute(insert);
    throw new EvalError();
  });
  await expect(throwing).rejects.toThrow(EvalError);
  const readOnly = db.transaction((transaction) => transaction.execute(insert), { readOnly: true });
  await expect(readOnly).rejects.toThrow("SQLITE_READONLY");
  const heedless = db.transaction(async (transaction) => {
    for (let n = 0; n < 3; n++) await transaction.execute(insert).catch(() => {});
  });
  await expect(heedless).rejects.toThrow(TransactionLost);
  expect((await db.execute("SELECT n FROM t")).rows).toEqual([]);
});

test("a database is exported, imported, forked, listed and deleted", async () => {
  const prefix = randomUUID();
  const [db, other] = [await fresh(`${prefix}.a`), await fresh(`${prefix}.b`)];
  await db.execute("INSERT INTO t VALUES (zeroblob(3000000))");
  await other.importFile(await db.exportFile());
  await expect(other.importFile(new Uint8Array(9999).fill(1))).rejects.toThrow(Rejected);
  await other.fork(`${prefix}.c`);
  await expect(db.fork(`${prefix}.c`)).rejects.toThrow("DATABASE_EXISTS");
  expect((await db.describe())?.sizeBytes).toBeGreaterThan(3e6);
  expect([await db.delete(), await db.delete(), await db.describe()]).toEqual([true, false, null]);
  const copy = client.database(`${prefix}.c`);
  expect((await copy.execute("SELECT length(n) FROM t")).rows).toEqual([[3e6]]);
  const names = [];
  for await (const name of client.listDatabases(prefix)) names.push(name);
  expect(names.sort()).toEqual([other.name, copy.name]);
});

test("every id has a name of its own, which is also the Python client's", async () => {
  const ids = ["", ".", "a", "A", "a\n", "a/b", "é", "x".repeat(64), "x".repeat(65)];
  const names = await Promise.all(ids.map((id) => databaseName("p".repeat(57), id)));
  expect(new Set(names).size).toBe(ids.length);
  expect(await databaseName("t.", "")).toMatch(/^t\.sha256\.e3b0c44298fc1c14[0-9a-f]{48}$/);
});

test("a wait ends with a change, its time or a deletion", async () => {
  const db = await fresh();
  expect(await db.waitForChange(1, 50)).toMatchObject({ txid: 1 });
  const changed = db.waitForChange(1);
  await db.execute("INSERT INTO t VALUES (1)");
  expect(await changed).toMatchObject({ txid: 2 });
  expect((await Promise.all([db.waitForChange(2), db.delete()]))[0]).toBeNull();
});

test("a direct client comes to send each database's SQL to its home", async () => {
  const direct = new Client(inject("urls"));
  const databases = Array.from({ length: 16 }, () => direct.database(randomUUID()));
  const readAll = () => Promise.all(databases.map((db) => db.execute("SELECT 1")));
  for (const _ of inject("urls")) await readAll();
  const sent = vi.spyOn(globalThis, "fetch");
  onTestFinished(() => sent.mockRestore());
  await readAll();
  const routes = sent.mock.settledResults.map(({ value }) => value.headers.get("Roost-Route"));
  expect(routes).toEqual(new Array(16).fill(expect.stringMatching(/^(\w+) \1$/)));
  expect(new Set(routes).size).toBeGreaterThan(1);
});

test("a fenced handle takes no second fence", async () => {
  const db = await fresh();
  await db.withLease("payroll", async (fenced) => {
    await expect(fenced.withLease("ledger", async () => {})).rejects.toThrow("only one fence");
    const fence = await db.takeLease("ledger");
    expect(() => fenced.fenced(fence)).toThrow("only one fence");
  });
});
