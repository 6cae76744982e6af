// Earlier states, which need a fleet of storage format 4.

import { expect, onTestFinished, test } from "vitest";
import { Client } from "../src/index.js";
import { localFleet } from "../src/testing.js";

test("an earlier state is exported, forked and restored", async () => {
  const fleet = await localFleet("--nodes=1");
  onTestFinished(() => fleet.stop());
  const client = new Client(fleet.urls);
  const rows = async (name: string) =>
    (await client.database(name).execute("SELECT n FROM t")).rows;
  const db = client.database("a");
  const { txid } = await db.execute("CREATE TABLE t AS SELECT 7 AS n");
  const good = (await db.history()).newest;
  expect(good.txid).toBe(txid);
  await expect.poll(() => Date.now()).toBeGreaterThan(good.at.getTime());
  const bad = await db.transaction(async (transaction) => {
    await transaction.execute("DELETE FROM t");
    return transaction;
  });
  expect(bad.txid).toBe(good.txid + 1);

  await client.database("b").importFile(await db.exportFile({ asOf: good.at }));
  await db.fork("c", { asOf: good.txid });
  expect(await db.restore(good.at)).toBe(good.txid + 2);
  for (const name of ["a", "b", "c"]) expect(await rows(name)).toEqual([[7]]);
  await db.restore(good.txid + 1);
  expect(await rows("a")).toEqual([]);
  await expect(db.restore(new Date(0))).rejects.toThrow("HISTORY_EXPIRED");
});
