// A subgraph under a thread id of its own. `test_langgraph_subagents.py` tries the same in Python.

import { AsyncResource } from "node:async_hooks";
import { START, StateGraph } from "@langchain/langgraph";
import { expect, inject, test } from "vitest";
import { Client } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { Death, Disturbed } from "./disturbed.js";
import { asker, newThread, planner, State } from "./graphs.js";
import { take } from "./shapes.js";

const client = new Client(inject("urls"));
const elsewhere = new AsyncResource("elsewhere");

type Log = { log: string[] };

function of(node: (state: Log) => Promise<Log>, checkpointer: RoostSaver) {
  return new StateGraph(State)
    .addNode("call", node)
    .addEdge(START, "call")
    .compile({ checkpointer });
}

test("a call hides no turn of a conversation that began later", async () => {
  const [memory, own] = [planner().compile({ checkpointer: true }), newThread()];
  const turn = (word: string): Promise<Log> => graph.invoke({ log: [word] }, newThread());
  const graph = of(async (state) => {
    if (state.log[0] === "a") await elsewhere.runInAsyncScope(() => turn("b"));
    return memory.invoke(state, own);
  }, new RoostSaver(client));
  await turn("first");
  expect((await turn("a")).log).toContain("b");
});

test("a new answer replaces the one that was kept", async () => {
  const [saver, heard, own, thread] = [
    new Disturbed(client),
    [] as string[],
    newThread(),
    newThread(),
  ];
  const cashier = asker((answer) => heard.push(answer)).compile();
  const graph = of((state) => cashier.invoke(state, own), saver) as never;
  await take(graph, { input: "one" }, thread);
  saver.before = async () => {
    if (heard.length > 0) throw new Death();
  };
  await expect(take(graph, { answerById: "yes" }, thread)).rejects.toThrow(Death);
  saver.before = async () => {};
  await take(graph, { answer: "no" }, thread);
  expect(heard).toEqual(["yes", "no"]);
});
