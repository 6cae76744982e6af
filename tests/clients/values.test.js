// Values that JSON cannot carry, through the stock JavaScript client.

import assert from "node:assert/strict";
import { after, test } from "node:test";

import { createClient } from "@libsql/client";

import { startFleet } from "./fleet.js";

const fleet = await startFleet({ size: 1 });
after(() => fleet.stop());

for (const scheme of ["http", "ws"]) {
  test(`broken text fails only its own statement (${scheme})`, async (t) => {
    const db = createClient({ url: fleet.url(scheme, fleet.nodes[0], scheme) });
    t.after(() => db.close());
    await db.execute("CREATE TABLE t (x)");
    const transaction = await db.transaction("write");
    await transaction.execute("INSERT INTO t VALUES ('kept')");
    const halfAnEmoji = { sql: "INSERT INTO t VALUES (:x)", args: { x: "🐦".slice(0, 1) } };
    await assert.rejects(transaction.execute(halfAnEmoji), /:x is text with a lone surrogate, U\+D83D/);
    const latin1 = "INSERT INTO t VALUES (CAST(x'e9' AS TEXT)) RETURNING x";
    await assert.rejects(transaction.execute(latin1), { code: "VALUE_NOT_REPRESENTABLE" });
    await transaction.commit();
    assert.deepEqual((await db.execute("SELECT x FROM t")).rows.map((row) => row.x), ["kept"]);
  });
}
