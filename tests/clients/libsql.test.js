// The stock JavaScript client, and an ORM on top of it, against a real fleet.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { after, test } from "node:test";
import { promisify } from "node:util";

import { createClient } from "@libsql/client";
import { openHttp, openWs } from "@libsql/hrana-client";
import { eq } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import Database from "libsql";

import { startFleet } from "./fleet.js";
import { checkEndpoints } from "./node_modules/@libsql/hrana-client/lib-esm/http/client.js";

const shared = await startFleet();
const connected = [];
after(() => {
  for (const client of connected) client.close();
  return shared.stop();
});

function connect(options) {
  connected.push(createClient(options));
  return connected.at(-1);
}

function testBoth(name, body) {
  for (const scheme of ["http", "ws"]) test(`${name} (${scheme})`, (t) => body(scheme, t));
}

const insert = (body) => ({ sql: "INSERT INTO notes (body) VALUES (?)", args: [body] });
const notes = async (db) =>
  (await db.execute("SELECT body FROM notes ORDER BY id")).rows.map((row) => row.body);

/** A new database with an empty table, and a client for it on each node. */
async function database(scheme, fleet = shared, options = {}) {
  const name = randomUUID();
  const clients = fleet.nodes.map((node) => connect({ url: fleet.url(name, node, scheme), ...options }));
  await clients[0].execute("CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT UNIQUE)");
  return Object.assign(clients, { name });
}

testBoth("every kind of value comes back as it went in", async (scheme) => {
  const [db] = await database(scheme, shared, { intMode: "bigint" });
  const args = [null, -(2n ** 63n), 2n ** 63n - 1n, 0.1, "", 'ü"\\\n🐦', new Uint8Array([0, 255]).buffer];
  const { rows } = await db.execute(`SELECT ${args.map(() => "?")}`, args);
  assert.deepEqual(Array.from(rows[0]), args);
  const named = await db.execute("SELECT :a, @b, $c", { a: "x", b: "y", c: "z" });
  assert.deepEqual(Array.from(named.rows[0]), ["x", "y", "z"]);
});

testBoth("infinity is a number", async (scheme) => {
  const [db] = await database(scheme);
  const { rows } = await db.execute("SELECT 9e999, -9e999");
  assert.deepEqual(Array.from(rows[0]), [Infinity, -Infinity]);
});

testBoth("a write reports its effect, and is read through every node", async (scheme) => {
  const clients = await database(scheme);
  const { rowsAffected, lastInsertRowid } = await clients[0].execute(insert("a"));
  assert.deepEqual([rowsAffected, lastInsertRowid], [1, 1n]);
  for (const db of clients) assert.deepEqual(await notes(db), ["a"]);
});

testBoth("a batch that fails leaves nothing, and keeps SQLite's code", async (scheme) => {
  const [db] = await database(scheme);
  await assert.rejects(db.batch([insert("a"), insert("a")], "write"), { code: /^SQLITE_CONSTRAINT/ });
  await db.batch([insert("b"), insert("c")], "write");
  assert.deepEqual(await notes(db), ["b", "c"]);
});

testBoth("scripts, migrations and read transactions work", async (scheme) => {
  const [db] = await database(scheme);
  await db.executeMultiple("INSERT INTO notes (body) VALUES ('a'); CREATE TABLE more (x);");
  await db.migrate(["ALTER TABLE more ADD COLUMN y"]);
  const [{ rows }] = await db.batch(["SELECT count(*) AS n FROM notes"], "read");
  assert.equal(rows[0].n, 1);
  await assert.rejects(db.batch([insert("b")], "read"), { code: /^SQLITE_READONLY/ });
});

testBoth("a table that is rebuilt keeps its children", async (scheme) => {
  const [db] = await database(scheme);
  await db.batch([insert("a"), "CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE)", "INSERT INTO tags VALUES (1)"]);
  const rebuild = ["CREATE TABLE new (id INTEGER PRIMARY KEY, body)", "INSERT INTO new SELECT * FROM notes", "DROP TABLE notes", "ALTER TABLE new RENAME TO notes"];
  await db.batch(rebuild);
  // On a socket it depends on timing whether the pragma's stream has closed before the next statement runs.
  for (let round = 0; round < 20; round++) {
    for (const sql of ["PRAGMA foreign_keys = OFF", ...rebuild]) await db.execute(sql);
  }
  await assert.rejects(db.execute("DELETE FROM notes"), { code: "PRAGMA_WITHOUT_EFFECT", message: /foreign_keys = ON/ });
  await db.migrate(rebuild);
  await db.executeMultiple(["PRAGMA foreign_keys = OFF", ...rebuild].join(";"));
  await assert.rejects(db.execute("DELETE FROM notes"), { code: "PRAGMA_WITHOUT_EFFECT" });
  await db.execute("PRAGMA foreign_keys = ON");
  assert.equal((await db.execute("SELECT * FROM tags")).rows.length, 1);
  await db.execute("DELETE FROM notes");
  assert.equal((await db.execute("SELECT * FROM tags")).rows.length, 0);
});

testBoth("a migration as Prisma writes and sends it keeps children, and stops no later cascade", async (scheme) => {
  const [db] = await database(scheme);
  await db.batch([insert("a"), "CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE)", "INSERT INTO tags VALUES (1)"]);
  await db.executeMultiple(`PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;
    CREATE TABLE "new_notes" (id INTEGER PRIMARY KEY, body NOT NULL); INSERT INTO "new_notes" SELECT * FROM "notes";
    DROP TABLE "notes"; ALTER TABLE "new_notes" RENAME TO "notes"; PRAGMA foreign_keys=ON; PRAGMA defer_foreign_keys=OFF;`);
  const results = await db.batch(["SELECT * FROM tags", "DELETE FROM notes", "SELECT * FROM tags"]);
  assert.deepEqual(results.map(({ rows }) => rows.length), [1, 0, 0]);
});

testBoth("a statement fails if the client's close drops its effect", async (scheme) => {
  const [db] = await database(scheme);
  const dropped = { code: "STATEMENT_WITHOUT_EFFECT" };
  const lone = ["BEGIN", "BEGIN IMMEDIATE", "SAVEPOINT s", "CREATE TEMP TABLE notes (x)", "PRAGMA query_only = ON"];
  // Other tasks that share the client are not refused in their place.
  await Promise.all(lone.flatMap((sql) => [assert.rejects(db.execute(sql), dropped), notes(db)]));
  await assert.rejects(db.executeMultiple("BEGIN; INSERT INTO notes (body) VALUES ('a')"), dropped);
  await db.batch(["CREATE TEMP TABLE s AS SELECT 'b'", "INSERT INTO notes (body) SELECT * FROM s"]);
  // On a socket a batch's close follows its answer. Still the batch fails, and not what comes next.
  for (const sql of ["CREATE TEMP TABLE notes (x)", "PRAGMA query_only = ON"]) {
    await assert.rejects(db.batch([insert("c"), sql]), dropped);
    assert.deepEqual(await notes(db), ["b"]);
  }
  for (const send of ["execute", "executeMultiple"]) {
    const withSetting = await db.transaction("write");
    await withSetting[send]("PRAGMA recursive_triggers = ON");
    await withSetting.execute(insert("d"));
    await assert.rejects(withSetting.commit(), dropped);
    assert.deepEqual(await notes(db), ["b"]);
  }
  const transaction = await db.transaction("write");
  await transaction.executeMultiple("DELETE FROM notes");
  transaction.close();
  assert.deepEqual(await notes(db), ["b"]);
});

test("npm's libsql commits all of a transaction or none", async () => {
  const { name, 0: other } = await database("http");
  const db = new Database(shared.url(name));
  const sql = "INSERT INTO notes (body) VALUES (?)";
  // The client closes the stream after each run of a statement that was prepared outside a transaction.
  const early = db.prepare(sql);
  assert.throws(db.transaction(() => ["a", "b"].map((body) => early.run(body))), /prepared before the BEGIN/);
  assert.equal(db.inTransaction, false);
  // A read would roll the first half back, and leave the second to commit by itself.
  const read = db.prepare("SELECT count(*) FROM notes");
  const halves = (between) => db.transaction(() => [db.prepare(sql).run("e"), between(), db.prepare(sql).run("f")]);
  assert.throws(halves(() => read.run()), /prepared before the BEGIN/);
  assert.deepEqual(await notes(other), []);
  halves(() => [read.get(), read.all(), db.prepare("SELECT 1").run(), db.exec("SELECT 1")])();
  assert.deepEqual(await notes(other), ["e", "f"]);
  db.exec("DELETE FROM notes");
  db.transaction(() => ["c", "d"].map((body) => db.prepare(sql).run(body)))();
  assert.deepEqual(await notes(other), ["c", "d"]);
  // A program that catches the error is still in its transaction.
  halves(() => assert.throws(() => early.run("lost"), /prepared before the BEGIN/))();
  assert.deepEqual(await notes(other), ["c", "d", "e", "f"]);
  const trigger = "CREATE TRIGGER temp.g AFTER INSERT ON notes BEGIN SELECT 1; END";
  assert.throws(db.transaction(() => [db.exec(trigger), db.prepare(sql).run("g")]), /the close of its stream has ended it/);
  assert.deepEqual(await notes(other), ["c", "d", "e", "f"]);
});

test("npm's libsql refuses a script whose savepoint its close would drop", async () => {
  const { name } = await database("http");
  const db = new Database(shared.url(name));
  for (const rest of ["SELECT * FROM notes", "PRAGMA user_version", "INSERT INTO notes (body) VALUES ('a'); ROLLBACK TO a"]) {
    assert.throws(() => db.exec(`SAVEPOINT a; ${rest}`), /a transaction was left open/);
  }
  db.exec("SAVEPOINT a; SELECT * FROM notes; RELEASE a");
});

test("npm's libsql loses no child once it has closed the stream that turned foreign keys off", async () => {
  const { name, 0: other } = await database("http");
  await other.batch([insert("a"), insert("b"), "CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE)", "INSERT INTO tags VALUES (1), (2)"]);
  const db = new Database(shared.url(name));
  db.pragma("foreign_keys = OFF");
  db.exec("DELETE FROM notes WHERE id = 1");
  assert.throws(() => db.exec("DELETE FROM notes"), /foreign_keys = ON/);
  db.pragma("foreign_keys = ON");
  db.exec("DELETE FROM notes");
  assert.equal((await other.execute("SELECT * FROM tags")).rows.length, 1);
});

test("npm's libsql loses no child if a commit came before it closed that stream", async () => {
  const { name, 0: other } = await database("http");
  await other.batch([insert("a"), "CREATE TABLE tags (note REFERENCES notes ON DELETE CASCADE)", "INSERT INTO tags VALUES (1)"]);
  const db = new Database(shared.url(name));
  db.pragma("foreign_keys = OFF");
  db.prepare("INSERT INTO notes (body) VALUES ('b') RETURNING id").get();
  db.prepare("INSERT INTO notes (body) VALUES ('c')").run();
  assert.throws(() => db.exec("DELETE FROM notes"), /foreign_keys = ON/);
});

test("npm's libsql is still in its transaction after a script fails short of its COMMIT", async () => {
  const { name, 0: other } = await database("http");
  const db = new Database(shared.url(name));
  const add = (id, body) => `INSERT INTO notes (id, body) VALUES (${id}, '${body}');`;
  for (const [ending, kept] of [["ROLLBACK", []], ["COMMIT", ["a", "b"]]]) {
    db.exec(`BEGIN; ${add(1, "a")}`);
    assert.throws(() => db.exec(`${add(1, "b")} COMMIT`), /UNIQUE/);
    assert.equal(db.inTransaction, true);
    db.exec(add(2, "b") + ending);
    assert.deepEqual(await notes(other), kept);
  }
});

test("drizzle-kit push rebuilds a table and keeps its children", async () => {
  const url = shared.url(randomUUID());
  const push = (env) => promisify(execFile)(
    "node_modules/.bin/drizzle-kit",
    ["push", "--dialect=sqlite", "--schema=pushed_schema.js", `--url=${url}`],
    { cwd: new URL(".", import.meta.url), env: { ...process.env, ...env } },
  );
  const db = connect({ url });
  await push({});
  await db.batch(["INSERT INTO users VALUES (1, 'ann')", "INSERT INTO posts VALUES (1)"]);
  await push({ DEFAULT_NAME: "nobody" });
  assert.equal((await db.execute("INSERT INTO users (id) VALUES (2) RETURNING name")).rows[0].name, "nobody");
  assert.equal((await db.execute("SELECT * FROM posts")).rows.length, 1);
  await db.execute("DELETE FROM users");
  assert.equal((await db.execute("SELECT * FROM posts")).rows.length, 0);
});

testBoth("the pragmas that libraries set by habit are accepted", async (scheme) => {
  const [db] = await database(scheme);
  for (const pragma of ["journal_mode=WAL", "synchronous=NORMAL", "busy_timeout=5000", "read_uncommitted=1"]) {
    await db.execute(`PRAGMA ${pragma}`);
  }
  await db.execute(insert("a"));
  assert.deepEqual(await notes(db), ["a"]);
});

testBoth("a reader keeps its snapshot beside a writer, and a second writer waits its turn", async (scheme) => {
  const [one, two, three] = await database(scheme);
  const reader = await three.transaction("read");
  assert.deepEqual(await notes(reader), []);
  const first = await one.transaction("write");
  await first.execute(insert("first"));
  const second = two.execute(insert("second"));
  assert.deepEqual(await notes(three), []);
  await first.execute(insert("first again"));
  await first.commit();
  await second;
  assert.deepEqual(await notes(reader), []);
  await reader.commit();
  assert.deepEqual(await notes(three), ["first", "first again", "second"]);
});

testBoth("a transaction that is rolled back or closed leaves nothing", async (scheme) => {
  const [db] = await database(scheme);
  for (const end of ["rollback", "close"]) {
    const transaction = await db.transaction("write");
    await transaction.execute(insert(end));
    await transaction[end]();
  }
  await db.execute(insert("kept"));
  assert.deepEqual(await notes(db), ["kept"]);
});

testBoth("drizzle works unchanged", async (scheme) => {
  const [client] = await database(scheme);
  const table = sqliteTable("notes", { id: integer().primaryKey(), body: text() });
  const db = drizzle(client);
  const [{ id }] = await db.insert(table).values({ body: "a" }).returning();
  await db.transaction(async (tx) => {
    await tx.update(table).set({ body: "b" }).where(eq(table.id, id));
    await assert.rejects(tx.transaction(async (inner) => {
      await inner.delete(table);
      inner.rollback();
    }));
  });
  assert.deepEqual(await db.select().from(table), [{ id, body: "b" }]);
});

testBoth("a failover delays a statement, and fails an open transaction", async (scheme, t) => {
  const fleet = await startFleet();
  t.after(() => fleet.stop());
  const { name } = await database(scheme, fleet);
  const [owner, other] = await fleet.ownerAndOther(name);
  const db = connect({ url: fleet.url(name, other, scheme) });
  await db.execute(insert("before"));
  const transaction = await db.transaction("write");
  await transaction.execute(insert("lost"));

  process.kill(owner.pid, "SIGKILL");
  await db.execute(insert("after"));
  await assert.rejects(transaction.execute(insert("not in autocommit")), { code: "TRANSACTION_LOST" });
  await assert.rejects(transaction.commit());
  assert.deepEqual(await notes(db), ["before", "after"]);
});

testBoth("a cursor has only the entries that the client knows", async (scheme) => {
  const { name } = await database("http");
  // The client can parse JSON cursors, strictly, but as shipped it looks only for Protobuf ones.
  const paths = { versionPath: "v3", pipelinePath: "v3/pipeline", cursorPath: "v3/cursor" };
  checkEndpoints.push({ ...paths, version: 3, encoding: "json" });
  const url = shared.url(name, undefined, scheme);
  const client = scheme === "ws" ? openWs(url, undefined, 3) : openHttp(url, undefined, undefined, undefined, 3);
  assert.equal(await client.getVersion(), 3);
  const stream = client.openStream();
  const batch = stream.batch(true);
  const inserted = batch.step().queryValue("INSERT INTO notes (body) VALUES ('a') RETURNING body");
  const failed = assert.rejects(batch.step().run("SELECT * FROM nowhere"), /nowhere/);
  await batch.execute();
  assert.equal((await inserted).value, "a");
  await failed;
  client.close();
});

test("a URL without its last slash gets a hint, with its code", async () => {
  const db = createClient({ url: shared.url("a").slice(0, -1) });
  await assert.rejects(db.execute("SELECT 1"), { code: "MISSING_NAME", message: /ends in a slash/ });
});

test("an idempotency key can be set through fetch", async () => {
  const { name, 0: plain } = await database("http");
  const withKey = (request) => {
    request.headers.set("Idempotency-Key", "once");
    return fetch(request);
  };
  for (const node of shared.nodes) {
    const db = createClient({ url: shared.url(name, node), fetch: withKey });
    await db.execute("INSERT INTO notes (body) VALUES (random())");
  }
  assert.equal((await notes(plain)).length, 1);
});
