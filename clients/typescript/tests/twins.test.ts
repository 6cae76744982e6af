// Equal calls that differ only in hidden state. `test_langgraph_twins.py` tries the same in Python.

import { AsyncLocalStorage } from "node:async_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { Command, getConfig, interrupt, START, StateGraph, task } from "@langchain/langgraph";
import { tool } from "langchain";
import { expect, test } from "vitest";
import { z } from "zod";
import { all, newThread, State } from "./graphs.js";
import { knownBug } from "./known-bugs.js";
import { checkpointer } from "./shared-saver.js";

type Work = (payee: string) => unknown;
type Pay = (payee: string) => Promise<void>;
const currentPayee = new AsyncLocalStorage<string>();

class Account {
  readonly #payee: string;
  constructor(payee: string) {
    this.#payee = payee;
  }
  get payee() {
    return this.#payee;
  }
}

const only = (node: () => unknown) =>
  new StateGraph(State).addNode("node", node as never).addEdge(START, "node");

/** Gives a function that has `work` done for a payee, whom no argument's data names. */
function hiding(kind: string, work: Work): Work {
  const byAccount = task("pay", (it: Account) => work(it.payee));
  const byCallback = task("pay", (it: () => unknown) => it());
  const byContext = task("pay", () => work(String(currentPayee.getStore())));
  const subgraph = (payee: () => string) => only(() => ({ log: [work(payee())] })).compile();
  const configured = subgraph(() => getConfig().configurable?.payee);
  const withContext = subgraph(() => Object(getConfig()).context.payee);
  const last = async (graph: typeof configured, options = {}) =>
    (await graph.invoke({}, options)).log.at(-1);
  const calls: Record<string, Work> = {
    "a captured variable": (it) => task("pay", () => work(it))(),
    "an object": (it) => byAccount(new Account(it)),
    "a callback": (it) => byCallback(() => work(it)),
    "a subgraph's nodes": (it) => last(subgraph(() => it)),
    "a subgraph's config": (payee) => last(configured, { configurable: { payee } }),
    "a subgraph's context": (payee) => last(withContext, { context: { payee } }),
    "an AsyncLocalStorage": (it) => currentPayee.run(it, byContext),
  };
  return calls[kind] as Work;
}

const TASKS = ["a captured variable", "an object", "a callback"];
const KINDS = [...TASKS, "a subgraph's nodes", "a subgraph's config", "a subgraph's context"];

/** Begins a branch for each payee. They reach their calls in this order, one after another. */
function branches(order: string[], pay: Pay): Promise<void>[] {
  const waiting = [...order];
  return order.toSorted().map(async (payee) => {
    do await sleep(5);
    while (waiting[0] !== payee);
    await pay(payee);
    waiting.shift();
  });
}

async function inLoop(order: string[], pay: Pay): Promise<void> {
  for (const payee of order) await pay(payee);
}

const SHAPES: Record<string, (order: string[], pay: Pay) => Promise<unknown>> = {
  "Promise.all": async (order, pay) => await Promise.all(branches(order, pay)),
  "awaited in turn": async (order, pay) => {
    for (const branch of branches(order, pay)) await branch;
  },
  "never awaited": (order, pay) =>
    new Promise((resolve) => {
      let left = order.length;
      const last = async (payee: string) => {
        await pay(payee);
        if (--left === 0) setTimeout(resolve);
      };
      branches(order, last);
    }),
  "a loop": inLoop,
  "a tool's loop": (order, pay) =>
    tool(() => inLoop(order, pay).then(String), { name: "all", schema: z.object({}) }).invoke({}),
  "one burst": (order, pay) => Promise.all(order.map(pay)),
};

/** Runs a node twice. Gives what its second run heard, and that run's refusal. */
async function resumed(shape: string, call: Work, orders: string[], firstWay = "invoke") {
  const [heard, thread] = [[] as unknown[][], newThread()];
  const pay: Pay = async (payee) => {
    try {
      heard.push([payee, await call(payee)]);
    } catch {
      // A refusal ends the run all the same.
    }
  };
  const graph = only(async () => {
    heard.length = 0;
    await SHAPES[shape]?.(String(orders.shift()).split(" "), pay);
    return interrupt("done?") && {};
  }).compile({ checkpointer });
  const first =
    firstWay === "invoke"
      ? graph.invoke({}, thread)
      : all(graph.streamEvents({}, { ...thread, version: "v2" }));
  // A task's error fails its run, even if its caller catches that.
  const given = await first.then(
    () => new Command({ resume: "yes" }),
    (error) => (error.message === "down" ? null : Promise.reject(error)),
  );
  const ended = await graph.invoke(given as never, thread).catch((it) => it);
  return [heard, ended.code] as const;
}

const swapped = () => ["ann bob", "bob ann"];
const each = (shapes: string[], kinds: string[]) =>
  shapes.flatMap((shape) => kinds.map((kind) => [shape, kind] as const));

test.for(each(["Promise.all", "awaited in turn"], KINDS))(
  "branches get none of the results that differ: %s, %s",
  async ([shape, kind]) => {
    for (const orders of [swapped(), swapped().reverse()]) {
      expect(await resumed(shape, hiding(kind, String), orders)).toEqual([[], "CALL_IN_DOUBT"]);
    }
  },
);

test.for(KINDS)("nor the only one, if the other call has failed: %s", async (kind) => {
  const call = hiding(kind, (payee) => {
    if (payee === "bob") throw new Error("down");
    return "paid";
  });
  expect(await resumed("Promise.all", call, swapped())).toEqual([[], "CALL_IN_DOUBT"]);
});

test.for(TASKS)("they get results that are all equal: %s", async (kind) => {
  const paid: string[] = [];
  const call = hiding(kind, (it) => paid.push(it) && "paid");
  const [heard, code] = await resumed("Promise.all", call, swapped());
  expect([heard.join(" "), code, paid]).toEqual(["bob,paid ann,paid", undefined, ["ann", "bob"]]);
});

test("but a branch that had made no call does not", async () => {
  const call = hiding("a captured variable", () => "paid");
  const [heard, code] = await resumed("Promise.all", call, ["ann bob", "cat ann bob"]);
  expect([heard, code]).toEqual([[], "CALL_IN_DOUBT"]);
});

test.for(each(["a loop", "a tool's loop", "one burst", "awaited in turn"], KINDS))(
  "calls whose order is certain get their results: %s, %s",
  async ([shape, kind]) => {
    for (const way of ["invoke", "streamEvents"]) {
      const orders = ["ann bob cat", "ann bob cat"];
      const [heard, code] = await resumed(shape, hiding(kind, String), orders, way);
      expect([heard.sort().join(" "), code]).toEqual(["ann,ann bob,bob cat,cat", undefined]);
    }
  },
);

test.for(["a task", "a subgraph"])(
  "branches whose calls differ in nothing get one result each: %s",
  async (kind) => {
    const [samples, model] = [["1", "2"], new Account("shared")];
    const sample = (_?: unknown) => ({ log: [samples.shift()] });
    const [draw, graph] = [task("draw", sample), only(sample).compile()];
    const call = () => (kind === "a task" ? draw(model) : graph.invoke({}));
    const [heard, code] = await resumed("Promise.all", call, ["ann bob", "ann bob"]);
    expect([heard.flatMap(([, it]) => Object(it).log), code]).toEqual([["1", "2"], undefined]);
  },
);

// journal/bugs/saves_reorder_parallel_calls.md
for (const [shape, kind, before] of [
  ["a loop", "a captured variable", "ann bob"],
  ["never awaited", "a captured variable", "ann bob"],
  ["Promise.all", "a subgraph's nodes", "ann"],
  ["Promise.all", "an AsyncLocalStorage", "ann bob"],
] as const) {
  knownBug(`no call gets another's result: ${shape}, ${kind}`, /swapped/, async () => {
    const [heard] = await resumed(shape, hiding(kind, String), [before, "bob ann"]);
    expect(
      heard.filter(([payee, result]) => payee !== result),
      "swapped",
    ).toEqual([]);
  });
}
