// Several `Command`s to one step.

import { Annotation, Command, interrupt, Overwrite, START, StateGraph } from "@langchain/langgraph";
import { expect, inject, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { newThread, State } from "./graphs.js";
import { Delta } from "./shapes.js";

const checkpointer = new RoostSaver(new Client(inject("urls")));

test.for(Object.entries({ State, Delta }))(
  "each answer's update is saved, and counts once if it is sent again: %s",
  async ([, state]) => {
    const pay = vi.fn(async (_: string[]) => ({})).mockRejectedValueOnce(new Error("bank is down"));
    const graph = new StateGraph(state)
      .addNode("pay", ({ log }) => interrupt("payee?") && interrupt("amount?") && pay(log))
      .addEdge(START, "pay")
      .compile({ checkpointer });
    const [thread, log] = [newThread(), ["order", "ann", "5"]];
    const answer = (word: string) =>
      graph.invoke(new Command({ resume: "yes", update: { log: [word] } }), thread);
    await graph.invoke({ log: ["order"] }, thread);
    await answer("ann");
    await expect(answer("5")).rejects.toThrow("bank is down");
    expect((await graph.getState(thread)).values).toEqual({ log });
    await answer("5");
    expect(pay.mock.calls).toEqual([[log], [log]]);
    expect((await graph.getState(thread)).values).toEqual({ log });
  },
);

test.for(Object.entries({ State, Delta }))(
  "of two answers that set a whole value, the later counts: %s",
  async ([, state]) => {
    const log = state.spec.log as typeof State.spec.log;
    const graph = new StateGraph(Annotation.Root({ log, amount: Annotation<number> }))
      .addNode("pay", () => interrupt("payee?") && interrupt("amount?") && interrupt("sure?") && {})
      .addEdge(START, "pay")
      .compile({ checkpointer });
    const [thread, later] = [newThread(), { amount: 5, log: ["5"] }];
    await graph.invoke({ amount: 9000 }, thread);
    for (const amount of [70, 5]) {
      const update = { amount, log: new Overwrite([String(amount)]) };
      await graph.invoke(new Command({ resume: "yes", update }), thread);
    }
    expect((await graph.getState(thread)).values).toEqual(later);
    expect(await graph.invoke(new Command({ resume: "yes" }), thread)).toEqual(later);
    expect((await graph.getState(thread)).values).toEqual(later);
  },
);

test("an answer that LangGraph refuses is not kept", async () => {
  const pay = vi.fn((_: string) => ({}));
  const graph = new StateGraph(State)
    .addNode("small", () => pay(interrupt("pay 5?")))
    .addNode("large", () => pay(interrupt("pay 9000?")))
    .addEdge(START, "small")
    .addEdge(START, "large")
    .compile({ checkpointer });
  const thread = { configurable: { ...newThread().configurable, __pregel_strict_resume: true } };
  await graph.invoke({}, thread);
  await expect(graph.invoke(new Command({ resume: "yes" }), thread)).rejects.toThrow(/multiple/);
  await graph.invoke(null, thread);
  expect(pay).not.toHaveBeenCalled();
});

test.for(["plainly", "by id"])("a command that is sent again %s counts once", async (how) => {
  const order = vi.fn(async (..._: string[][]) => ({})).mockRejectedValueOnce(new Error("closed"));
  const graph = new StateGraph(Annotation.Root({ ...State.spec, last: Annotation<string> }))
    .addNode("order", ({ log }) => order(log, [interrupt("food?"), interrupt("drink?")]))
    .addEdge(START, "order")
    .compile({ checkpointer });
  const [thread, log] = [newThread(), ["soup", "wine"]];
  await graph.invoke({}, thread);
  for (const last of log) {
    const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
    const resume = how === "by id" ? { [id]: last } : last;
    const send = () => graph.invoke(new Command({ resume, update: { log: [last], last } }), thread);
    if (last === "wine") await expect(send()).rejects.toThrow("closed");
    else if (how === "by id") await send();
    await send();
  }
  expect(order).toHaveBeenLastCalledWith(log, log);
  expect((await graph.getState(thread)).values).toEqual({ log, last: "wine" });
});
