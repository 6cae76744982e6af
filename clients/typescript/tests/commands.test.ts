// Several `Command`s to one step.

import { Command, interrupt, START, StateGraph } from "@langchain/langgraph";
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
