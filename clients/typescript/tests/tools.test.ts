// A tool runs once, whatever becomes of those beside it.

import { execFileSync } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { AIMessage, ToolMessage } from "@langchain/core/messages";
import {
  Command,
  interrupt,
  MessagesAnnotation,
  START,
  StateGraph,
  task,
} from "@langchain/langgraph";
import { ToolNode } from "@langchain/langgraph/prebuilt";
import { tool } from "langchain";
import { expect, inject, test, vi } from "vitest";
import { z } from "zod";
import { RoostSaver } from "../src/langgraph/index.js";
import { newThread, State } from "./graphs.js";
import { checkpointer, client } from "./shared-saver.js";

const schema = z.object({ to: z.string() });

function payer(pay: (to: string, id: string) => unknown) {
  const tools = [
    tool(({ to }, config) => pay(to, String(config.toolCall?.id)), { name: "pay", schema }),
  ];
  return new StateGraph(MessagesAnnotation)
    .addNode("tools", new ToolNode(tools))
    .addEdge(START, "tools");
}

function orders(...payees: string[]) {
  const tool_calls = payees.map((to, at) => ({ name: "pay", args: { to }, id: `${at}` }));
  return { messages: [new AIMessage({ content: "", tool_calls })] };
}

test.for(["a string", "a Command", "a task's result"])(
  "each call of a ToolNode runs once, if others ask: %s",
  async (kind) => {
    const [paid, shown, thread] = [[] as string[], [] as unknown[], newThread()];
    const send = async (to: string) => `receipt ${paid.push(to)}`;
    const graph = payer(async (to, tool_call_id) => {
      if (to === "unasked") await sleep(50);
      else interrupt(tool_call_id);
      const content = await (kind === "a task's result" ? task("send", send) : send)(to);
      const update = { messages: [new ToolMessage({ content, tool_call_id })] };
      return kind === "a Command" ? new Command({ update }) : content;
    }).compile({ checkpointer });
    await graph.invoke(orders("ann", "ann", "bob", "unasked"), thread);
    for (const _ of "123") {
      shown.push((await graph.getState(thread)).tasks[0]?.interrupts[0]?.value);
      await graph.invoke(new Command({ resume: "yes" }), thread);
    }
    expect([shown, paid]).toEqual([
      ["0", "1", "2"],
      ["unasked", "ann", "ann", "bob"],
    ]);
    const messages: ToolMessage[] = (await graph.getState(thread)).values.messages.slice(1);
    expect(messages.map((it) => `${it.tool_call_id}: ${it.content}`)).toEqual([
      "0: receipt 2",
      "1: receipt 3",
      "2: receipt 4",
      "3: receipt 1",
    ]);
  },
);

test("after an edit of a subgraph, an answer goes to the tool that asked", async () => {
  const [delays, paid, thread] = [{ ann: 0, bob: 50 }, [] as string[], newThread()];
  const inner = payer(async (to) => {
    await sleep(Object(delays)[to]);
    return interrupt(to) && `${paid.push(to)}`;
  }).compile();
  const graph = new StateGraph(MessagesAnnotation)
    .addNode("inner", inner)
    .addEdge(START, "inner")
    .compile({ checkpointer });
  await graph.invoke(orders("ann", "bob"), thread);
  const [shown] = (await graph.getState(thread, { subgraphs: true })).tasks;
  expect(shown?.interrupts).toMatchObject([{ value: "ann" }]);
  await graph.updateState(
    Object(shown?.state).config,
    { messages: [{ role: "user", content: "Hurry." }] },
    START,
  );
  Object.assign(delays, { ann: 50, bob: 0 });
  await graph.invoke(new Command({ resume: "yes" }), thread);
  expect(paid).toEqual(["ann"]);
});

test.for(["a node", "a ToolNode in a subgraph"])(
  "a sibling's error neither frees the thread nor drops the work of %s",
  async (kind) => {
    const events = new EventEmitter();
    const began = once(events, "began");
    const pay = vi.fn(async () => "paid");
    pay.mockImplementationOnce(() => {
      events.emit("began");
      return once(events, "end").then(() => "paid");
    });
    const check = vi.fn(async () => ({}));
    check.mockImplementationOnce(() => began.then(() => Promise.reject(new Error("down"))));
    const graph = new StateGraph(MessagesAnnotation)
      .addNode("pay", kind === "a node" ? () => pay().then(() => ({})) : payer(pay).compile())
      .addNode("check", check)
      .addEdge(START, "pay")
      .addEdge(START, "check")
      .compile({ checkpointer });
    const thread = newThread();
    const run = graph.invoke(orders("ann"), thread).catch((error) => error.message);
    await expect
      .poll(async () => (await graph.getState(thread)).tasks.some((it) => it.error), {
        timeout: 60_000,
      })
      .toBe(true);
    expect(await checkpointer.status(thread.configurable.thread_id)).toBe("running");
    events.emit("end");
    expect(await run).toBe("down");
    await graph.invoke(null, thread);
    expect(pay).toHaveBeenCalledOnce();
  },
);

test("a node that has called two subgraphs asks only once both have stopped", async () => {
  const [pay, thread] = [vi.fn(() => sleep(500, "paid")), newThread()];
  const graphs = [payer(pay).compile(), payer((to) => interrupt(to)).compile()];
  const graph = new StateGraph(State)
    .addNode("both", () =>
      Promise.all(graphs.map((it, at) => it.invoke(orders(`${at}`)))).then(() => ({})),
    )
    .addEdge(START, "both")
    .compile({ checkpointer });
  await graph.invoke({}, thread);
  expect(await graph.invoke(new Command({ resume: "yes" }), thread)).toEqual({ log: [] });
  expect(pay).toHaveBeenCalledOnce();
});

test("a retry waits for a task that is still running", async () => {
  const [pay, check] = [vi.fn(() => sleep(300, "paid")), vi.fn(async () => {})];
  check.mockImplementationOnce(() => sleep(50).then(() => Promise.reject(new Error("down"))));
  const node = async () => ({ log: [(await Promise.all([task("pay", pay)(), check()]))[0]] });
  const graph = new StateGraph(State)
    .addNode("node", node, {
      retryPolicy: { initialInterval: 0, jitter: false, logWarning: false },
    })
    .addEdge(START, "node")
    .compile({ checkpointer });
  expect(await graph.invoke({}, newThread())).toEqual({ log: ["paid"] });
  expect(pay).toHaveBeenCalledOnce();
});

test.for<[string, (word: string) => unknown]>([
  ["RegExp", (word) => new RegExp(word)],
  ["Error", (word) => new Error(word)],
  ["URLSearchParams", (word) => new URLSearchParams({ word })],
  ["Headers", (word) => new Headers({ word })],
  ["ArrayBuffer", (word) => new TextEncoder().encode(word).buffer],
])("calls that differ in a %s keep their results", async ([, make]) => {
  const [words, thread] = [["a", "b"], newThread()];
  const node = async () => {
    const log: string[] = [];
    for (const word of words) log.push(await task("echo", (_: unknown) => word)(make(word)));
    return interrupt(0) && { log };
  };
  const graph = new StateGraph(State)
    .addNode("node", node)
    .addEdge(START, "node")
    .compile({ checkpointer });
  await graph.invoke({}, thread);
  words.reverse();
  expect(await graph.invoke(new Command({ resume: "yes" }), thread)).toEqual({ log: ["b", "a"] });
});

/** Each run of its node drafts the next amount. */
function drafting(shape: string, amounts: number[], paid: unknown[]) {
  const pay = () => {
    const amount = amounts.shift();
    return interrupt(`pay ${amount}?`) && paid.push(amount) && {};
  };
  const of = (node: () => unknown) =>
    new StateGraph(State).addNode("node", node as never).addEdge(START, "node");
  const nodes: Record<string, () => unknown> = {
    "a node": pay,
    "a task": () => task("pay", async () => pay())(),
    "a subgraph": () => of(pay).compile().invoke({}),
  };
  return of(nodes[shape] as never).compile({ checkpointer });
}

test.for(["a node", "a task", "a subgraph"])(
  "an answer does not reach a question whose value has changed, in %s",
  async (shape) => {
    const [paid, thread] = [[] as unknown[], newThread()];
    const graph = drafting(shape, [10, 1000, 1000], paid);
    await graph.invoke({}, thread);
    await expect(graph.invoke(new Command({ resume: "yes" }), thread)).rejects.toThrow(
      "QUESTION_CHANGED",
    );
    const shown = (await graph.getState(thread)).tasks[0]?.interrupts[0]?.value;
    expect([paid, shown]).toEqual([[], "pay 1000?"]);
    await graph.invoke(new Command({ resume: "yes" }), thread);
    expect(paid).toEqual([1000]);
  },
);

test("nor one that has been asked in its place", async () => {
  const [paid, thread] = [[] as unknown[], newThread()];
  const graph = drafting("a node", [10, 1000, 1000], paid);
  await graph.invoke({}, thread);
  const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
  await graph.invoke(null, thread);
  await expect(graph.invoke(new Command({ resume: { [id]: "yes" } }), thread)).rejects.toThrow(
    "QUESTION_CHANGED",
  );
  expect(paid).toEqual([]);
});

test.for(
  ["a node", "a task", "a subgraph"].flatMap((shape) =>
    ["its update", "an edit"].flatMap((change) =>
      [10, 1000].map((it) => [shape, change, it] as const),
    ),
  ),
)("nor, in %s, after %s, if it then asks for %i", async ([shape, change, amount]) => {
  const [paid, thread] = [[] as unknown[], newThread()];
  const graph = drafting(shape, [10, amount, amount], paid);
  const note = { log: ["a note"] };
  await graph.invoke({}, thread);
  if (change === "an edit") await graph.updateState(thread, note, START);
  const answer = new Command({ resume: "yes", update: change === "an edit" ? undefined : note });
  const ended = await graph.invoke(answer as never, thread).catch((error) => error);
  if (amount !== 10) {
    expect([ended.code, paid]).toEqual(["QUESTION_CHANGED", []]);
    await graph.invoke(new Command({ resume: "yes" }), thread);
  }
  expect([paid, (await graph.getState(thread)).values]).toEqual([[amount], note]);
});

test("nor after an edit of its subgraph", async () => {
  const [amounts, paid, thread] = [[10, 1000], vi.fn(), newThread()];
  const inner = new StateGraph(State)
    .addNode("pay", () => paid(interrupt(amounts.shift())) ?? {})
    .addEdge(START, "pay")
    .compile();
  const builder = new StateGraph(State).addNode("inner", inner).addEdge(START, "inner");
  const graph = builder.compile({ checkpointer });
  await graph.invoke({}, thread);
  const [shown] = (await graph.getState(thread, { subgraphs: true })).tasks;
  await graph.updateState(Object(shown?.state).config, { log: ["a note"] }, START);
  await expect(graph.invoke(new Command({ resume: "yes" }), thread)).rejects.toThrow(
    "QUESTION_CHANGED",
  );
  expect(paid).not.toHaveBeenCalled();
});

test.for(["questionKey", "a task"])(
  "a question that holds the time is refused until its program takes a way on: %s",
  async (wayOn) => {
    let time = 0;
    const [clock, thread, yes] = [
      () => time++,
      newThread(),
      new Command({ resume: "yes" }) as never,
    ];
    const program = (now: () => unknown, options = {}) =>
      new StateGraph(State)
        .addNode("ask", async () => ({ log: [interrupt({ pay: 10, at: await now() })] }))
        .addEdge(START, "ask")
        .compile({ checkpointer: new RoostSaver(client, options) });
    await program(clock).invoke({}, thread);
    await expect(program(clock).invoke(yes, thread)).rejects.toThrow(
      /CHANGED.*in a task.*questionKey/,
    );
    const graph =
      wayOn === "a task"
        ? program(task("now", clock))
        : program(clock, { questionKey: (it: { pay: number }) => it.pay });
    await graph.invoke(null, thread);
    expect(await graph.invoke(yes, thread)).toEqual({ log: ["yes"] });
  },
);

test("with no inspector, only the saver's own interrupt takes an answer", () => {
  const flags = ["--no-warnings", "--allow-fs-read=*"];
  const has = (flag: string) => process.allowedNodeEnvironmentFlags.has(flag);
  flags.push(...["--permission", "--experimental-permission"].filter(has).slice(0, 1));
  flags.push(...["--allow-net"].filter(has));
  const words = [...flags, "tests/no-inspector.js", String(inject("urls")[0])];
  const printed = execFileSync(process.execPath, words).toString();
  expect(printed.trim().split("\n")).toEqual(["QUESTION_UNSEEN", "QUESTION_CHANGED", "paid 1000"]);
});

/** Each branch waits for its turn, and then calls a task that has captured its payee. */
function branching(turns: string[][], heard: string[]) {
  const node = async () => {
    const order = turns.shift() ?? [];
    const pay = async (payee: string) => {
      await sleep(0);
      if (!order.includes(payee)) return;
      await vi.waitUntil(() => order[0] === payee, 60_000);
      heard.push(`${payee}: ${await task("pay", () => payee)()}`);
      order.shift();
    };
    await Promise.all(["ann", "bob"].map(pay));
    return interrupt(0) && {};
  };
  return new StateGraph(State)
    .addNode("node", node)
    .addEdge(START, "node")
    .compile({ checkpointer });
}

test.for([
  ["ann", "bob", "CALL_IN_DOUBT"],
  ["ann bob", "bob ann", "CALL_IN_DOUBT"],
  ["ann", "ann", undefined],
])("a branch gets no other's result, if %s came first and now %s", async ([first, then, code]) => {
  const [heard, thread] = [[] as string[], newThread()];
  const graph = branching([`${first}`.split(" "), `${then}`.split(" ")], heard);
  await graph.invoke({}, thread);
  const ended = await graph.invoke(new Command({ resume: "yes" }), thread).catch((it) => it);
  expect(heard.filter((it) => !["ann: ann", "bob: bob"].includes(it))).toEqual([]);
  expect(ended.code).toBe(code);
});

test.for(["a pool's other worker", "a branch that is now awaited"])(
  "a task's result goes to %s",
  async (kind) => {
    const [paid, thread, orders] = [[] as string[], newThread(), ["ab", "ba"]];
    const pay = task("pay", (payee: string) => String(paid.push(payee) && payee));
    const node = async () => {
      const payees = [...String(orders.shift())];
      const branches = payees.map(async (it) => {
        await sleep(0);
        return await pay(it);
      });
      if (kind.includes("awaited") && orders.length > 0)
        await vi.waitUntil(() => paid.length === 2, 60_000);
      const log = (await Promise.all(branches)).map((it, at) => `${payees[at]}: ${it}`);
      return interrupt(0) && { log };
    };
    const builder = new StateGraph(State).addNode("node", node).addEdge(START, "node");
    const graph = builder.compile({ checkpointer });
    await graph.invoke({}, thread);
    const { log } = await graph.invoke(new Command({ resume: "yes" }), thread);
    expect([log, paid.length]).toEqual([["b: b", "a: a"], 2]);
  },
);

test("branches whose calls differ only in what they capture get no saved results", async () => {
  const [payees, thread] = [["ann", "bob"], newThread()];
  const node = async () => {
    const [first, second] = payees.map((it) => () => task("pay", () => sleep(50, it))());
    const log = await Promise.all([first?.(), sleep(0).then(second)]);
    return interrupt(0) && { log: log as string[] };
  };
  const graph = new StateGraph(State)
    .addNode("node", node)
    .addEdge(START, "node")
    .compile({ checkpointer });
  await graph.invoke({}, thread);
  payees.reverse();
  await expect(graph.invoke(new Command({ resume: "yes" }), thread)).rejects.toThrow(
    "CALL_IN_DOUBT",
  );
});

test("a result with no record goes to no other tool's task", async () => {
  const [paid, thread] = [[] as string[], newThread()];
  const send = task("send", (to: string) => `receipt ${paid.push(to)}`);
  const graph = payer((to) => (to === "unasked" || interrupt(to)) && send(to)).compile({
    checkpointer,
  });
  await graph.invoke(orders("ann", "unasked"), thread);
  // The saver of `aa27ec44` wrote none of these rows.
  await client
    .database(await checkpointer.databaseName(thread.configurable.thread_id))
    .execute("DELETE FROM writes WHERE task GLOB 'call:*' OR task GLOB 'tool:*'");
  await graph.invoke(new Command({ resume: "yes" }), thread);
  expect(paid).toEqual(["unasked", "ann"]);
});

test.for(["a task", "a subgraph"])(
  "such results of several tools are refused: %s",
  async (kind) => {
    const [paid, thread] = [[] as string[], newThread()];
    const pay = (to: string) => `receipt ${paid.push(to)}`;
    const inner = new StateGraph(State)
      .addNode("pay", ({ log }) => ({ log: [pay(`${log}`)] }))
      .addEdge(START, "pay")
      .compile();
    const send =
      kind === "a task" ? task("send", pay) : (to: string) => inner.invoke({ log: [to] });
    const graph = payer((to) => (to === "asks" ? interrupt(to) : send(to))).compile({
      checkpointer,
    });
    await graph.invoke(orders("ann", "bob", "asks"), thread);
    await client
      .database(await checkpointer.databaseName(thread.configurable.thread_id))
      .execute("DELETE FROM writes WHERE task GLOB 'call:*' OR task GLOB 'tool:*'");
    for (const given of [new Command({ resume: "yes" }), null]) {
      await expect(graph.invoke(given as never, thread)).rejects.toThrow("CALL_IN_DOUBT");
    }
    expect(paid.sort()).toEqual(["ann", "bob"]);
  },
);
