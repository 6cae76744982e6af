// drizzle-kit's turso dialect, which changes a column with libSQL's ALTER COLUMN.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, test } from "node:test";
import { promisify } from "node:util";

import { createClient } from "@libsql/client";

import { startFleet } from "./fleet.js";

const fleet = await startFleet({ size: 1 });
after(() => fleet.stop());

test("drizzle-kit push changes a column's type, default and NOT NULL, and keeps the rows", async () => {
  const url = fleet.url("pushed");
  const db = createClient({ url });
  await db.batch([
    "CREATE TABLE users (id integer PRIMARY KEY NOT NULL, name text, age text, note text NOT NULL)",
    "CREATE INDEX by_age ON users (age)",
    "INSERT INTO users VALUES (1, 'Ada', '36', 'x')",
  ]);
  const push = ["node_modules/drizzle-kit/bin.cjs", "push", "--dialect=turso", "--schema=altered_schema.js", `--url=${url}`];
  // It exits with 0 even if a statement fails.
  await promisify(execFile)(process.execPath, push, { cwd: import.meta.dirname });

  await db.execute("INSERT INTO users (age) VALUES (9)");
  const { rows } = await db.execute("SELECT name, age, note FROM users ORDER BY age");
  assert.deepEqual(rows.map((row) => Array.from(row)), [["nobody", 9, null], ["Ada", 36, "x"]]);
});
