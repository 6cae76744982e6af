// Each error says no more than is known, and a repeat applies nothing.

import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { expect, inject, onTestFinished, test, vi } from "vitest";
import * as roost from "../src/index.js";
import { localFleet } from "../src/testing.js";
import { type Fault, LOST_REPLY, refusal, startProxy } from "./proxy.js";

const INSERT = "INSERT INTO t VALUES (random())";
const EXPIRED = refusal(401, "TOKEN_EXPIRED");
const RETRY = refusal(503, "RETRY");
const always = (fault: Fault) => new Array<Fault>(99).fill(fault);

async function setUp(deadlineMs = 60_000) {
  const [proxy, direct] = [
    await startProxy(),
    new roost.Client(inject("urls")).database(randomUUID()),
  ];
  await direct.execute("CREATE TABLE t (n)");
  const db = new roost.Client(proxy.url, { deadlineMs }).database(direct.name);
  const rows = async () => (await direct.execute("SELECT n FROM t")).rows;
  return { proxy, db, rows };
}

test.for<Fault>([
  {},
  LOST_REPLY,
  { forwards: true, sendsHalf: true },
  { forwards: true, status: 502 },
  refusal(504, "OUTCOME_UNKNOWN", true),
  RETRY,
  refusal(429, "OVERLOADED"),
])("a write is repeated exactly, and applies once: %j", async (fault) => {
  const { proxy, db, rows } = await setUp();
  proxy.faults = [fault, fault];
  expect((await db.execute(`${INSERT} RETURNING n`)).rows).toEqual(await rows());
  expect(proxy.seen).toEqual(new Array(3).fill(proxy.seen[0]));
});

test.for<[Fault[], typeof roost.RoostError]>([
  [[RETRY, refusal(403, "FORBIDDEN")], roost.Rejected],
  [[{}, refusal(403, "STORAGE_QUOTA_EXCEEDED")], roost.QuotaExceeded],
  [[LOST_REPLY, ...always(RETRY)], roost.OutcomeUnknown],
  [[LOST_REPLY, EXPIRED], roost.OutcomeUnknown],
  [
    [LOST_REPLY, { status: 409, problem: { code: "KEYS_LOST", message: "after-0123abcd-" } }],
    roost.OutcomeUnknown,
  ],
  [always({ forwards: true, status: 408 }), roost.OutcomeUnknown],
  [always({ forwards: true, status: 200 }), roost.OutcomeUnknown],
  // These are a proxy's own repeats, refused after its first copy has applied.
  [[refusal(401, "TOKEN_REVOKED", true)], roost.OutcomeUnknown],
  [[refusal(500, "DAMAGED", true)], roost.OutcomeUnknown],
  [always(refusal(429, "RATE_LIMITED", true)), roost.OutcomeUnknown],
])(
  "only a refusal that holds for every copy says that nothing applied: %#",
  async ([faults, kind]) => {
    const { proxy, db, rows } = await setUp(faults.length > 2 ? 2000 : 60_000);
    proxy.faults = [...faults];
    expect((await db.execute(INSERT).catch((error) => error)).constructor).toBe(kind);
    expect(await rows()).toHaveLength(Number(kind === roost.OutcomeUnknown));
  },
);

test("a write that is known to be new gets a stamped key once keys are lost", async () => {
  const { proxy, db, rows } = await setUp();
  proxy.faults = [
    RETRY,
    { status: 409, problem: { code: "KEYS_LOST", message: "use after-0123abcd-" } },
  ];
  await db.execute(INSERT);
  expect(proxy.seen.at(-1)?.headers["idempotency-key"]).toMatch(/^after-0123abcd-/);
  expect(await rows()).toHaveLength(1);
});

test("a write whose key was lost between two copies of a proxy does not apply again", async () => {
  const { proxy, db, rows } = await setUp();
  const problem = (keptMs: number) => ({
    code: "KEYS_LOST",
    message: `after-0123abcd- No key of the last ${keptMs} ms was lost.`,
  });
  proxy.faults = [{ forwards: true, status: 409, problem: problem(0) }];
  await expect(db.execute(INSERT)).rejects.toThrow(roost.OutcomeUnknown);
  proxy.faults = [{ status: 409, problem: problem(600_000) }];
  await db.execute(INSERT);
  expect(await rows()).toHaveLength(2);
});

test.each([-3_600_000, 300_000])("a clock that is %i ms ahead dates no request", async (leadMs) => {
  const { proxy, db, rows } = await setUp();
  const now = Date.now.bind(Date);
  const wrongClock = vi.spyOn(Date, "now").mockImplementation(() => now() + leadMs);
  const fresh = new roost.Client(proxy.url).database(db.name);
  await fresh.execute(INSERT).finally(() => wrongClock.mockRestore());
  const leads = proxy.seen.map(({ headers }) => Number(headers["roost-not-after"]) - now() / 1000);
  expect(leads).toEqual([expect.closeTo(480, -2)]);
  expect(await rows()).toHaveLength(1);
});

test("a client whose steady clock has stood still dates its request anew", async () => {
  const { proxy, db, rows } = await setUp();
  await db.execute("SELECT 1");
  const now = performance.now.bind(performance);
  const slowClock = vi.spyOn(performance, "now").mockImplementation(() => now() - 3_600_000);
  await db.execute(INSERT).finally(() => slowClock.mockRestore());
  const leads = proxy.seen.map((it) => Number(it.headers["roost-not-after"]) - Date.now() / 1000);
  expect(leads.slice(1)).toEqual([expect.closeTo(-3120, -2), expect.closeTo(480, -2)]);
  expect(await rows()).toHaveLength(1);
});

test("a call that is in doubt can be settled", async () => {
  const { proxy, db, rows } = await setUp();
  const client = new roost.Client(proxy.url);
  const inDoubt = (forwards: boolean, call: () => Promise<unknown>) => {
    proxy.faults = [{ forwards }, EXPIRED];
    return call().catch((error) => error) as Promise<roost.OutcomeUnknown>;
  };
  const doubt = await inDoubt(true, () => db.execute(INSERT));
  proxy.faults = [EXPIRED];
  await expect(client.settle(doubt)).rejects.toThrow(roost.OutcomeUnknown);
  expect(await client.settle(doubt)).toBe(true);
  expect(await client.settle(await inDoubt(false, () => db.execute(INSERT)))).toBe(false);
  expect(await client.settle(await inDoubt(true, () => db.fork(`${db.name}-copy`)))).toBe(true);
  const failed = await inDoubt(true, () => db.batch(["DELETE FROM missing"]));
  await expect(client.settle(failed)).rejects.toThrow(roost.SqlError);
  expect(await rows()).toHaveLength(1);
});

test("a transaction applies once though every reply is lost at first", async () => {
  const { proxy, db, rows } = await setUp();
  await db.transaction(async (transaction) => {
    proxy.faults = [LOST_REPLY];
    await transaction.execute(INSERT);
    proxy.faults = [LOST_REPLY];
  });
  expect(await rows()).toHaveLength(1);
});

test("a transaction with an unanswered statement is lost, but not one with an unanswered commit", async () => {
  const { proxy, db, rows } = await setUp();
  const leaveUnanswered = (sql: string) =>
    db.transaction(async (transaction) => {
      await transaction.execute(INSERT);
      proxy.faults = [LOST_REPLY, EXPIRED];
      await transaction.execute(sql).catch(() => {});
    });
  await expect(leaveUnanswered("/* done */ commit")).rejects.toThrow("TRANSACTION_ENDED");
  await expect(leaveUnanswered(INSERT)).rejects.toThrow(roost.TransactionLost);
  expect(await rows()).toHaveLength(1);
});

test("an error leaves a provisional transaction only if its end is answered", async () => {
  const { proxy, db } = await setUp();
  const client = new roost.Client(proxy.url);
  const refuse = (reads: roost.Reads, faults: Fault[]) =>
    client.database(db.name, { reads }).transaction(async (transaction) => {
      await transaction.execute("SELECT n FROM t");
      proxy.faults = faults;
      throw new RangeError("there is none");
    });
  await expect(refuse("provisional", [])).rejects.toThrow(RangeError);
  await expect(refuse("provisional", [LOST_REPLY, EXPIRED])).rejects.toThrow(roost.TransactionLost);
  await expect(refuse("quick", [LOST_REPLY, EXPIRED])).rejects.toThrow(RangeError);
  expect(() => client.database(db.name, { strict: true, reads: "quick" })).toThrow(TypeError);
});

test("calls on a whole database survive a lost reply, and half of an export is none", async () => {
  const { proxy, db } = await setUp();
  proxy.faults = [{ forwards: true, sendsHalf: true }];
  const file = await db.exportFile();
  expect(file.size).toBe(8192);
  for (const call of [() => db.importFile(file), () => db.fork(`${db.name}.copy`)]) {
    proxy.faults = [LOST_REPLY];
    await call();
  }
  proxy.faults = [LOST_REPLY];
  expect(await db.delete()).toBe(true);
});

test.for(["SIGKILL", "SIGSTOP"])(
  "every write applies once though its owner gets %s",
  async (signal) => {
    const fleet = await localFleet();
    const db = new roost.Client(fleet.urls).database("a");
    await db.execute("CREATE TABLE t (n)");
    // A description names no owner during a handover, and a new fleet may still be making those.
    const owner = (await db.execute("SELECT roost_owner()")).rows[0]?.[0];
    const pid = fleet.nodes.find((node) => node.name === owner)?.pid as number;
    onTestFinished(async () => {
      if (signal === "SIGSTOP") process.kill(pid, "SIGKILL");
      await fleet.stop();
    });
    const write = async (_: unknown, writer: number) => {
      const own = new roost.Client(fleet.urls).database("a");
      for (let n = 0; n < 10; n++) {
        if (writer === 0 && n === 3) process.kill(pid, signal);
        await own.execute("INSERT INTO t VALUES (?)", [writer * 10 + n]);
      }
    };
    await Promise.all(Array.from({ length: 20 }, write));
    expect((await db.execute("SELECT count(*), count(DISTINCT n) FROM t")).rows).toEqual([
      [200, 200],
    ]);
  },
);

test("a token allows what it covers, and a fleet that has stopped executes nothing", async () => {
  const cwd = mkdtempSync(`${tmpdir()}/roost-keys-`);
  onTestFinished(() => rmSync(cwd, { recursive: true }));
  const token = (...words: string[]) =>
    execFileSync(process.env.ROOST_BIN ?? "roost", ["token", ...words], { cwd }).toString();
  token("keygen");
  const fleet = await localFleet("--nodes=1", `--keys=${cwd}/roost.pub`);
  onTestFinished(fleet.stop);
  const client = new roost.Client(fleet.urls, { token: async () => token("create", "--db=a") });
  expect((await client.database("a").execute("SELECT 1")).rows).toEqual([[1]]);
  await expect(client.database("b").execute("SELECT 1")).rejects.toThrow(roost.Rejected);
  await fleet.stop();
  const hasty = new roost.Client(fleet.urls, { deadlineMs: 1000 }).database("a");
  await expect(hasty.execute(INSERT)).rejects.toMatchObject({
    name: "NotExecuted",
    code: "UNREACHABLE",
  });
});

test("calls that fail together back off before they have tried every node", async () => {
  const proxy = await startProxy();
  proxy.judge = async () => ({ status: 502 });
  const db = new roost.Client(new Array(50).fill(proxy.url), { deadlineMs: 3000 }).database("a");
  await Promise.allSettled(Array.from({ length: 20 }, () => db.execute("SELECT 1")));
  expect(proxy.seen.length).toBeGreaterThan(20);
  expect(proxy.seen.length).toBeLessThanOrEqual(100 + 20 * 6);
});

test("a statement that is refused for its own bytes leaves its transaction open", async () => {
  const { proxy, db, rows } = await setUp();
  await db.transaction(async (transaction) => {
    await transaction.execute(INSERT);
    proxy.faults = [refusal(413, "BODY_TOO_LARGE")];
    await expect(transaction.execute(INSERT)).rejects.toThrow(roost.Rejected);
    await transaction.execute(INSERT);
  });
  expect(await rows()).toHaveLength(2);
});

test.for<[string, Fault[], string | undefined]>([
  ["a refused statement", [EXPIRED], INSERT],
  ["an unanswered statement", [LOST_REPLY, EXPIRED], INSERT],
  ["a refused COMMIT", [refusal(403, "FORBIDDEN")], undefined],
])("a transaction is not left open after %s", async ([, faults, statement]) => {
  const { proxy, db, rows } = await setUp();
  const ended = db.transaction(async (transaction) => {
    await transaction.execute(INSERT);
    proxy.faults = [...faults];
    if (statement) await transaction.execute(statement).catch(() => {});
  });
  await expect(ended).rejects.toThrow(roost.NotExecuted);
  // If the stream were still open, this would commit it.
  const { baton, requests } = JSON.parse(proxy.seen.at(-1)?.body ?? "");
  expect(requests).toEqual([{ type: "close" }]);
  const body = JSON.stringify({ baton, requests: [{ type: "execute", stmt: { sql: "COMMIT" } }] });
  await fetch(`${inject("urls")[0]}/db/${db.name}/v3/pipeline`, { method: "POST", body });
  expect(await rows()).toEqual([]);
});
