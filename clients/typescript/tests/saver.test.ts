// What the checkpointer stores, and what that costs.

import { randomBytes } from "node:crypto";
import {
  type BaseCheckpointSaver,
  Command,
  MemorySaver,
  Send,
  START,
  StateGraph,
} from "@langchain/langgraph";
import { expect, inject, test } from "vitest";
import { Client } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { cut, join, type Piece, type Tip } from "../src/langgraph/pieces.js";
import { all, asker, newThread, planner, State } from "./graphs.js";
import { startProxy } from "./proxy.js";
import { Delta } from "./shapes.js";

const saver = new RoostSaver(new Client(inject("urls")));

/** Turns, an interrupt in a subgraph, sends, updates and branches. Gives all that a user would see. */
async function play(
  checkpointer: BaseCheckpointSaver,
  state: typeof State,
  durability?: "sync" | "async" | "exit",
) {
  const graph = new StateGraph(state)
    .addNode("inner", asker().compile())
    .addNode("each", ({ log }) => ({ log }))
    .addEdge(START, "inner")
    .addConditionalEdges("inner", () => ["x", "y"].map((word) => new Send("each", { log: [word] })))
    .compile({ checkpointer });
  const config = { ...newThread(), durability };
  const history = () => all(graph.getStateHistory(config));
  const seen = [];
  for (const word of ["a", "b"]) {
    await graph.invoke({ log: [word.repeat(300)] }, config);
    const inner = (await graph.getState(config)).tasks[0]?.state as typeof config;
    if (word === "b") await graph.updateState(inner, { log: ["edited inside"] }, START);
    seen.push(await graph.invoke(new Command({ resume: word }), config));
  }
  const earlier = await history();
  await graph.updateState(config, { log: ["edited"] }, "each");
  for (const [index, { config: from }] of earlier.entries()) {
    const branch = await graph.updateState(from, { log: [`branch ${index}`] }, "inner");
    seen.push(await graph.invoke(null, { ...branch, durability }));
    // With "exit", LangGraph cannot replay every checkpoint.
    seen.push(
      await graph.invoke(null, { ...from, durability }).then(
        ({ log }) => log,
        (error) => error.name,
      ),
    );
    seen.push((await graph.getState(await graph.updateState(from, null, "__copy__"))).values);
  }
  return [
    seen,
    (await history()).map(({ values, next, metadata }) => [values, next, metadata?.step]),
  ];
}

test.for([undefined, "sync", "async", "exit"] as const)(
  "a thread is what LangGraph's own saver makes of it: %s",
  async (durability) => {
    for (const state of [State, Delta]) {
      expect(await play(saver, state, durability)).toEqual(await play(new MemorySaver(), state));
    }
  },
);

test("a late turn sends what an early one did, and the history takes a few requests", async () => {
  const [proxy, thread] = [await startProxy(), newThread()];
  const sent = [];
  const graph = () => planner().compile({ checkpointer: new RoostSaver(new Client(proxy.url)) });
  for (let turn = 0; turn < 40; turn++) {
    await graph().invoke({ log: [randomBytes(500).toString("hex")] }, thread);
    sent.push(proxy.seen.splice(0).reduce((sum, { body }) => sum + body.length, 0));
  }
  expect(sent[39]).toBeLessThan(1.05 * Number(sent[1]));
  const history = await all(graph().getStateHistory(thread));
  expect(history.map(({ metadata }) => metadata?.step)).toEqual(
    Array.from({ length: 160 }, (_, n) => 158 - n),
  );
  expect(proxy.seen).toHaveLength(2);
});

test("a thread that is larger than a reply is read whole", async () => {
  const [graph, thread] = [planner().compile({ checkpointer: saver }), newThread()];
  const texts = Array.from({ length: 4 }, (_, n) => String(n).repeat(7_000_000));
  for (const text of texts) await graph.invoke({ log: [text] }, { ...thread, durability: "exit" });
  const { log } = (await graph.getState(thread)).values;
  expect(texts.map((text) => log.indexOf(text))).toEqual([0, 3, 6, 9]);
});

test("a value that grows, shrinks and changes is rebuilt from at most twice its size", () => {
  const pieces = new Map<string, Piece>();
  const tips: Tip[] = [];
  let bytes = new Uint8Array();
  for (let step = 0; step < 300; step++) {
    const kept = step % 7 === 0 ? (step * 7919) % (bytes.length + 1) : bytes.length - (step % 50);
    bytes = new Uint8Array([...bytes.subarray(0, kept), ...randomBytes((step * 31) % 400)]);
    const [piece, tip] = cut(String(step), bytes, tips.at(-1));
    pieces.set(tip.version, piece);
    tips.push(tip);
  }
  for (const tip of tips) {
    expect(join(tip.version, (version) => pieces.get(version))).toEqual(tip);
    expect(tip.chainBytes).toBeLessThanOrEqual(2 * tip.bytes.length);
  }
  const [version, orphan] = [...pieces].find(([, piece]) => piece.base !== null) ?? [""];
  expect(() => join(version, (wanted) => (wanted === version ? orphan : undefined))).toThrow(
    "incomplete",
  );
});
