// One runner for a thread, and the leases and fences that any program can use.

import { AsyncResource } from "node:async_hooks";
import { fork } from "node:child_process";
import { randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { Command, interrupt, START, StateGraph } from "@langchain/langgraph";
import { expect, inject, onTestFinished, test, vi } from "vitest";
import { Client, Conflict } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { localFleet } from "../src/testing.js";
import { Disturbed } from "./disturbed.js";
import { all, asker, newThread, planner, State } from "./graphs.js";
import { LOST_REPLY, refusal, startProxy } from "./proxy.js";
import { build, take } from "./shapes.js";
import { checkpointer, client, lingerLong } from "./shared-saver.js";

const SHORT_MS = 600;
const PATIENTLY = { timeout: 60_000 };
const yes = new Command({ resume: "yes" }) as never;
const held = { name: "Conflict", code: "LEASE_HELD" };

test("a lease has one holder, and a later grant ends its fence", async () => {
  const db = client.database(randomUUID());
  await db.execute("CREATE TABLE t (x)");
  expect(await db.leaseState("job")).toBe("free");
  const first = await db.takeLease("job", { ttlMs: 1 });
  await expect.poll(() => db.leaseState("job"), PATIENTLY).toBe("lapsed");
  await db.fenced(first).execute("INSERT INTO t VALUES ('in time')");
  const second = await db.takeLease("job");
  await db.renewLease("job", second);
  await expect(db.takeLease("job")).rejects.toMatchObject(held);
  const late = db.fenced(first);
  for (const attempt of [
    () => late.execute("INSERT INTO t VALUES ('late')"),
    () => late.transaction((it) => it.execute("INSERT INTO t VALUES ('late')")),
    () => db.renewLease("job", first),
  ]) {
    await expect(attempt()).rejects.toMatchObject({ name: "Conflict", code: "FENCED" });
  }
  await expect(late.delete()).rejects.toThrow();
  await db.releaseLease("job", second);
  expect(await db.leaseState("job")).toBe("free");
  expect((await db.execute("SELECT x FROM t")).rows).toEqual([["in time"]]);
});

test("withLease releases after an error, and tells its work when the lease is lost", async () => {
  const db = client.database(randomUUID());
  const { txid } = await db.execute("CREATE TABLE t (x)");
  await expect(db.withLease("job", () => Promise.reject(new Error("own")))).rejects.toThrow("own");
  expect(await db.leaseState("job")).toBe("free");
  await db.execute("INSERT INTO t VALUES (0)");
  const work = db.withLease(
    "job",
    async (fenced, signal) => {
      await Promise.all([once(signal, "abort"), db.restore(Number(txid))]);
      await fenced.execute("INSERT INTO t VALUES (1)");
    },
    { ttlMs: SHORT_MS },
  );
  await expect(work).rejects.toThrow(Conflict);
});

/** A thread whose approved tool is under way, until `finish` is called. */
async function approved(saver: RoostSaver) {
  const [thread, world] = [newThread(), { sent: 0, mayEnd: false }];
  const ask = async () => {
    const answer: string = interrupt("May I?");
    world.sent++;
    await vi.waitUntil(() => world.mayEnd, PATIENTLY);
    return { log: [answer] };
  };
  const graph = new StateGraph(State)
    .addNode("ask", ask)
    .addEdge(START, "ask")
    .compile({ checkpointer: saver });
  const status = () => saver.status(thread.configurable.thread_id);
  expect(await status()).toBe("idle");
  await graph.invoke({}, thread);
  expect(await status()).toBe("waiting");
  const first = graph.invoke(yes, thread);
  await vi.waitUntil(() => world.sent, PATIENTLY);
  const finish = async () => {
    world.mayEnd = true;
    expect([await first, world.sent, await status()]).toEqual([{ log: ["yes"] }, 1, "idle"]);
    expect((await graph.getState(thread)).values).toEqual({ log: ["yes"] });
  };
  return { graph, thread, status, finish };
}

test("a double click, a new message and an edit are refused while the tool runs", async () => {
  const { graph, thread, status, finish } = await approved(checkpointer);
  const update = new Command({ resume: "yes", update: { log: ["a note"] } });
  for (const input of [yes, null, update, { log: ["a new message"] }]) {
    await expect(graph.invoke(input as never, thread)).rejects.toMatchObject(held);
  }
  await expect(graph.updateState(thread, { log: ["an edit"] })).rejects.toMatchObject(held);
  expect(await status()).toBe("running");
  await finish();
});

test.for(["parallel", "subgraph", "tasks"])(
  "a rival is refused before each later save: %s",
  async (kind) => {
    const [saver, thread, elsewhere] = [
      new Disturbed(client),
      newThread(),
      new AsyncResource("rival"),
    ];
    const [act, rival] = [
      vi.fn(),
      () => take(build(kind, checkpointer, act), { input: "rival" }, thread),
    ];
    saver.before = async (save) => {
      if (save > 0) await expect(elsewhere.runInAsyncScope(rival)).rejects.toMatchObject(held);
    };
    expect(await take(build(kind, saver), { input: "one" }, thread)).toContain("did plan");
    expect(act).not.toHaveBeenCalled();
  },
);

test("a run keeps its lease for longer than the lease's time", async () => {
  const proxy = await startProxy();
  const { status, finish } = await approved(
    new RoostSaver(new Client(proxy.url), { leaseMs: 3000 }),
  );
  const renewals = () => proxy.seen.filter(({ body }) => body.includes('"ttl":"3000ms"')).length;
  await vi.waitUntil(() => renewals() > 3, PATIENTLY);
  expect(await status()).toBe("running");
  await finish();
});

test("a renewal that gets no reply does not hold the next one back", async () => {
  const proxy = await startProxy();
  const renewals = () => proxy.seen.filter(({ body }) => body.includes('"fence"'));
  proxy.judge = async () => (renewals().length === 1 ? new Promise(() => {}) : undefined);
  const db = new Client(proxy.url).database(randomUUID());
  await db.execute("CREATE TABLE t (x)");
  const work = () => vi.waitUntil(() => renewals().length > 1, PATIENTLY);
  await db.withLease("job", work, { ttlMs: SHORT_MS });
  // Otherwise the second is only the first, sent again after its attempt's limit.
  const [first, second] = renewals().map(({ headers }) => headers["idempotency-key"]);
  expect(second).not.toBe(first);
});

test("a resume with nothing to do ends the lease of a worker that has died", async () => {
  const [graph, thread] = [planner().compile({ checkpointer }), newThread()];
  const id = thread.configurable.thread_id;
  await graph.invoke({}, thread);
  await client.database(await checkpointer.databaseName(id)).takeLease("run", { ttlMs: 1 });
  await expect.poll(() => checkpointer.status(id), PATIENTLY).toBe("died");
  await graph.invoke(null, thread);
  expect(await checkpointer.status(id)).toBe("idle");
});

test("a run keeps its lease through the death of its database's owner", async () => {
  const fleet = await localFleet();
  onTestFinished(fleet.stop);
  const own = new Client(fleet.urls);
  const saver = new RoostSaver(own);
  const { graph, thread, finish } = await approved(saver);
  const db = own.database(await saver.databaseName(thread.configurable.thread_id));
  const owner = (await db.execute("SELECT roost_owner()")).rows[0]?.[0];
  process.kill(Number(fleet.nodes.find(({ name }) => name === owner)?.pid), "SIGKILL");
  await expect(graph.invoke(yes, thread)).rejects.toMatchObject(held);
  await finish();
});

test("the lease costs a turn no request, and a lost reply loses no lease", async () => {
  lingerLong();
  const [proxy, thread] = [await startProxy(), newThread()];
  const saver = new RoostSaver(new Client(proxy.url));
  const graph = asker().compile({ checkpointer: saver });
  const keys = new Set<string | undefined>();
  proxy.judge = async () => {
    const key = proxy.seen.at(-1)?.headers["idempotency-key"];
    const isFirst = !keys.has(key);
    keys.add(key);
    return isFirst ? LOST_REPLY : undefined;
  };
  for (const input of [{}, yes, {}, yes]) await graph.invoke(input, thread);
  expect(proxy.seen.filter(({ body }) => !body.includes("requests"))).toEqual([]);
  expect(await saver.status(thread.configurable.thread_id)).toBe("idle");
});

test("a renewal that comes after the last save does not fail the run", async () => {
  lingerLong();
  const proxy = await startProxy();
  const isRenewal = ({ body }: { body: string }) => body.includes('"fence"');
  proxy.judge = async () => {
    const [request, before] = [proxy.seen.at(-1), proxy.seen.filter(isRenewal).length];
    if (!request?.headers["roost-lease"]?.endsWith("=0ms")) return undefined;
    // The save is applied, and its repeat is answered only after a renewal has been refused.
    proxy.judge = async (body) => {
      if (body === request.body)
        await vi
          .waitUntil(() => proxy.seen.filter(isRenewal).length > before, PATIENTLY)
          .then(() => sleep(200));
      return undefined;
    };
    return LOST_REPLY;
  };
  const graph = planner().compile({
    checkpointer: new RoostSaver(new Client(proxy.url), { leaseMs: 1500 }),
  });
  expect(await graph.invoke({}, newThread())).toEqual({ log: ["planned", "acted"] });
  expect(proxy.seen.some(isRenewal)).toBe(true);
});

test("the lease is held until a result that was held back is saved", async () => {
  const [act, thread] = [vi.fn(), newThread()];
  const db = client.database(await checkpointer.databaseName(thread.configurable.thread_id));
  class Trailing extends RoostSaver {
    override async putWrites(...args: Parameters<RoostSaver["putWrites"]>) {
      if (act.mock.calls.length > 0) {
        await expect(sleep(300).then(() => db.takeLease("run"))).rejects.toMatchObject(held);
      }
      return super.putWrites(...args);
    }
  }
  const graph = planner(act).compile({ checkpointer: new Trailing(client) });
  expect(await graph.invoke({}, thread)).toEqual({ log: ["planned", "acted"] });
});

test("whoever is shown the last question can answer it at once", async () => {
  const graph = new StateGraph(State)
    .addNode({ a: () => ({ log: [interrupt(1)] }), b: () => ({ log: [interrupt(2)] }) })
    .addEdge(START, "a")
    .addEdge(START, "b")
    .compile({ checkpointer });
  const [thread, answers] = [newThread(), [] as unknown[]];
  for await (const _ of await graph.stream({}, thread)) {
    if (answers.length === 0) answers.push(await graph.invoke(yes, thread));
  }
  expect(answers).toEqual([{ log: ["yes", "yes"] }]);
});

test("a run that fails, is aborted or is left unread gives its thread up", async () => {
  const [thread, stop] = [newThread(), new AbortController()];
  const status = () => checkpointer.status(thread.configurable.thread_id);
  const turn = (act: () => unknown) => planner(act).compile({ checkpointer });
  await expect(turn(() => Promise.reject(new Error("down"))).invoke({}, thread)).rejects.toThrow(
    "down",
  );
  expect(await status()).toBe("failed");
  const hanging = turn(() => new Promise(() => stop.abort()));
  await expect(hanging.invoke({}, { ...thread, signal: stop.signal })).rejects.toThrow(/abort/i);
  expect(await status()).not.toBe("running");
  for await (const _ of await turn(() => sleep(50)).stream({}, thread)) break;
  await expect.poll(status, { timeout: 20_000 }).not.toBe("running");
  await all(await turn(() => {}).stream({}, thread));
  expect(await status()).toBe("idle");
});

test.for(["SIGKILL", "SIGSTOP"] as const)(
  "after a worker's %s, another takes over once its lease has lapsed",
  async (signal) => {
    const [act, thread, said] = [vi.fn(), newThread(), [] as unknown[]];
    const [graph, id] = [asker(act).compile({ checkpointer }), thread.configurable.thread_id];
    await graph.invoke({}, thread);
    const args = [String(inject("urls")[0]), id, String(SHORT_MS)];
    const worker = fork(new URL("worker.js", import.meta.url), args, {
      stdio: "ignore",
      execArgv: [],
    });
    onTestFinished(() => void worker.kill("SIGKILL"));
    worker.on("message", (word) => said.push(word));
    await vi.waitUntil(() => said.length, PATIENTLY);
    worker.kill(signal);
    await expect.poll(() => checkpointer.status(id), PATIENTLY).toBe("died");
    await expect(graph.invoke(new Command({ resume: "no" }), thread)).rejects.toThrow(
      "ANSWER_IN_USE",
    );
    await expect(graph.invoke(yes, thread)).rejects.toThrow("WORKER_DIED");
    expect(await graph.invoke(null, thread)).toEqual({ log: ["yes"] });
    expect([act.mock.calls, await checkpointer.status(id)]).toEqual([[["yes"]], "idle"]);
    if (signal === "SIGKILL") return;
    worker.send("go on");
    worker.kill("SIGCONT");
    await once(worker, "disconnect");
    expect(said).toEqual(["begun", "FENCED"]);
  },
);

test.for([1, 17 << 20])(
  "an edit of %i bytes fences a dead worker, and leaves its run to be resumed",
  async (size) => {
    const [graph, thread] = [planner().compile({ checkpointer }), newThread()];
    const id = thread.configurable.thread_id;
    const database = client.database(await checkpointer.databaseName(id));
    await graph.invoke({}, { ...thread, interruptBefore: ["tool"] });
    const fence = await database.takeLease("run", { ttlMs: 1 });
    await expect.poll(() => checkpointer.status(id), PATIENTLY).toBe("died");
    const edit = (word: string) => ({ updates: [{ values: { log: [word] }, asNode: "plan" }] });
    await graph.bulkUpdateState(thread, [
      edit(randomBytes(size).toString("base64")),
      edit("second"),
    ]);
    expect(await checkpointer.status(id)).toBe("died");
    await expect(database.renewLease("run", fence)).rejects.toThrow("FENCED");
    expect((await graph.invoke(null, thread)).log.slice(2)).toEqual(["second", "acted"]);
    expect(await checkpointer.status(id)).toBe("idle");
  },
);

test("a run whose result was not answered leaves its lease to lapse", async () => {
  const [proxy, thread] = [await startProxy(), newThread()];
  const saver = new RoostSaver(new Client(proxy.url), { leaseMs: 600_000 });
  const send = vi.fn(() => proxy.faults.push({}, refusal(401, "TOKEN_EXPIRED")));
  const graph = asker(send).compile({ checkpointer: saver });
  await graph.invoke({}, thread);
  await expect(graph.invoke(yes, thread)).rejects.toMatchObject({ name: "OutcomeUnknown" });
  await expect(graph.invoke(yes, thread)).rejects.toMatchObject(held);
  expect(await saver.status(thread.configurable.thread_id)).toBe("running");
  expect(send).toHaveBeenCalledTimes(1);
});
