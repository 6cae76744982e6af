// What the JavaScript client shows of a token that does not allow its request.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { createClient } from "@libsql/client";

import { startFleet } from "./fleet.js";

const fleet = await startFleet({ withKeys: true });
after(() => fleet.stop());

for (const scheme of ["http", "ws"]) {
  async function run(authToken, sql) {
    const client = createClient({ url: fleet.url(scheme, undefined, scheme), authToken });
    return client.execute(sql).finally(() => client.close());
  }

  test(`a token that is missing, or for another database, is refused with its code (${scheme})`, async () => {
    await assert.rejects(run(undefined, "SELECT 1"), { code: "TOKEN_MISSING" });
    await assert.rejects(run(fleet.token("--db=other"), "SELECT 1"), { code: "FORBIDDEN" });
  });

  test(`a read-only token only reads (${scheme})`, async () => {
    await run(fleet.token("--db", scheme), "CREATE TABLE notes (body)");
    const reader = fleet.token("--db", scheme, "--read-only");
    await assert.rejects(run(reader, "INSERT INTO notes VALUES (1)"), { code: /^SQLITE_READONLY/ });
    assert.deepEqual((await run(reader, "SELECT * FROM notes")).rows, []);
  });
}
