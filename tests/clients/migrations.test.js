// The manual's ways to migrate a database when it is opened, run as they are written by many workers at once.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";

import { createClient } from "@libsql/client";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";

import { startFleet } from "./fleet.js";

// With this latency, every worker reads the ledger before any has committed.
const fleet = await startFleet({ flags: ["--latency", "cloud"] });
const scratch = mkdtempSync(join(tmpdir(), "roost-migrations-"));
after(() => fleet.stop().then(() => rmSync(scratch, { recursive: true })));

const AsyncFunction = (async () => {}).constructor;

function example(page, heading) {
  const text = readFileSync(new URL(`../../docs/${page}`, import.meta.url), "utf8");
  return /```js\n(.*?)```/s.exec(text.slice(text.indexOf(heading)))[1].replace(/^import .*$/gm, "");
}

/** Each is given the migrations of a release, as lists of statements. */
const WAYS = {
  Drizzle(client, migrations) {
    const migrationsFolder = join(scratch, randomUUID());
    mkdirSync(join(migrationsFolder, "meta"), { recursive: true });
    for (const [n, statements] of migrations.entries()) writeFileSync(join(migrationsFolder, `${n}.sql`), statements.join(";--> statement-breakpoint "));
    const entries = migrations.map((_, n) => ({ tag: n, when: n + 1, breakpoints: true }));
    writeFileSync(join(migrationsFolder, "meta/_journal.json"), JSON.stringify({ entries }));
    return new AsyncFunction("client", "drizzle", "migrate", example("clients.md", "## Drizzle"))(client, drizzle, (db) => migrate(db, { migrationsFolder }));
  },
  async "files of SQL"(client, migrations) {
    const applyOnce = new Function(`return ${example("migrations.md", "## When a database")}`)();
    for (const [n, statements] of migrations.entries()) await applyOnce(client, `it's ${n}`, statements.join(";"));
  },
};

const MIGRATIONS = [
  ["CREATE TABLE prices (id INTEGER PRIMARY KEY, amount)", "CREATE TABLE tags (price REFERENCES prices ON DELETE CASCADE)", "INSERT INTO prices VALUES (1, 3)", "INSERT INTO tags VALUES (1)"],
  ["UPDATE prices SET amount = amount * 100"],
  [
    "PRAGMA foreign_keys=OFF",
    "CREATE TABLE new (id INTEGER PRIMARY KEY, amount NOT NULL)",
    "INSERT INTO new SELECT id, amount + 1 FROM prices",
    "DROP TABLE prices",
    "ALTER TABLE new RENAME TO prices",
    "PRAGMA foreign_keys=ON",
  ],
];

for (const [way, open] of Object.entries(WAYS)) {
  for (const scheme of ["http", "ws"]) {
    test(`each migration applies once, with ${way} (${scheme})`, async (t) => {
      const name = randomUUID();
      const clients = [...fleet.nodes, ...fleet.nodes].map((node) => createClient({ url: fleet.url(name, node, scheme) }));
      t.after(() => clients.map((client) => client.close()));
      const [db] = clients;
      const state = async () => Array.from((await db.execute("SELECT (SELECT amount FROM prices), count(*) FROM tags")).rows[0]);

      await Promise.all(clients.map((client) => open(client, MIGRATIONS.slice(0, 1))));
      assert.deepEqual(await state(), [3, 1]);
      // Two releases run side by side.
      await Promise.all(clients.map((client, n) => open(client, MIGRATIONS.slice(0, 2 + (n % 2)))));
      assert.deepEqual(await state(), [301, 1]);
      await assert.rejects(open(db, [...MIGRATIONS, ["UPDATE prices SET amount = 0", "DELETE FROM nowhere"]]), /no such table/);
      assert.deepEqual(await state(), [301, 1]);
      await db.execute("DELETE FROM prices");
      assert.deepEqual(await state(), [null, 0]);
    });
  }
}
