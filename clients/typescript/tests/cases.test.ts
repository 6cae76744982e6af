// The table of cases that both savers run: `saver-cases.json`.

import { AsyncResource } from "node:async_hooks";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { type BaseCheckpointSaver, MemorySaver } from "@langchain/langgraph";
import { describe, expect, inject, type TestContext, test, vi } from "vitest";
import { Client, Conflict, type Database } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { Death, Disturbed } from "./disturbed.js";
import { all, newThread } from "./graphs.js";
import { LOST_REPLY, startProxy } from "./proxy.js";
import { build, CASES, type Durability, type Shape, stateOf, type Turn, take } from "./shapes.js";

const client = new Client(inject("urls"));
const plain = new RoostSaver(client);
// Outside any run's context, where a rival would pass for a subgraph.
const elsewhere = new AsyncResource("elsewhere");

/** Its renewals never arrive, as if its worker were paused. */
class Lapsing extends Client {
  override database(name: string) {
    return Object.assign(super.database(name), { renewLease: async () => {} });
  }
}

/** All that a user sees of the last turn. */
async function undisturbed(shape: Shape, saver: BaseCheckpointSaver, durability: Durability) {
  const [acts, config] = [[] as string[], newThread()];
  const graph = build(shape.graph, saver, (name) => acts.push(name));
  let returned: unknown;
  for (const turn of shape.turns) {
    acts.length = 0;
    returned = await take(graph, turn, config, durability);
  }
  const history = (await all(graph.getStateHistory(config))).map((it) => [it.values, it.next]);
  return { returned, acts: acts.sort(), state: await stateOf(graph, config), history };
}

async function contents(database: Database) {
  const tables = await database.execute("SELECT name FROM sqlite_schema WHERE type = 'table'");
  const results = await database.batch(tables.rows.map(([name]) => `SELECT * FROM ${name}`));
  return results.map(({ rows }) => rows.join("\n"));
}

/** Runs the last turn with the event before one save. Says whether it had as many saves as that. */
async function disturb(
  shape: Shape,
  durability: Durability,
  event: string,
  at: number,
  start: Start,
) {
  const [config, turn, other] = [
    newThread(),
    shape.turns.at(-1) as Turn,
    build(shape.graph, plain),
  ];
  const database = client.database(await plain.databaseName(config.configurable.thread_id));
  if (shape.turns.length > 1) await start.database.fork(database.name);
  const [acts, early] = [[] as string[], [] as string[]];
  const noted = { txid: 0, file: new Blob(), contents: [""] };
  const events: Record<string, () => unknown> = {
    "a rival's turn": async () => {
      await vi.waitUntil(async () => (await database.leaseState("run")) !== "held", 60_000);
      await take(other, { input: "rival" }, config, "exit");
    },
    "a deletion": () => database.delete(),
    "a restore": () => database.restore(noted.txid),
    "an import": () => database.importFile(noted.file),
    "a stall": () => sleep(30),
    "a lost reply": () => start.proxy.faults.push(LOST_REPLY),
  };
  const saver =
    event === "a rival's turn"
      ? new Disturbed(new Lapsing(inject("urls")), { leaseMs: 1 })
      : new Disturbed(event === "a lost reply" ? new Client(start.proxy.url) : client);
  saver.isUpdating = turn.update !== undefined;
  saver.before = async (save) => {
    if (event === "the worker's death" && save >= at) throw new Death();
    if (save === at - 1 && event === "a restore")
      noted.txid = Number((await database.execute("SELECT 1")).txid);
    if (save === at - 1 && event === "an import") noted.file = await database.exportFile();
    if (save !== at) return;
    await elsewhere.runInAsyncScope(events[event] as () => unknown);
    noted.contents = await contents(database);
  };
  const graph = build(shape.graph, saver, (name, log) => {
    acts.push(name);
    early.push(
      ...log.filter((it) => !start.log.includes(it) && !saver.durable.includes(`"${it}"`)),
    );
    if (shape.graph !== "parallel" && saver.ended < saver.begun) early.push(name);
  });

  const ended = await take(graph, turn, config, durability).catch((error) => error);
  const [where, { expected }] = [`save ${at}`, start];
  expect(early, `it acted on what was not saved, at ${where}`).toEqual([]);
  if (saver.begun <= at || CASES.events[event] === "goes on") {
    expect([ended, acts.sort()], where).toEqual([expected.returned, expected.acts]);
    expect(await stateOf(other, config), where).toEqual(expected.state);
  } else if (CASES.events[event] === "is refused") {
    expect([ended, saver.ended]).toEqual([expect.any(Conflict), at]);
    expect(await contents(database), where).toEqual(noted.contents);
  } else if (turn.update) {
    expect(ended).toBeInstanceOf(Death);
    expect((await stateOf(other, config)).log).toEqual([
      ...start.log,
      ...Array(at).fill(turn.update),
    ]);
  } else {
    expect(ended).toBeInstanceOf(Death);
    if (!turn.input && String((await stateOf(other, config)).asks) === String(start.asks)) {
      const again = newThread();
      await database.fork(await plain.databaseName(again.configurable.thread_id));
      await take(other, turn, again);
      expect(await stateOf(other, again), `answered again, ${where}`).toEqual(expected.state);
    }
    if (await plain.getTuple(config)) await other.invoke(null, config);
    const { log, asks } = await stateOf(other, config);
    if (!log.includes(Object.values(turn).join()) && String(asks) === String(start.asks)) {
      expect(acts, `what it acted on is lost, at ${where}`).toEqual([]);
      await take(other, turn, config);
    }
    expect(await stateOf(other, config), where).toEqual(expected.state);
  }
  return saver.begun > at;
}

type Start = Awaited<ReturnType<typeof takeEarlierTurns>>;

async function takeEarlierTurns(shape: Shape, durability: Durability, context: TestContext) {
  const [graph, config] = [build(shape.graph, plain), newThread()];
  for (const turn of shape.turns.slice(0, -1)) await take(graph, turn, config, durability);
  return {
    database: client.database(await plain.databaseName(config.configurable.thread_id)),
    ...(await stateOf(graph, config)),
    expected: await undisturbed(shape, new MemorySaver(), durability),
    proxy: await startProxy(context.onTestFinished),
  };
}

for (const [name, shape] of Object.entries(CASES.shapes)) {
  for (const chosen of shape.turns.at(-1)?.update ? [null] : CASES.durabilities) {
    const durability = chosen ?? undefined;
    describe.concurrent(`${name}, under ${chosen ?? "the default"} durability`, () => {
      test("an undisturbed run is as under LangGraph's own saver", async () => {
        // RoostSaver saves each step under any durability, as LangGraph's does by default.
        const expected = await undisturbed(shape, new MemorySaver(), undefined);
        expect(await undisturbed(shape, plain, durability)).toEqual(expected);
      });

      test.for(Object.keys(CASES.events))("%s before each save", async (event, context) => {
        const start = await takeEarlierTurns(shape, durability, context);
        // To undo nothing changes nothing.
        const isEmpty = event === "a deletion" && shape.turns.length === 1;
        let at = Number(isEmpty || event === "a restore" || event === "an import");
        while (await disturb(shape, durability, event, at, start)) at++;
        expect(at).toBeGreaterThan(0);
      });
    });
  }
}

test.for(Object.entries(CASES.stored))(
  "a thread of an earlier release goes on: %s",
  async ([file, shape]) => {
    // That release's tests asked in other words, and an answer goes only to its own question.
    const [graph, config] = [build(shape.graph, plain, undefined, "May I?"), newThread()];
    const database = client.database(await plain.databaseName(config.configurable.thread_id));
    await database.importFile(readFileSync(new URL(`stored/${file}`, import.meta.url)));
    const returned = await take(graph, shape.turns.at(-1) as Turn, config);
    const history = (await all(graph.getStateHistory(config))).map((it) => [it.values, it.next]);
    const expected = await undisturbed(shape, new MemorySaver(), undefined);
    expect([returned, history]).toEqual([expected.returned, expected.history]);
  },
);
