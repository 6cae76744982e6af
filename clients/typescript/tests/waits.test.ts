// A run makes one commit between two nodes, and none before a node that has no side effects.

import { EventEmitter, once } from "node:events";
import { Command, END, interrupt, START, StateGraph, task } from "@langchain/langgraph";
import { expect, test, vi } from "vitest";
import { Client } from "../src/index.js";
import { RoostSaver } from "../src/langgraph/index.js";
import { type Log, newThread, planner, State } from "./graphs.js";
import { type Fault, LOST_REPLY, refusal, startProxy } from "./proxy.js";
import { checkpointer, client, lingerLong } from "./shared-saver.js";

const TURN = [{ log: ["ask"] }, new Command({ resume: "yes" })] as never[];
const PLANS: Record<string, string> = { ask: "search", searched: "pay", paid: "reply" };

/** A turn has three model calls, two tools and an approval. */
function agent(saver: RoostSaver, act = async (_log: string[]): Promise<unknown> => 0) {
  return new StateGraph(State)
    .addNode("model", ({ log }, { writer }) => {
      writer?.({ log });
      return { log: [String(PLANS[String(log.at(-1))])] };
    })
    .addNode("tools", async ({ log }) => {
      const isPayment = log.at(-1) === "pay" && interrupt("pay?");
      await act(log);
      return { log: [isPayment ? "paid" : "searched"] };
    })
    .addEdge(START, "model")
    .addConditionalEdges("model", ({ log }) => (log.at(-1) === "reply" ? END : "tools"))
    .addEdge("tools", "model")
    .compile({ checkpointer: saver });
}

test.for<[string[], number]>([
  [[], 8],
  [["model"], 5],
])("with %j marked, a turn waits for the bucket %i times", async ([noSideEffects, waits]) => {
  lingerLong();
  const [proxy, thread] = [await startProxy(), newThread()];
  const graph = agent(new RoostSaver(new Client(proxy.url), { noSideEffects }));
  for (const _ of "12") {
    proxy.seen.length = 0;
    for (const input of TURN) await graph.invoke(input, thread);
    const reads = proxy.seen.filter(({ headers }) => headers["roost-read"] === "quick");
    expect([reads.length, proxy.seen.length - reads.length]).toEqual([2, waits]);
  }
});

const FAULTS: [string, Fault][] = [
  ["is refused", refusal(403, "FORBIDDEN")],
  ["loses its reply", LOST_REPLY],
];

for (const noSideEffects of [[], ["model"]]) {
  test.for(FAULTS)(
    `with [${noSideEffects}] marked, all that a tool or a stream sees is durable, whichever request %s`,
    async ([, fault]) => {
      const [proxy, other] = [await startProxy(), agent(checkpointer)];
      const saver = new RoostSaver(new Client(proxy.url), { noSideEffects });
      let at = 0;
      for (; proxy.seen.length >= at; at++) {
        const [thread, acts, early] = [newThread(), [] as unknown[], [] as unknown[]];
        const see = async ({ log = [] }: Partial<Log>) => {
          const stored: string[] = (await other.getState(thread)).values.log ?? [];
          if (`${stored.slice(0, log.length)}` !== `${log}`) early.push(log);
        };
        const graph = agent(saver, (log) => see({ log }).then(() => acts.push(log.at(-1))));
        proxy.seen.length = 0;
        proxy.judge = async () => (proxy.seen.length === at + 1 ? fault : undefined);
        const turn = async () => {
          for (const input of TURN) {
            const chunks = await graph.stream(input, {
              ...thread,
              streamMode: ["values", "custom"],
            });
            for await (const [, chunk] of chunks) await see(chunk as Log);
          }
        };
        await (fault === LOST_REPLY ? turn() : turn().catch(() => {}));
        expect(early).toEqual([]);
        if (fault === LOST_REPLY) expect(acts).toEqual(["search", "pay"]);
      }
      expect(at).toBeGreaterThanOrEqual(7);
    },
  );
}

test.for(["a task", "a subgraph", "a subgraph that is never saved"])(
  "a marked node starts ahead of its input, and %s that it calls does not",
  async (inner) => {
    const [events, act] = [new EventEmitter(), vi.fn()];
    const begun = once(events, "begun");
    class Held extends RoostSaver {
      override put = () => begun.then(() => Promise.reject(new Error("down")));
    }
    const subgraph = planner(act).compile(inner === "a subgraph" ? {} : { checkpointer: false });
    const model = async () => {
      events.emit("begun");
      return inner === "a task" ? task("act", act)() : subgraph.invoke({});
    };
    const graph = new StateGraph(State)
      .addNode("model", model)
      .addEdge(START, "model")
      .compile({ checkpointer: new Held(client, { noSideEffects: ["model"] }) });
    await expect(graph.invoke({}, newThread())).rejects.toThrow("down");
    expect(act).not.toHaveBeenCalled();
  },
);

test("a router at the start waits for the input", async () => {
  const thread = newThread();
  const route = async () => ((await checkpointer.getTuple(thread)) ? "model" : END);
  const graph = new StateGraph(State)
    .addNode("model", () => ({ log: ["routed"] }))
    .addConditionalEdges(START, route)
    .compile({ checkpointer });
  expect(await graph.invoke({}, thread)).toEqual({ log: ["routed"] });
});

test("a refusal that rests on a stale read is a conflict", async () => {
  const [proxy, thread] = [await startProxy(), newThread()];
  const fast = agent(checkpointer, async (log) => log.at(-1) === "pay" && Promise.reject(Error()));
  for (const input of TURN) await fast.invoke(input, thread).catch(() => {});
  proxy.judge = async () => {
    if (proxy.seen.length === 2) await fast.invoke(TURN[0] as never, thread);
    return undefined;
  };
  const slow = agent(new RoostSaver(new Client(proxy.url)));
  await expect(slow.invoke(new Command({ resume: "no" }), thread)).rejects.toThrow(
    "THREAD_CHANGED",
  );
});
