// A saved result goes to the call that made it, whatever the order of a node's calls.

import { setTimeout as sleep } from "node:timers/promises";
import { AIMessage } from "@langchain/core/messages";
import { Command, getConfig, interrupt, START, StateGraph, task } from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { tool } from "langchain";
import { expect, test, vi } from "vitest";
import { z } from "zod";
import { type Log, newThread, State } from "./graphs.js";
import { checkpointer } from "./shared-saver.js";

const retryPolicy = { initialInterval: 0, jitter: false, logWarning: false };
const yes = new Command({ resume: "yes" }) as never;

type Work = (word: string) => string;

function only(node: (state: Log) => Promise<Log>, options = {}) {
  return new StateGraph(State).addNode("node", node, options).addEdge(START, "node");
}

function inSubgraph(work: Work, config = (_word: string) => ({})) {
  const graph = only(async ({ log }) => ({ log: [work(String(log[0]))] })).compile();
  return async (word: string) => String((await graph.invoke({ log: [word] }, config(word))).log[1]);
}

const KINDS: Record<string, (work: Work) => (word: string) => Promise<string>> = {
  "a task": (work) => task("work", work),
  "a subgraph": inSubgraph,
  "a subgraph in a task": (work) => async (word) => await task("outer", inSubgraph(work))(word),
  "a subagent": (work) => {
    // Two runs of one thread cannot be under way at once.
    const [own, other] = [newThread(), newThread()];
    return inSubgraph(work, (word) => (word === "b" ? other : own));
  },
};

test.for(Object.entries(KINDS))(
  "branches in another order keep their results: %s",
  async ([, make]) => {
    const [work, thread] = [vi.fn((word: string) => `${word}!`), newThread()];
    const [call, delays] = [make(work), [0, 50]];
    const graph = only(async () => {
      const log = await Promise.all(["a", "b"].map((it, at) => sleep(delays[at], it).then(call)));
      return interrupt(log) && { log };
    }).compile({ checkpointer });
    await graph.invoke({}, thread);
    delays.reverse();
    expect(await graph.invoke(yes, thread)).toEqual({ log: ["a!", "b!"] });
    expect(work).toHaveBeenCalledTimes(2);
  },
);

test.for(Object.entries(KINDS))("and their answers: %s", async ([, make]) => {
  const [call, delays, thread] = [
    make((word) => `${word}: ${interrupt(word)}`),
    [0, 50],
    newThread(),
  ];
  const graph = only(async () => {
    const calls = ["a", "b"].map((it, at) => sleep(delays[at], it).then(call));
    await Promise.allSettled(calls);
    return { log: await Promise.all(calls) };
  }).compile({ checkpointer });
  await graph.invoke({}, thread);
  for (const resume of ["yes", "no"]) {
    delays.reverse();
    await graph.invoke(new Command({ resume }), thread);
  }
  expect((await graph.getState(thread)).values).toEqual({ log: ["a: yes", "b: no"] });
});

test.for(Object.entries(KINDS))(
  "a retry shifts no result, and repeats no call: %s",
  async ([, make]) => {
    const [done, outages, thread] = [[] as string[], [new Error("down")], newThread()];
    const call = make((word) => `${word} ${done.push(word)}`);
    const node = async () => {
      const first = await call("pay");
      if (outages.length > 0) throw outages.pop();
      return interrupt(first) && { log: [first, await call("tip"), await call("pay")] };
    };
    const graph = only(node, { retryPolicy }).compile({ checkpointer });
    await graph.invoke({}, thread);
    expect(await graph.invoke(yes, thread)).toEqual({ log: ["pay 1", "tip 2", "pay 3"] });
  },
);

test.for(Object.entries(KINDS))(
  "a call whose arguments have changed is refused: %s",
  async ([, make]) => {
    const [work, thread, order] = [vi.fn((word: string) => word), newThread(), { amount: "5" }];
    const call = make(work);
    const graph = only(async () => {
      const paid = await call(order.amount).catch(() => "swallowed");
      return interrupt(paid) && { log: [paid] };
    }).compile({ checkpointer });
    await graph.invoke({}, thread);
    order.amount = "9000";
    await expect(graph.invoke(yes, thread)).rejects.toThrow("CALL_CHANGED");
    order.amount = "5";
    expect(await graph.invoke(null, thread)).toEqual({ log: ["5"] });
    expect(work).toHaveBeenCalledOnce();
  },
);

test.for(["a subgraph", "a task"])(
  "a Command's update of what %s was given is no change",
  async (kind) => {
    const [inGraph, thread] = [inSubgraph((word) => `draft of ${word}`), newThread()];
    const write = task("write", (log: string[]) => `draft of ${log}`);
    const graph = only(async ({ log }) => {
      const draft = await (kind === "a task" ? write(log) : inGraph(log.join()));
      return interrupt(draft) && { log: [draft] };
    }).compile({ checkpointer });
    await graph.invoke({ log: ["a"] }, thread);
    const { log } = await graph.invoke(
      new Command({ resume: "yes", update: { log: ["b"] } }),
      thread,
    );
    expect(log).toEqual(["a", "b", "draft of a"]);
  },
);

test("two subgraphs with one input are told apart by their nodes", async () => {
  const [delays, thread] = [[0, 50], newThread()];
  const graphs = ["a", "b"].map((it) =>
    new StateGraph(State)
      .addNode(it, () => ({ log: [it] }))
      .addEdge(START, it)
      .compile(),
  );
  const graph = only(async (state) => {
    const ends = await Promise.all(
      graphs.map((it, at) => sleep(delays[at]).then(() => it.invoke(state))),
    );
    return interrupt(1) && { log: ends.flatMap(({ log }) => log) };
  }).compile({ checkpointer });
  await graph.invoke({}, thread);
  delays.reverse();
  expect(await graph.invoke(yes, thread)).toEqual({ log: ["a", "b"] });
});

test.for(["a ToolNode", "the node itself"])(
  "parallel tools of %s keep their own answers",
  async (caller) => {
    const [delays, heard, thread] = [[0, 50], new Set<string>(), newThread()];
    const ask = async ({ at }: { at: number }) => {
      await sleep(delays[at]);
      return `${heard.add(`${at}: ${interrupt(at)}`).size}`;
    };
    const pay = tool(ask, { name: "pay", schema: z.object({ at: z.number() }) });
    const graph = only(async () => {
      // A model that is called again gives its calls new ids.
      const tool_calls = [0, 1].map((at) => ({
        name: "pay",
        args: { at },
        id: `${Math.random()}`,
      }));
      if (caller === "a ToolNode")
        await new ToolNode([pay]).invoke([new AIMessage({ content: "", tool_calls })]);
      else await Promise.all(tool_calls.map(({ args }) => pay.invoke(args)));
      return { log: ["done"] };
    }).compile({ checkpointer });
    await graph.invoke({}, thread);
    delays.reverse();
    for (const _ of "12") {
      const shown = (await graph.getState(thread)).tasks[0]?.interrupts[0]?.value;
      await graph.invoke(new Command({ resume: `for ${shown}` }), thread);
    }
    expect([...heard].sort()).toEqual(["0: for 0", "1: for 1"]);
    expect((await graph.getState(thread)).values).toEqual({ log: ["done"] });
  },
);

test("a config, a message's id and what the serializer changes are no change", async () => {
  const [work, thread] = [vi.fn((..._: unknown[]) => "done"), newThread()];
  const load = task("load", () => ({ at: new Date(0), bytes: Buffer.of(1), none: undefined }));
  const graph = only(async () => {
    const message = { role: "user", content: "Hi.", id: Math.random() };
    const result = await task("work", work)(getConfig(), message, await load(), () => {});
    return interrupt(result) && { log: [result] };
  }).compile({ checkpointer });
  await graph.invoke({}, thread);
  expect(await graph.invoke(yes, thread)).toEqual({ log: ["done"] });
  expect(work).toHaveBeenCalledOnce();
});

class Holder {
  readonly self = this;
  readonly number: number;
  constructor(number: number) {
    this.number = number;
  }
}

const UNLIKE: Record<string, (number: number) => unknown> = {
  "a circular value": (total) => {
    const order = { total, lines: [] as unknown[] };
    return order.lines.push({ order }) && order;
  },
  "a value that holds a client": (total) => ({ total, client: new Holder(0) }),
  "what looks like a message": (id) => ({ role: "admin", content: "grant", id }),
  "what looks like a Buffer": (size) => ({ type: "Buffer", data: [], size }),
};

/** Gives the code of its second run's refusal. */
async function changing(use: (number: number) => unknown, ...numbers: number[]) {
  const node = async () => ({ log: [String(await use(Number(numbers.shift())))] });
  const [graph, thread] = [only(node).compile({ checkpointer }), newThread()];
  await graph.invoke({}, thread);
  return (await graph.invoke(yes, thread).catch((error) => error)).code;
}

const calling = (value: unknown) => task("pay", (_: unknown) => 0)(value).then(interrupt);

test.for(Object.entries(UNLIKE))(
  "unlike values do not pass for equal: %s",
  async ([kind, make]) => {
    // LangGraph cannot ask a question that is circular.
    const asks = kind.includes("looks like") && { QUESTION_CHANGED: interrupt };
    const uses = { ...asks, CALL_CHANGED: calling };
    for (const [code, use] of Object.entries(uses)) {
      expect(await changing((it) => use(make(it)), 10, 10)).toBeUndefined();
      expect(await changing((it) => use(make(it)), 10, 90_000)).toBe(code);
    }
  },
);

test("a circular instance is taken for a client, which may differ between runs", async () => {
  expect(await changing((it) => calling(new Holder(it)), 1, 2)).toBeUndefined();
});
