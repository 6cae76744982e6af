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

test("a token's reads are those of its requests that ask for none", async () => {
  const token = fleet.token("--db=reads", "--reads=provisional");
  async function notice(headers) {
    const send = (body) =>
      fetch(`${fleet.url("reads")}v3/pipeline`, {
        method: "POST",
        headers: { Authorization: `Bearer ${token}`, ...headers },
        body: JSON.stringify(body),
      }).then((response) => response.json());
    const { baton, notice } = await send({ requests: [{ type: "execute", stmt: { sql: "BEGIN IMMEDIATE" } }] });
    await send({ baton, requests: [{ type: "close" }] });
    return notice;
  }
  assert.equal(await notice({}), "provisional");
  assert.equal(await notice({ "Roost-Read": "strict" }), undefined);
});

for (const scheme of ["http", "ws"]) {
  test(`a provisional transaction that is lost cannot be rolled back (${scheme})`, async () => {
    const name = `provisional-${scheme}`;
    const authToken = fleet.token("--db", name, "--reads=provisional");
    const client = createClient({ url: fleet.url(name, undefined, scheme), authToken });
    const kept = await client.transaction("write");
    await kept.execute("CREATE TABLE notes (body)");
    await kept.commit();
    const lost = await client.transaction("write");
    await lost.execute("SELECT * FROM notes");
    await fetch(`${fleet.nodes[0].url}/db/${name}`, { method: "DELETE", headers: { Authorization: `Bearer ${authToken}` } });
    await assert.rejects(lost.rollback(), { code: "TRANSACTION_LOST" });
    client.close();
  });
}
