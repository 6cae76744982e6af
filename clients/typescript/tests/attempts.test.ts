// Timeouts, retries and queues. `test_langgraph_attempts.py` tries the same in Python.

import { AsyncResource } from "node:async_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { DynamicStructuredTool } from "@langchain/core/tools";
import { getConfig, NodeTimeoutError, START, StateGraph, task } from "@langchain/langgraph";
import { tool } from "langchain";
import { beforeEach, expect, inject, onTestFinished, test, vi } from "vitest";
import { z } from "zod";
import { Client } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { graphOf } from "../src/langgraph/runs.js";
import { Disturbed } from "./disturbed.js";
import { newThread, planner, State } from "./graphs.js";
import { knownBug } from "./known-bugs.js";

const client = new Client(inject("urls"));
const retryPolicy = { initialInterval: 0, jitter: false, logWarning: false };

// LangChain logs each error that a callback raises.
beforeEach(() => vi.spyOn(console, "error").mockImplementation(() => {}).mockRestore);

type Step = () => Promise<object>;
const both = (plan: Step, pay: Step) =>
  new StateGraph(State).addSequence({ plan, pay }).addEdge(START, "plan").compile();
const deafTool = (func: Step) =>
  new DynamicStructuredTool({ func, name: "pay", description: "Pays.", schema: z.object({}) });
const WORK = {
  tasks: (plan: Step, pay: Step) => task("plan", plan)().then(task("pay", pay)),
  "a subgraph": (plan: Step, pay: Step) => both(plan, pay).invoke({}),
  "a subagent": (plan: Step, pay: Step) => both(plan, pay).invoke({}, newThread()),
  "a tool that ignores signals": (plan: Step, pay: Step) =>
    plan().then(() => deafTool(pay).invoke({})),
  "a tool": (plan: Step, pay: Step) =>
    plan().then(() => tool(pay, { name: "pay", schema: z.object({}) }).invoke({})),
};

function run(node: Step, options: object, checkpointer = new RoostSaver(client), config = {}) {
  const builder = new StateGraph(State).addNode("node", node, options).addEdge(START, "node");
  return builder.compile({ checkpointer }).invoke({}, { ...newThread(), ...config });
}

const step = () => vi.fn(async () => ({}));

const TIMEOUT_MS = 200;

/** Holds the time that timeouts see, so a busy machine times nothing out. The result lets some pass. */
function holdTime() {
  let now = Date.now();
  const held = vi.spyOn(Date, "now").mockImplementation(() => now);
  onTestFinished(() => held.mockRestore());
  return async (ms: number) => {
    for (const end = now + ms; now < end; now += 10) await sleep(10);
  };
}

test.for([
  ["tasks", "runTimeout"],
  ["tasks", "idleTimeout"],
  ["a subgraph", "runTimeout"],
  ["a subgraph", "idleTimeout"],
] as const)("a stalled save in %s does not count in its caller's %s", async ([kind, limit]) => {
  const [saver, plan, pay, stalls] = [new Disturbed(client), step(), step(), [1.5 * TIMEOUT_MS]];
  const pass = holdTime();
  saver.before = () => pass((plan.mock.calls.length && stalls.pop()) ?? 0);
  const node = vi.fn(() => WORK[kind](plan, pay));
  await run(node, { timeout: { [limit]: TIMEOUT_MS }, retryPolicy }, saver);
  for (const each of [node, plan, pay]) expect(each).toHaveBeenCalledOnce();
});

test.for(Object.entries(WORK))(
  "nothing starts for an attempt that has timed out: %s",
  async ([, work]) => {
    const [pay, pass] = [step(), holdTime()];
    let [isRetried, hasEnded] = [false, false];
    const plan = vi.fn(() =>
      pass(TIMEOUT_MS).then(() => vi.waitUntil(() => isRetried && {}, 60_000)),
    );
    const steps = task("steps", () =>
      work(plan, pay).finally(() => {
        hasEnded = true;
      }),
    );
    const node = async () => {
      if (plan.mock.calls.length === 0) await steps();
      isRetried = true;
      return vi.waitUntil(() => hasEnded && { log: ["retried"] }, 60_000);
    };
    expect(await run(node, { timeout: TIMEOUT_MS, retryPolicy })).toEqual({ log: ["retried"] });
    expect(pay).not.toHaveBeenCalled();
  },
);

/** Aborts a run in its node's `plan`, which returns once that run has ended. */
async function abortIn(node: (plan: Step) => Promise<object>) {
  const stop = new AbortController();
  const plan = () => {
    const { run } = Object(graphOf(getConfig()));
    stop.abort();
    return vi.waitUntil(() => run.isOver && {}, 60_000);
  };
  await expect(run(() => node(plan), {}, undefined, { signal: stop.signal })).rejects.toThrow(
    /abort/i,
  );
}

test.for(["a subgraph", "a subagent", "a tool that ignores signals"] as const)(
  "nothing starts after an aborted run has ended: %s",
  async (kind) => {
    const [pay, ends] = [step(), [] as Promise<object>[]];
    await abortIn((plan) => {
      const work = WORK[kind](plan, pay);
      ends.push(work);
      return work;
    });
    await expect(ends[0]).rejects.toThrow(/abort/i);
    expect(pay).not.toHaveBeenCalled();
  },
);

test("a queue that outlives an aborted node can call a tool, with its job's config", async () => {
  const [pay, queues] = [step(), [] as AsyncResource[]];
  await abortIn((plan) => {
    queues.push(new AsyncResource("queue"));
    return plan();
  });
  const enqueue = (config: object) =>
    queues[0]?.runInAsyncScope(() => deafTool(pay).invoke({}, config));
  await run(async () => Object(await enqueue(getConfig())), {});
  expect(pay).toHaveBeenCalledOnce();
});

test("a signal does not keep a run that has ended in memory", async () => {
  setFlagsFromString("--expose-gc");
  const [collect, shutdown, runs] = [
    runInNewContext("gc"),
    new AbortController(),
    [] as WeakRef<object>[],
  ];
  const node = async () => {
    runs.push(new WeakRef(Object(graphOf(getConfig())).run));
    return {};
  };
  for (let i = 0; i < 10; i++) await run(node, {}, undefined, { signal: shutdown.signal });
  const kept = () => {
    collect();
    return runs.filter((it) => it.deref()).length;
  };
  // A connection or a timer keeps the context of the run that began it.
  await expect.poll(kept, { timeout: 30_000 }).toBeLessThan(runs.length);
  shutdown.abort();
});

test.for(["runTimeout", "idleTimeout"])("a node that hangs still meets its %s", async (limit) => {
  const node = () => task("plan", step())().then(() => new Promise<object>(() => {}));
  await expect(run(node, { timeout: { [limit]: 100 } })).rejects.toThrow(NodeTimeoutError);
});

test("a node may call a task to make up for one that has failed", async () => {
  const [pay, refund] = [task("pay", () => Promise.reject(new Error("no funds"))), step()];
  await expect(run(() => pay().catch(task("refund", refund)), {})).rejects.toThrow("no funds");
  expect(refund).toHaveBeenCalledOnce();
});

test.for([0, 1, 2, 3])("the turn after an aborted one is not refused: save %i", async (at) => {
  const [slow, next] = [new Disturbed(client), new Disturbed(client)];
  const [thread, stop] = [newThread(), new AbortController()];
  slow.before = async (save) => {
    if (save === at) await sleep(200, stop.abort());
  };
  next.before = async () => void (await vi.waitUntil(() => slow.ended > at, 60_000));
  const turn = (checkpointer: RoostSaver, options = {}) =>
    planner()
      .compile({ checkpointer })
      .invoke({}, { ...thread, ...options });
  await expect(turn(slow, { signal: stop.signal })).rejects.toThrow(/abort/i);
  expect((await turn(next)).log).toContain("acted");
});

/** The ids of the tasks that pay, if a second worker resumes while the first is in its node. */
async function paymentsInATakeover() {
  const [tasks, thread, elsewhere] = [[] as unknown[], newThread(), new AsyncResource("elsewhere")];
  const pay = async (): Promise<void> => {
    if (tasks.push(getConfig().executionInfo?.taskId) > 1) return;
    await elsewhere.runInAsyncScope(() => graph.invoke(null, thread)).catch(() => {});
  };
  const graph = planner(pay).compile({ checkpointer: new RoostSaver(client) });
  await graph.invoke({}, thread).catch(() => {});
  return tasks;
}

test("a worker that resumes does not run the node that another is in", async () => {
  expect(await paymentsInATakeover()).toHaveLength(1);
});

test("an aborted run does not write back a thread that is deleted next", async () => {
  const [checkpointer, thread, stop] = [new Disturbed(client), newThread(), new AbortController()];
  checkpointer.before = async (save) => {
    if (save === 0) await sleep(200, stop.abort());
  };
  const graph = planner().compile({ checkpointer });
  await expect(graph.invoke({}, { ...thread, signal: stop.signal })).rejects.toThrow(/abort/i);
  await checkpointer.deleteThread(thread.configurable.thread_id);
  expect(await checkpointer.getTuple(thread)).toBeUndefined();
});

test("a turn that a node leaves for after its run is a run of its own", async () => {
  const [thread, late, over] = [newThread(), [] as Promise<{ log: string[] }>[], { isSo: false }];
  const turn = (): Promise<{ log: string[] }> => graph.invoke({}, thread);
  const graph = planner(() => {
    if (late.length === 0) late.push(vi.waitUntil(() => over.isSo, 60_000).then(turn));
  }).compile({ checkpointer: new RoostSaver(client) });
  await turn();
  await turn();
  over.isSo = true;
  expect((await late[0])?.log).toHaveLength(6);
  expect((await graph.getState(thread)).values.log).toHaveLength(6);
});

test("a read after an abort waits for a subgraph's saves too", async () => {
  const [saver, thread, stop] = [new Disturbed(client), newThread(), new AbortController()];
  const plan = step();
  // Only the subgraph's saves are slow, so that the root's do not queue behind them.
  class Split extends RoostSaver {
    override putWrites(...args: Parameters<RoostSaver["putWrites"]>) {
      return args[0].configurable?.checkpoint_ns
        ? saver.putWrites(...args)
        : super.putWrites(...args);
    }
  }
  saver.before = async () => {
    if (plan.mock.calls.length > 0) await sleep(500, stop.abort());
  };
  const [checkpointer, config] = [new Split(client), { ...thread, signal: stop.signal }];
  const aborted = run(() => WORK["a subgraph"](plan, step()), {}, checkpointer, config);
  await expect(aborted).rejects.toThrow(/abort/i);
  // Time for the root's loop to end.
  await sleep(150);
  await checkpointer.getTuple(thread);
  expect(saver.ended).toBe(saver.begun);
});

// See journal/bugs/subgraph_stores_whole_list.md.
knownBug(
  "a subgraph stores only what it adds to its parent's list",
  /to be less than 50000/,
  async () => {
    const [checkpointer, thread] = [new RoostSaver(client), newThread()];
    const builder = new StateGraph(State).addNode("sub", (state) =>
      both(step(), step())
        .invoke(state)
        .then(() => ({})),
    );
    const graph = builder.addEdge(START, "sub").compile({ checkpointer });
    const database = client.database(
      await checkpointer.databaseName(thread.configurable.thread_id),
    );
    const size = async () =>
      Number((await database.execute("SELECT sum(length(data)) FROM pieces")).rows[0]?.[0]);
    await graph.invoke({ log: ["x".repeat(100_000)] }, thread);
    const before = await size();
    await graph.invoke({ log: ["more"] }, thread);
    expect((await size()) - before).toBeLessThan(50_000);
  },
);

test.for(["is never saved", "has its own thread"])(
  "after an abort, no tool starts in a subgraph that %s",
  async (kind) => {
    const [pay, stop, ends] = [step(), new AbortController(), [] as Promise<object>[]];
    const node = () => {
      const { run } = Object(graphOf(getConfig()));
      const plan = () =>
        sleep(0, stop.abort()).then(() => vi.waitUntil(() => run.isOver && {}, 60_000));
      const work = () => {
        ends.push(WORK["a tool that ignores signals"](plan, pay));
        return ends[0] as Promise<object>;
      };
      const builder = new StateGraph(State).addNode("work", work).addEdge(START, "work");
      if (kind === "is never saved") return builder.compile({ checkpointer: false }).invoke({});
      return builder.compile().invoke({}, newThread());
    };
    await expect(run(node, {}, undefined, { signal: stop.signal })).rejects.toThrow(/abort/i);
    await expect(ends[0]).rejects.toThrow(/abort/i);
    expect(pay).not.toHaveBeenCalled();
  },
);

function withStepTimeout(node: Step, checkpointer: RoostSaver) {
  const builder = new StateGraph(State).addNode("node", node).addEdge(START, "node");
  return Object.assign(builder.compile({ checkpointer }), { stepTimeout: TIMEOUT_MS });
}

test.for(["tasks", "a subgraph"] as const)(
  "a stalled save in %s does not count in a step's timeout",
  async (kind) => {
    const [saver, plan, stalls, pass] = [
      new Disturbed(client),
      step(),
      [5 * TIMEOUT_MS],
      holdTime(),
    ];
    saver.before = () => pass((plan.mock.calls.length && stalls.pop()) ?? 0);
    await withStepTimeout(() => WORK[kind](plan, step()), saver).invoke({}, newThread());
    expect(stalls).toEqual([]);
  },
);

test("a step that is always waiting for a save still meets its timeout", async () => {
  const saver = new Disturbed(client);
  const now = vi.spyOn(Date, "now").mockReturnValue(Date.now());
  onTestFinished(() => now.mockRestore());
  saver.before = async () => void now.mockReturnValue(Date.now() + 500);
  const toil = async () => {
    for (;;) await task("plan", step())();
  };
  const running = withStepTimeout(() => Promise.all([toil(), toil(), toil()]), saver).invoke(
    {},
    newThread(),
  );
  expect(await running.catch((error) => (error.cause ?? error).name)).toBe("TimeoutError");
});

test("a step that hangs still meets its timeout", async () => {
  const node = () => task("plan", step())().then(() => new Promise<object>(() => {}));
  const running = withStepTimeout(node, new RoostSaver(client)).invoke({}, newThread());
  // LangGraph throws the signal's reason, or an error that it has caused.
  expect(await running.catch((error) => (error.cause ?? error).name)).toBe("TimeoutError");
});

test("work that an aborted node detached starts no tool", async () => {
  const [pay, detached] = [step(), [] as Promise<object>[]];
  await abortIn(async (plan) => {
    detached.push(WORK["a tool that ignores signals"](plan, pay));
    return {};
  });
  await Promise.allSettled(detached);
  expect(pay).not.toHaveBeenCalled();
});
