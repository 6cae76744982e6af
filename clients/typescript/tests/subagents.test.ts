// A subgraph under a thread id of its own. `test_langgraph_subagents.py` tries the same in Python.

import { AsyncResource } from "node:async_hooks";
import { interrupt, MemorySaver, START, StateGraph } from "@langchain/langgraph";
import { expect, inject, test } from "vitest";
import { Client } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { Death, Disturbed } from "./disturbed.js";
import { asker, newThread, planner, State } from "./graphs.js";
import { stateOf, take } from "./shapes.js";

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

test("an answer that was kept stands", async () => {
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
  await expect(take(graph, { answer: "no" }, thread)).rejects.toThrow("ANSWER_IN_USE");
  await take(graph, { answer: "yes" }, thread);
  expect(heard).toEqual(["yes", "yes"]);
});

test.for(
  ["another saver", "none"].flatMap((saver) =>
    ["answer", "answerById"].flatMap((way) => [10, 1000].map((it) => [saver, way, it] as const)),
  ),
)("one that has %s takes an %s only for the same question: %i", async ([saver, way, then]) => {
  const [amounts, paid, thread] = [[10], [] as unknown[], newThread()];
  const own = { configurable: { thread_id: "other", __pregel_checkpointer: new MemorySaver() } };
  const pay = () =>
    paid.push([amounts.at(-1), interrupt(amounts.at(-1)), interrupt("a tip")]) && {};
  const cashier = new StateGraph(State)
    .addNode("pay", pay as never)
    .addEdge(START, "pay")
    .compile(saver === "none" ? { checkpointer: false } : {});
  const graph = of((state) => cashier.invoke(state, own), new RoostSaver(client)) as never;
  const answer = async (expected: unknown, word: string) => {
    expect((await stateOf(graph, thread)).asks).toEqual([expected]);
    await take(graph, { [way]: word }, thread);
  };
  await take(graph, { input: "one" }, thread);
  amounts.push(then);
  if (then !== 10) await expect(answer(10, "yes to 10")).rejects.toThrow("QUESTION_CHANGED");
  await answer(then, `yes to ${then}`);
  await answer("a tip", "no");
  expect(paid).toEqual([[then, `yes to ${then}`, "no"]]);
});
