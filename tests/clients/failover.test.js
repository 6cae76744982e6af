// The JavaScript client and Drizzle, over both transports and with a token, while a database's owner is killed.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

import { createClient } from "@libsql/client";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";

import { startFleet } from "./fleet.js";

const migrationsFolder = fileURLToPath(new URL("migrations", import.meta.url));
const notes = sqliteTable("notes", { id: integer().primaryKey(), body: text(), stars: integer().default(0) });
const insert = (body) => ({ sql: "INSERT INTO notes (body) VALUES (?)", args: [body] });

/** How many writes each writer has acknowledged before the kill, and again after it. */
const WRITES = 10;

const EXTENSIONS = `
  CREATE VIRTUAL TABLE words USING fts5(body, tokenize = porter);
  INSERT INTO words VALUES ('swifts are roosting'), ('larks are singing');
  CREATE VIRTUAL TABLE points USING vec0(at float[2]);
  INSERT INTO points (rowid, at) VALUES (1, '[0, 0]'), (2, '[3, 4]');
  CREATE TABLE documents (body);
  INSERT INTO documents VALUES (jsonb('{"sides": [3, 4]}'));`;

async function checkExtensions(client) {
  const answers = {
    "SELECT highlight(words, 0, '[', ']') FROM words('roost') ORDER BY rank": "swifts are [roosting]",
    "SELECT rowid FROM points WHERE at MATCH '[3, 3]' AND k = 1": 2,
    "SELECT sqrt(sum(pow(value, 2))) FROM documents, json_each(body, '$.sides')": 5,
  };
  for (const [sql, answer] of Object.entries(answers)) {
    assert.equal((await client.execute(sql)).rows[0][0], answer);
  }
}

/** Each way to write one note. Only an interactive transaction may fail, and only by being lost. */
function writers(client) {
  const db = drizzle(client);
  const unlessLost = (write) => (body) =>
    write(body).then(
      () => true,
      (error) => {
        assert.equal(error.code ?? error.cause?.code, "TRANSACTION_LOST", error);
        return false;
      },
    );
  return {
    statement: (body) => client.execute(insert(body)),
    batch: (body) => client.batch(["SELECT 1", insert(body)], "write"),
    drizzle: (body) => db.insert(notes).values({ body }).returning(),
    drizzleTransaction: unlessLost((body) => db.transaction((tx) => tx.insert(notes).values({ body }))),
    transaction: unlessLost(async (body) => {
      const transaction = await client.transaction("write");
      try {
        await transaction.execute(insert(body));
        await transaction.commit();
      } finally {
        transaction.close();
      }
    }),
  };
}

describe("through a failover under load", { concurrency: true, timeout: 120_000 }, () => {
  for (const scheme of ["http", "ws"]) {
    test(`every acknowledged write is there once, over ${scheme}`, async (t) => {
      const fleet = await startFleet({ withKeys: true, flags: ["--sqlite-vec"] });
      t.after(() => fleet.stop());
      const connect = (node) => {
        const client = createClient({ url: fleet.url("a", node, scheme), authToken: fleet.token("--db=a") });
        t.after(() => client.close());
        return client;
      };
      await migrate(drizzle(connect()), { migrationsFolder });
      const [owner, other] = await fleet.ownerAndOther("a");
      const client = connect(other);
      await client.executeMultiple(EXTENSIONS);
      await checkExtensions(client);

      const acknowledged = ["migrated"];
      const counts = {};
      let isOver = false;
      const load = Object.entries(writers(client)).map(async ([kind, write]) => {
        counts[kind] = 0;
        for (let n = 0; !isOver; n++) {
          if (!(await write(`${kind} ${n}`))) continue;
          acknowledged.push(`${kind} ${n}`);
          counts[kind]++;
        }
      });
      const progress = async () => {
        const before = { ...counts };
        const isBehind = (kind) => counts[kind] < before[kind] + WRITES;
        while (Object.keys(counts).some(isBehind)) await Promise.race([sleep(5), ...load]);
      };
      try {
        await progress();
        process.kill(owner.pid, "SIGKILL");
        await progress();
      } finally {
        isOver = true;
      }
      await Promise.all(load);

      // It finds that both migrations have been made.
      await migrate(drizzle(client), { migrationsFolder });
      const found = await drizzle(client).select().from(notes);
      assert.deepEqual(found.map((note) => note.body).sort(), acknowledged.sort());
      await checkExtensions(client);
    });
  }
});
