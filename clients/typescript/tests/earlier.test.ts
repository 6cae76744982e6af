// Threads that the saver of `aa27ec44` left in the middle of a step. Each file under stored/ has a
// story's `first` part as that release saved it. The `rest` must end alike whichever saver began it.

import { readFileSync } from "node:fs";
import { Command, interrupt, Overwrite, START, StateGraph, task } from "@langchain/langgraph";
import { expect, test } from "vitest";
import type { RoostSaver } from "../src/langgraph/index.js";
import { newThread, State } from "./graphs.js";
import { Delta } from "./shapes.js";
import { checkpointer, client } from "./shared-saver.js";

/** Its first node asks three questions, and pays after each. `outage` says how a payment ends. */
function begin(saver: RoostSaver, schema: typeof State, isNested: boolean) {
  const [thread, stop] = [newThread(), new AbortController()];
  const world = { paid: [] as string[], outage: "" };
  const pay = task("pay", (answer: string) => {
    world.paid.push(answer);
    return `paid ${answer}`;
  });
  const node = async () => {
    const log: string[] = [];
    for (const question of [1, 2, 3]) log.push(await pay(interrupt(question)));
    if (world.outage === "error") throw new Error("down");
    if (world.outage === "abort") await new Promise(() => stop.abort());
    return { log };
  };
  const inner = new StateGraph(State).addNode("inner", node).addEdge(START, "inner").compile();
  const graph = new StateGraph(schema)
    .addSequence({ pay: isNested ? () => inner.invoke({}) : node, thank: () => interrupt(4) && {} })
    .addEdge(START, "pay")
    .compile({ checkpointer: saver });
  const run = (input: unknown) =>
    graph.invoke(input as never, { ...thread, ...(world.outage && { signal: stop.signal }) }).then(
      () => "ok",
      (error) => String(error.code ?? error.message),
    );
  const state = () => graph.getState(thread);
  const send = (resume: unknown, log?: unknown) =>
    run(new Command({ resume, ...(log ? { update: { log } } : {}) }));
  /** History shows a step's last question, even if it has been answered. */
  const lastId = async (back = 0) => {
    const ids = [];
    for await (const { tasks } of graph.getStateHistory(thread))
      ids.push(...(tasks[0]?.interrupts ?? []));
    return String(ids[back]?.id);
  };
  return { graph, thread, world, run, send, lastId, log: async () => (await state()).values.log };
}

type Turn = (it: ReturnType<typeof begin>) => Promise<unknown>;
type Story = { schema?: typeof State; isNested?: boolean; first: Turn; rest: Turn };
const PAID = ["paid a", "paid b", "paid c"];

const updated: Story = {
  async first({ send }) {
    await send("a", new Overwrite(["0"]));
    await send("b", ["1"]);
  },
  async rest({ graph, thread, world, run, send, log }) {
    await graph.updateState(thread, null);
    expect(await log()).toEqual(["0", "1"]);
    await run(null);
    for (const it of "abc") await send(it, it === "c" && ["2"]);
    expect([await log(), world.paid]).toEqual([["0", "1", "2", ...PAID], [..."abc"]]);
  },
};

function stopped(outage: string, isById: boolean, more: Partial<Story> = {}): Story {
  const last = async ({ send, lastId }: Parameters<Turn>[0], answer: string, log?: string[]) =>
    send(isById ? { [await lastId()]: answer } : answer, log);
  return {
    ...more,
    async first(it) {
      for (const answer of "ab") await it.send(answer, [answer]);
      it.world.outage = outage;
      await last(it, "c", ["c"]);
    },
    async rest(it) {
      expect(await last(it, "other")).toBe("ANSWER_IN_USE");
      expect(await last(it, "c", ["c"])).toBe("ok");
      expect([await it.log(), it.world.paid]).toEqual([[..."abc", ...PAID], []]);
    },
  };
}

const STORIES: Record<string, Story> = {
  updated,
  "updated-delta": { ...updated, schema: Delta },
  failed: stopped("error", false, { schema: Delta }),
  "aborted-by-id": stopped("abort", true),
  "subgraph-failed-by-id": stopped("error", true, { isNested: true }),
  "gone-on": {
    async first({ send, lastId }) {
      for (const answer of "abc") await send({ [await lastId()]: answer }, [answer]);
    },
    async rest({ send, lastId, log }) {
      await send({ [await lastId(1)]: "c" }, ["c"]);
      expect(await log()).toEqual([..."abc", ...PAID]);
    },
  },
};

for (const [name, { schema = State, isNested = false, first, rest }] of Object.entries(STORIES)) {
  test.for(["aa27ec44", "this release"])(`a thread goes on, ${name} under %s`, async (release) => {
    const it = begin(checkpointer, schema, isNested);
    if (release === "this release") {
      await it.run({});
      await first(it);
      Object.assign(it.world, { paid: [], outage: "" });
    } else {
      const file = readFileSync(new URL(`stored/${release}-${name}.sqlite`, import.meta.url));
      const database = await checkpointer.databaseName(it.thread.configurable.thread_id);
      await client.database(database).importFile(file);
    }
    await rest(it);
  });
}

test("an answer that contradicts one of aa27ec44 saves no update", async () => {
  const { thread, send, lastId, log } = begin(checkpointer, State, true);
  const file = readFileSync(
    new URL("stored/aa27ec44-subgraph-failed-by-id.sqlite", import.meta.url),
  );
  await client
    .database(await checkpointer.databaseName(thread.configurable.thread_id))
    .importFile(file);
  expect(await send({ [await lastId()]: "other" }, ["other"])).toBe("UPDATE_IN_DOUBT");
  expect(await log()).not.toContain("other");
});

test("a question of aa27ec44 is compared even after the next has been asked", async () => {
  const [thread, thirds] = [newThread(), [3, 3000]];
  const file = readFileSync(new URL("stored/aa27ec44-updated.sqlite", import.meta.url));
  const database = await checkpointer.databaseName(thread.configurable.thread_id);
  await client.database(database).importFile(file);
  const pay = () => ({ log: [1, 2, thirds.shift(), 4].map((it): string => interrupt(it)) });
  const builder = new StateGraph(State).addNode("pay", pay).addEdge(START, "pay");
  const graph = builder.compile({ checkpointer });
  await graph.invoke(new Command({ resume: "c" }), thread);
  await expect(graph.invoke(new Command({ resume: "d" }), thread)).rejects.toThrow(
    "QUESTION_CHANGED",
  );
});
