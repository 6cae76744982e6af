// An agent never acts on state that is not saved, and no run hides another's.

import type { RunnableConfig } from "@langchain/core/runnables";
import { Command, entrypoint, START, StateGraph, task } from "@langchain/langgraph";
import { emptyCheckpoint } from "@langchain/langgraph-checkpoint";
import { createAgent, FakeToolCallingModel, tool } from "langchain";
import { beforeEach, expect, inject, test, vi } from "vitest";
import { z } from "zod";
import { Client, Conflict } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { all, asker, newThread, planner, State } from "./graphs.js";
import { refusal, startProxy } from "./proxy.js";

const client = new Client(inject("urls"));
const checkpointer = new RoostSaver(client);
const input = { log: ["hello"] };

// LangChain logs each error that a callback raises.
beforeEach(() => vi.spyOn(console, "error").mockImplementation(() => {}).mockRestore);

type Run = (checkpointer: RoostSaver, act: () => string) => Promise<unknown>;
const RUNS: Record<string, Run> = {
  invoke: (checkpointer, act) => planner(act).compile({ checkpointer }).invoke(input, newThread()),
  stream: async (checkpointer, act) =>
    all(await planner(act).compile({ checkpointer }).stream(input, newThread())),
  events: (checkpointer, act) =>
    all(
      planner(act)
        .compile({ checkpointer })
        .streamEvents(input, { ...newThread(), version: "v2" }),
    ),
  batch: (checkpointer, act) =>
    planner(act).compile({ checkpointer }).batch([input], [newThread()]),
  "a subgraph whose failure is swallowed": (checkpointer, act) =>
    new StateGraph(State)
      .addNode("inner", () =>
        planner()
          .compile()
          .invoke(input)
          .catch(() => ({})),
      )
      .addNode("after", () => ({ log: [act()] }))
      .addEdge(START, "inner")
      .addEdge("inner", "after")
      .compile({ checkpointer })
      .invoke(input, newThread()),
  tasks: (checkpointer, act) => {
    const [plan, carryOut] = [task("plan", () => "planned"), task("act", act)];
    const work = async (_: string) => [await plan(), await carryOut()];
    return entrypoint({ checkpointer, name: "work" }, work).invoke("go", newThread());
  },
  agent: (checkpointer, act) => {
    const model = new FakeToolCallingModel({
      toolCalls: [[{ name: "act", args: {}, id: "planned" }], []],
    });
    const tools = [tool(act, { name: "act", schema: z.object({}) })];
    return createAgent({ model, tools, checkpointer }).invoke({ messages: "Hi." }, newThread());
  },
};

test.for(Object.keys(RUNS))("no tool runs on a plan that was not saved: %s", async (kind) => {
  const [proxy, act, run] = [await startProxy(), vi.fn(() => "done"), RUNS[kind] as Run];
  proxy.judge = async (body) => {
    const blobs = [...body.matchAll(/"base64":"(.*?)"/g)].map(([, text]) => atob(String(text)));
    return blobs.join().includes("planned") ? refusal(403, "STORAGE_QUOTA_EXCEEDED") : undefined;
  };
  await expect(run(new RoostSaver(new Client(proxy.url)), act)).rejects.toThrow("STORAGE_QUOTA");
  expect(act).not.toHaveBeenCalled();
  await run(checkpointer, act);
  expect(act).toHaveBeenCalledOnce();
});

test("a tool finds its plan saved, in each of many runs at once", async () => {
  const run = async () => {
    const thread = newThread();
    const look = async (): Promise<void> =>
      expect((await graph.getState(thread)).next).toEqual(["tool"]);
    const graph = planner(look).compile({ checkpointer });
    expect(await graph.invoke(input, thread)).toEqual({ log: ["hello", "planned", "acted"] });
  };
  await Promise.all(Array.from({ length: 20 }, run));
});

test.for(["an answer", "nothing"])(
  "of two workers that resume with %s, only one acts",
  async (kind) => {
    const [proxy, act, thread] = [await startProxy(), vi.fn(), newThread()];
    const checkpointer = new RoostSaver(new Client(proxy.url));
    const asking = asker(act).compile({ checkpointer });
    const paused = planner(act).compile({ checkpointer, interruptBefore: ["tool"] });
    await (kind === "nothing" ? paused : asking).invoke(input, thread);
    proxy.seen = [];
    const haveBothRead = () =>
      proxy.seen.filter(({ body }) => body.includes("chosen")).length === 2;
    const haveBothSaved = () =>
      new Set(proxy.seen.flatMap(({ body }) => /"[0-9a-f]{32}"/.exec(body) ?? [])).size >= 2;
    proxy.judge = async (body) => {
      if (body.includes("REPLACE"))
        await vi.waitUntil(() => haveBothRead() && haveBothSaved(), 60_000);
      return undefined;
    };
    const resume = (resume: string) =>
      kind === "nothing"
        ? paused.invoke(null, thread)
        : asking.invoke(new Command({ resume }), thread);
    const ends = await Promise.all(
      ["yes", "no"].map((answer) => resume(answer).catch((error) => error)),
    );
    expect(ends.filter((end) => end instanceof Conflict)).toHaveLength(1);
    expect(ends).toContainEqual((await asking.getState(thread)).values);
    expect(act).toHaveBeenCalledOnce();
  },
);

test.for(["save by hand", "deletion"])("a run does not hide another's %s", async (kind) => {
  const [other, thread] = [planner().compile({ checkpointer }), newThread()];
  let isDone = false;
  const act = vi.fn(() => vi.waitUntil(() => isDone, 60_000));
  const slow = planner(act)
    .compile({ checkpointer })
    .invoke(input, thread)
    .catch((error) => error);
  await vi.waitUntil(() => act.mock.calls.length, 60_000);
  if (kind === "save by hand")
    await checkpointer.putWrites((await other.getState(thread)).config, [["log", []]], "other");
  if (kind === "deletion") await checkpointer.deleteThread(thread.configurable.thread_id);
  const { values } = await other.getState(thread);
  isDone = true;
  expect(await slow).toBeInstanceOf(Conflict);
  expect((await other.getState(thread)).values).toEqual(values);
  expect((await other.invoke(input, thread)).log).toEqual([
    ...(values.log ?? []),
    "hello",
    "planned",
    "acted",
  ]);
});

test("an update does not hide a turn that came after its read", async () => {
  const [proxy, thread] = [await startProxy(), newThread()];
  const direct = planner().compile({ checkpointer });
  await direct.invoke(input, thread);
  let turn: Promise<unknown> | undefined;
  proxy.judge = async (body) => {
    if (body.includes("REPLACE")) turn ??= direct.invoke(input, thread);
    await turn;
    return undefined;
  };
  const slow = planner().compile({ checkpointer: new RoostSaver(new Client(proxy.url)) });
  await expect(slow.updateState(thread, { log: ["edit"] })).rejects.toThrow(Conflict);
  expect((await direct.getState(thread)).values).toEqual(await turn);
});

test("a subclass that would escape the guards is refused before any node runs", async () => {
  class Dropping extends RoostSaver {
    override async getTuple(config: RunnableConfig) {
      return super.getTuple({
        ...config,
        configurable: { thread_id: config.configurable?.thread_id },
      });
    }
  }
  const act = vi.fn();
  const graph = planner(act).compile({ checkpointer: new Dropping(client) });
  await expect(graph.invoke(input, newThread())).rejects.toThrow("UNGUARDED_RUN");
  expect(act).not.toHaveBeenCalled();
});

test("a checkpoint that a slow clock would hide behind its parent is refused", async () => {
  const [older, newer] = [emptyCheckpoint(), emptyCheckpoint()];
  const metadata = { source: "update", step: 0, parents: {} } as const;
  const parent = await checkpointer.put(newThread(), newer, metadata, {});
  await expect(checkpointer.put(parent, older, metadata, {})).rejects.toThrow("CLOCK_BEHIND");
});
