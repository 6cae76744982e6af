// What the table of cases leaves out. `test_langgraph_guards.py` tries the same in Python.

import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { AIMessage, SystemMessage } from "@langchain/core/messages";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  Annotation,
  Command,
  END,
  interrupt,
  MemorySaver,
  MessagesAnnotation,
  Overwrite,
  Send,
  START,
  StateGraph,
} from "@langchain/langgraph";
import { tool } from "langchain";
import { expect, test, vi } from "vitest";
import { z } from "zod";
import { Conflict } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { Disturbed } from "./disturbed.js";
import { type Log, newThread, planner, State } from "./graphs.js";
import { build, Delta, stateOf, take } from "./shapes.js";
import { checkpointer, client } from "./shared-saver.js";

const input = { log: [] };

function of(node: (state: Log) => Partial<Log> | Promise<Partial<Log>>, options = {}) {
  const LastLog = Annotation.Root({ log: Annotation<string[]> });
  return new StateGraph(LastLog).addNode("node", node, options).addEdge(START, "node");
}

test.for(["parallel", "subgraph", "tasks"])(
  "a stream shows only what is saved: %s",
  async (kind) => {
    const [saver, shown] = [new Disturbed(client), new Set<string>()];
    saver.before = () => sleep(20);
    const chunks = await build(kind, saver).stream(input, {
      ...newThread(),
      streamMode: ["values", "updates"],
      subgraphs: true,
    });
    for await (const chunk of chunks) {
      for (const word of ["did plan", "did pay", "May I?"]) {
        if (!JSON.stringify(chunk).includes(word)) continue;
        expect(saver.durable).toContain(word);
        shown.add(word);
      }
    }
    expect(shown.size).toBe(2);
  },
);

test("a node's messages are streamed once saved, and in LangGraph's order", async () => {
  const slow = new Disturbed(client);
  slow.before = () => sleep(20);
  const say = (word: string) => () => ({ messages: [new AIMessage(word)] });
  const after = (word: string, b: unknown) =>
    new StateGraph(MessagesAnnotation)
      .addSequence({ a: say(word), b: b as ReturnType<typeof say> })
      .addEdge(START, "a");
  const shown = async (saver: RoostSaver | MemorySaver) => {
    const graph = after("Planned", after("Booked", say("Paid")).compile());
    const chunks = await graph
      .compile({ checkpointer: saver })
      .stream(
        { messages: [] },
        { ...newThread(), streamMode: ["messages", "updates"], subgraphs: true },
      );
    const seen: unknown[] = [];
    for await (const [, mode, chunk] of chunks) {
      seen.push(mode === "messages" ? chunk[0].content : Object.keys(chunk));
      if (saver === slow && mode === "messages") expect(slow.durable).toContain(seen.at(-1));
    }
    return seen;
  };
  expect(await shown(slow)).toEqual(await shown(new MemorySaver()));
});

test("an error handler starts only once the error is saved", async () => {
  const saver = new Disturbed(client);
  saver.before = () => sleep(20);
  const errorHandler = () => ({ log: [saver.durable] });
  const graph = of(() => Promise.reject(new Error("no funds")), { errorHandler });
  const { log } = await graph.compile({ checkpointer: saver }).invoke(input, newThread());
  expect(log[0]).toContain("no funds");
});

test("a node that swallows a conflict starts no tool", async ({ onTestFinished }) => {
  // LangChain logs each error that a callback raises.
  onTestFinished(vi.spyOn(console, "error").mockImplementation(() => {}).mockRestore);
  const [thread, pay] = [newThread(), vi.fn()];
  const graph = of(async () => {
    await checkpointer.deleteThread(thread.configurable.thread_id);
    await planner()
      .compile()
      .invoke(input)
      .catch(() => {});
    await tool(pay, { name: "pay", schema: z.object({}) }).invoke({});
    return {};
  });
  await expect(graph.compile({ checkpointer }).invoke(input, thread)).rejects.toThrow(Conflict);
  expect(pay).not.toHaveBeenCalled();
});

test("a node may handle the failure of a graph that has a thread of its own", async () => {
  const other = newThread();
  const child = planner(() => checkpointer.deleteThread(other.configurable.thread_id));
  const graph = of(() =>
    child
      .compile({ checkpointer })
      .invoke(input, other)
      .catch((error) => ({ log: [error.name] })),
  );
  expect(await graph.compile({ checkpointer }).invoke(input, newThread())).toEqual({
    log: ["Conflict"],
  });
});

test.for(["at once", "after an edit"])(
  "an answer goes to the question shown, though a dead run's subgraph saved another: %s",
  async (when) => {
    /** Stores what an earlier release did under `durability: "exit"`, if its worker died. */
    class Dying extends RoostSaver {
      override async put(...args: Parameters<RoostSaver["put"]>) {
        return args[0].configurable?.checkpoint_ns ? super.put(...args) : args[0];
      }
      override async putWrites(...args: Parameters<RoostSaver["putWrites"]>) {
        if (args[0].configurable?.checkpoint_ns) await super.putWrites(...args);
      }
    }
    const cashier = of((state) => interrupt(state.log) && state).compile({ checkpointer: true });
    const builder = of((state) => cashier.invoke(state));
    const [graph, thread] = [builder.compile({ checkpointer }), newThread()];
    await graph.invoke({ log: ["5"] }, thread);
    await builder.compile({ checkpointer: new Dying(client) }).invoke({ log: ["9000"] }, thread);
    expect((await graph.getState(thread)).tasks[0]?.interrupts[0]?.value).toEqual(["5"]);
    if (when === "after an edit") await graph.updateState(thread, { log: ["5"] }, START);
    expect(await graph.invoke(new Command({ resume: "yes" }), thread)).toEqual({ log: ["5"] });
  },
);

test.for(["two nodes ask", "a node asks twice", "a task asks"])(
  "a plain answer is not given to the next question too: %s",
  async (kind) => {
    const [graph, thread] = [build(kind, checkpointer), newThread()];
    for (const turn of [{ input: "one" }, { answer: "yes" }]) await take(graph, turn, thread);
    const { asks } = await stateOf(graph, thread);
    await graph.invoke(null, thread);
    expect((await stateOf(graph, thread)).asks).toEqual([asks[0]]);
    expect(await take(graph, { answer: "no" }, thread)).toContain("no");
  },
);

test.for(["subgraph", "remembering"])(
  "a plain answer reaches its question after an edit: %s",
  async (kind) => {
    for (const isOfRoot of [true, false]) {
      const [graph, thread] = [build(kind, checkpointer), newThread()];
      await take(graph, { input: "one" }, thread);
      const root = await graph.getState(thread, { subgraphs: true });
      const edited = isOfRoot ? root : (root.tasks[0]?.state as typeof root);
      await graph.updateState(edited.config, { log: ["edit"] }, "plan");
      const log = await take(graph, { answer: "yes" }, thread);
      // An edit of the root begins the subgraph again, unless that remembers its call.
      const ofRoot =
        kind === "subgraph" ? "edit,one,did plan,edit,did plan" : "edit,one,did plan,did plan";
      const between = isOfRoot ? ofRoot : "one,did plan,did plan,edit";
      expect(`${log}`).toBe(`one,did plan,${between},yes,did pay`);
    }
  },
);

test("an answer by id outlives its node's timeout, unless it is not valid", async () => {
  const [heard, thread] = [[] as string[], newThread()];
  const ask = async () => {
    heard.push(interrupt("May I?", { responseSchema: z.enum(["yes"]) }));
    return heard.length === 1 ? new Promise<Log>(() => {}) : { log: heard };
  };
  const [graph, timed] = [
    of(ask).compile({ checkpointer }),
    of(ask, { timeout: 500 }).compile({ checkpointer }),
  ];
  await graph.invoke(input, thread);
  await expect(take(graph as never, { answerById: "maybe" }, thread)).rejects.toThrow("nvalid");
  expect(await graph.invoke(null, thread)).toHaveProperty("__interrupt__");
  await expect(take(timed as never, { answerById: "yes" }, thread)).rejects.toThrow("timeout");
  expect(await graph.invoke(null, thread)).toEqual({ log: ["yes", "yes"] });
});

test("two calls at once of a subgraph that remembers are rejected, and are no conflict", async () => {
  let reads = 0;
  class Meeting extends RoostSaver {
    override async getTuple(config: RunnableConfig) {
      const found = await super.getTuple(config);
      if (reads++ > 0) await vi.waitUntil(() => reads === 3, 60_000);
      return found;
    }
  }
  const graph = new StateGraph(State)
    .addNode("inner", planner().compile({ checkpointer: true }))
    .addConditionalEdges(START, () => [new Send("inner", input), new Send("inner", input)])
    .compile({ checkpointer: new Meeting(client) });
  await expect(graph.invoke(input, newThread())).rejects.toThrow("PARALLEL_SUBGRAPH");
});

test("a saver works behind a Proxy that awaits before each call", async () => {
  const late = new Proxy(checkpointer, {
    get: (saver, name, proxy) =>
      ["getTuple", "put", "putWrites"].includes(String(name))
        ? (...args: unknown[]) => sleep(20).then(() => Reflect.get(saver, name).apply(proxy, args))
        : Reflect.get(saver, name),
  });
  const thread = newThread();
  const look = async (): Promise<void> =>
    expect((await graph.getState(thread)).next).toEqual(["tool"]);
  const graph = planner(look).compile({ checkpointer: late });
  expect(await graph.invoke(input, thread)).toEqual({ log: ["planned", "acted"] });
});

const File = Annotation.Root({ data: Annotation<Uint8Array> });

test("an edit of bytes that a later turn has read back is saved", async () => {
  const edit = new StateGraph(File).addNode("edit", ({ data }) => ({
    data: data.fill(Number(data[999]) + 1, 999),
  }));
  const [graph, thread] = [edit.addEdge(START, "edit").compile({ checkpointer }), newThread()];
  await graph.invoke({ data: new Uint8Array(1000) }, thread);
  await graph.invoke({}, thread);
  expect((await graph.getState(thread)).values.data[999]).toBe(2);
});

test("one value may have 50 MB", async () => {
  const [data, thread] = [randomBytes(50_000_000), newThread()];
  const graph = new StateGraph(File)
    .addNode("make", () => ({ data }))
    .addNode("ask", () => interrupt("?") && {})
    .addEdge(START, "make")
    .addEdge(START, "ask")
    .compile({ checkpointer });
  await graph.invoke({}, thread);
  // The first run has saved it as a task's write, and the second saves it as a channel's value.
  await graph.invoke(new Command({ resume: "yes" }), thread);
  expect(data.equals((await graph.getState(thread)).values.data)).toBe(true);
  await checkpointer.deleteThread(thread.configurable.thread_id);
});

test("a subgraph that was replayed does not begin again", async () => {
  const [act, thread] = [vi.fn(), newThread()];
  const graph = build("subgraph", checkpointer, act);
  await take(graph, { input: "one" }, thread);
  const { tasks } = await graph.getState(thread, { subgraphs: true });
  await graph.invoke(null, Object(tasks[0]?.state).config);
  act.mockClear();
  await graph.invoke(null, thread);
  expect(act).not.toHaveBeenCalled();
});

test.for([1, 2])(
  "after %i edits, a subgraph that remembers runs once for each call",
  async (edits) => {
    const [paid, thread] = [[] as unknown[], newThread()];
    const cashier = of(({ log }) => {
      paid.push(log.at(-1));
      return { log: [] };
    }).compile({ checkpointer: true });
    const builder = of(async (state) => ({ log: [interrupt(await cashier.invoke(state))] }));
    const graph = builder.compile({ checkpointer, interruptBefore: "*" });
    for (const amount of ["9000", "5"]) {
      await graph.invoke({ log: ["7"] }, thread);
      for (const resume of [undefined, "thanks"]) {
        for (let i = 0; i < edits; i++) await graph.updateState(thread, { log: [amount] }, START);
        await graph.invoke(resume ? new Command({ resume }) : null, thread);
      }
    }
    expect(paid).toEqual(["9000", "5"]);
  },
);

function withDefault<T>(make: () => T, act: (value: T) => unknown = () => {}) {
  const value = Annotation<T>({ reducer: (_, next) => next, default: make });
  const use = (state: { value: T }) => {
    act(state.value);
    return {};
  };
  return new StateGraph(Annotation.Root({ ...State.spec, value }))
    .addSequence({ reserve: use, charge: (state) => interrupt("charge?") && use(state as never) })
    .addEdge(START, "reserve")
    .compile({ checkpointer });
}

test("a default is saved before a node acts on it, and only once", async () => {
  const [used, thread] = [[] as string[], newThread()];
  const graph = withDefault(() => randomBytes(5000).toString("hex"), used.push.bind(used));
  await graph.invoke(input, thread);
  await graph.invoke(new Command({ resume: "yes" }), thread);
  const database = client.database(await checkpointer.databaseName(thread.configurable.thread_id));
  const { rows } = await database.execute("SELECT count(*) FROM pieces WHERE channel = 'value'");
  await graph.updateState(thread, { log: ["a note"] });
  const { value } = (await graph.getState(thread)).values;
  expect([used, rows]).toEqual([[value, value], [[1]]]);
});

test.for([Infinity, 0n, new URL("http://localhost")])(
  "a default that the serializer would change is not changed: %s",
  async (value) => {
    const [graph, thread] = [withDefault(() => value), newThread()];
    await graph.invoke(input, thread);
    expect((await graph.getState(thread)).values.value).toBe(value);
  },
);

test("such a default is the same at the next read, and after an edit", async () => {
  let calls = 0;
  const [graph, thread] = [withDefault(() => new Date(calls++)), newThread()];
  const { value } = await graph.invoke(input, thread);
  expect((await graph.getState(thread)).values.value).toEqual(value);
  await graph.updateState(thread, { log: ["a note"] });
  expect((await graph.invoke(new Command({ resume: "yes" }), thread)).value).toEqual(value);
});

test("a default message that varies is saved too", async () => {
  const [graph, thread] = [withDefault(() => [new SystemMessage(`${Math.random()}`)]), newThread()];
  const { value } = await graph.invoke(input, thread);
  expect((await graph.getState(thread)).values.value[0].content).toBe(value[0]?.content);
});

test("a default that varies and cannot be stored is refused before any node acts", async () => {
  class Order {
    readonly id = Math.random();
  }
  const act = vi.fn();
  const running = withDefault(() => new Order(), act).invoke(input, newThread());
  await expect(running).rejects.toThrow("UNSAVED_DEFAULT");
  expect(act).not.toHaveBeenCalled();
});

test("a node's edit in place is saved, and outlives later steps and edits", async () => {
  const [used, thread] = [[] as string[], newThread()];
  const graph = withDefault<string[]>(
    () => [],
    (value) => value.push("x") && used.push(value.join("")),
  );
  await graph.invoke({ value: ["a"] }, thread);
  expect((await graph.getState(thread)).values.value).toEqual(["a", "x"]);
  await graph.updateState(thread, { log: ["a note"] });
  await graph.invoke(new Command({ resume: "yes" }), thread);
  expect(used).toEqual(["ax", "axx"]);
  expect((await graph.getState(thread)).values.value).toEqual([..."axx"]);
});

function editing(nodes: Record<string, (log: string[]) => unknown>, schema = State) {
  const builder = new StateGraph(schema);
  for (const [name, node] of Object.entries(nodes)) {
    const work = async ({ log }: Log) => ((await node(log)) ? {} : {});
    builder.addNode(name, work).addEdge(START, name);
  }
  return builder.compile({ checkpointer });
}

test.for(["the finished node", "the asker"])(
  "an edit in place by %s counts once after a question",
  async (editor) => {
    const graph = editing({
      done: (log) => sleep(20, editor === "the asker" || log.push("edit")),
      ask: (log) => (editor !== "the asker" || log.push("edit")) && interrupt("?"),
    });
    const thread = newThread();
    await graph.invoke({ log: ["a"] }, thread);
    const { log } = await graph.invoke(new Command({ resume: "yes" }), thread);
    expect([log, (await graph.getState(thread)).values.log]).toEqual([
      ["a", "edit"],
      ["a", "edit"],
    ]);
  },
);

test.for([false, true])(
  "a DeltaChannel keeps an edit in place; its step stops: %s",
  async (stops) => {
    const nodes = { done: (log: string[]) => log.push("edit"), ask: () => stops && interrupt("?") };
    const [graph, thread] = [editing(nodes, Delta), newThread()];
    await graph.invoke({ log: ["a"] }, thread);
    if (stops) await graph.invoke(new Command({ resume: "yes" }), thread);
    expect((await graph.getState(thread)).values.log).toEqual(["a", "edit"]);
  },
);

test.for(["a DeltaChannel", "a step that stops"])(
  "an item that is moved between two lists is an edit too: %s",
  async (kind) => {
    type Board = { todo: string[]; done: string[] };
    const move = (log: unknown[]) =>
      (log[0] as Board).done.push(...(log[0] as Board).todo.splice(0));
    const stops = kind === "a step that stops";
    const graph = editing({ move, ask: () => stops && interrupt("?") }, stops ? State : Delta);
    const thread = newThread();
    await graph.invoke({ log: [{ todo: ["x"], done: [] }] as never }, thread);
    if (stops) await graph.invoke(new Command({ resume: "yes" }), thread);
    expect((await graph.getState(thread)).values.log).toEqual([{ todo: [], done: ["x"] }]);
  },
);

test("so is a change of an error's message", async () => {
  const reword = (log: unknown[]) => Object.assign(log[0] as Error, { message: "edit" });
  const [graph, thread] = [editing({ reword, ask: () => interrupt("?") }), newThread()];
  await graph.invoke({ log: [new Error("a")] as never }, thread);
  await graph.invoke(new Command({ resume: "yes" }), thread);
  expect((await graph.getState(thread)).values.log).toEqual([new Error("edit")]);
});

test("an update that would drop one is refused, unless it sets that whole field", async () => {
  const graph = editing({ done: (log) => log.push("edit"), ask: () => interrupt("?") });
  const thread = newThread();
  await graph.invoke({ log: ["a"] }, thread);
  await expect(graph.updateState(thread, { log: ["b"] }, "ask")).rejects.toThrow("EDIT_IN_DOUBT");
  await expect(graph.updateState(thread, null, END)).rejects.toThrow("EDIT_IN_DOUBT");
  await graph.updateState(thread, { log: new Overwrite(["a", "edit", "b"]) }, "ask");
  expect((await graph.getState(thread)).values.log).toEqual(["a", "edit", "b"]);
});

test("one whose field has had another change since is refused", async () => {
  const graph = editing({
    done: (log) => log.push("one"),
    ask: (log) => interrupt("?") && log.push("two"),
  });
  const thread = newThread();
  await graph.invoke({ log: ["a"] }, thread);
  for (const given of [new Command({ resume: "yes" }), null]) {
    await expect(graph.invoke(given as never, thread)).rejects.toThrow("EDIT_IN_DOUBT");
  }
});

test("replies in another order do not swap the results of parallel subgraphs", async () => {
  let calls = 0;
  class Uneven extends RoostSaver {
    override async databaseName(id: string) {
      await sleep([50, 0, 25, 0, 0][calls++ % 5]);
      return super.databaseName(id);
    }
  }
  const mark = of(({ log }) => ({ log: [`${log}!`] })).compile();
  const twice = async (it: string) => (await mark.invoke(await mark.invoke({ log: [it] }))).log;
  const graph = of(async (state) => {
    const log = (await Promise.all(state.log.map(twice))).flat();
    return interrupt(log) && { log };
  }).compile({ checkpointer: new Uneven(client) });
  const [thread, log] = [newThread(), [..."abcdef"]];
  await graph.invoke({ log }, thread);
  const resumed = await graph.invoke(new Command({ resume: "yes" }), thread);
  expect(resumed.log).toEqual(log.map((it) => `${it}!!`));
});
