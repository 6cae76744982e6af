// A `Command` that comes again after its step has ended.

import { Command, interrupt, START, StateGraph } from "@langchain/langgraph";
import { expect, test, vi } from "vitest";
import { asker, type Log, newThread, State } from "./graphs.js";
import { checkpointer } from "./shared-saver.js";

type Thread = ReturnType<typeof newThread>;
type Graph = Pick<ReturnType<ReturnType<typeof asker>["compile"]>, "getState" | "invoke">;

const changed = { name: "Conflict", code: "THREAD_CHANGED" };
const update = { log: ["note"] };

/** Runs up to the question, and gives a function that makes its answer by id. */
async function asked(graph: Graph, thread: Thread) {
  await graph.invoke({}, thread);
  const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
  return () => new Command({ resume: { [id]: "yes" }, update }) as never;
}

function askThen(next: () => Partial<Log> | Promise<Partial<Log>>) {
  return asker()
    .addNode("think", () => ({}))
    .addNode("next", next)
    .addEdge("ask", "think")
    .addEdge("think", "next");
}

test("a plain answer that is sent again after a later step's error approves nothing more", async () => {
  const [load, thread] = [
    vi.fn(async () => {}).mockRejectedValueOnce(new Error("down")),
    newThread(),
  ];
  const graph = askThen(() => load().then(() => ({ log: [interrupt("And this?")] }))).compile({
    checkpointer,
  });
  const answer = () => graph.invoke(new Command({ resume: "yes", update }), thread);
  await graph.invoke({}, thread);
  await expect(answer()).rejects.toThrow("down");
  expect(await answer()).toMatchObject({
    log: ["note", "yes"],
    __interrupt__: [{ value: "And this?" }],
  });
});

test.for(["edit", "edit edit", "edit run"])("nor does it after this: %s", async (between) => {
  let isDown = true;
  const next = () => {
    if (isDown) throw new Error("down");
    return { log: [interrupt<string, string>("And this?")] };
  };
  const [graph, thread] = [askThen(next).compile({ checkpointer }), newThread()];
  const answer = () => graph.invoke(new Command({ resume: "yes", update }), thread);
  await graph.invoke({}, thread);
  await expect(answer()).rejects.toThrow("down");
  for (const action of between.split(" ")) {
    if (action === "edit") await graph.updateState(thread, { log: [] }, "think");
    else await expect(graph.invoke(null, thread)).rejects.toThrow("down");
  }
  isDown = false;
  expect(await answer()).toMatchObject({
    log: ["note", "yes"],
    __interrupt__: [{ value: "And this?" }],
  });
});

test("nor does one that came again with a correction before the edit", async () => {
  let outages = 2;
  const next = () => {
    if (outages-- > 0) throw new Error("down");
    return { log: [interrupt<string, string>("And this?")] };
  };
  const [graph, thread] = [askThen(next).compile({ checkpointer }), newThread()];
  const corrected = () => graph.invoke(new Command({ resume: "yes", update }), thread);
  await graph.invoke({}, thread);
  await expect(graph.invoke(new Command({ resume: "yes" }), thread)).rejects.toThrow("down");
  await expect(corrected()).rejects.toThrow("down");
  await graph.updateState(thread, { log: [] }, "think");
  expect(await corrected()).toMatchObject({
    log: ["yes", "note"],
    __interrupt__: [{ value: "And this?" }],
  });
});

test.for([
  "update",
  "update update",
  "update edit",
  "byId",
  "byId edit",
  "plain edit",
  "edit update",
])("nor does one that comes again after this has failed too: %s", async (between) => {
  let isDown = true;
  const next = () => {
    if (isDown) throw new Error("down");
    return { log: [interrupt<string, string>("And this?")] };
  };
  const [graph, thread] = [askThen(next).compile({ checkpointer }), newThread()];
  const answer = () => graph.invoke(new Command({ resume: "yes", update }), thread);
  const [{ resume }, log] = [(await asked(graph, thread))() as Command, ["note", "yes"]];
  await expect(answer()).rejects.toThrow("down");
  for (const [at, what] of between.split(" ").entries()) {
    const mend = { log: [`mend ${at}`] };
    const command = new Command({ resume: { byId: resume, plain: "yes" }[what], update: mend });
    if (what === "edit") await graph.updateState(thread, mend, "think");
    else await expect(graph.invoke(command as never, thread)).rejects.toThrow("down");
    log.push(...mend.log);
  }
  isDown = false;
  expect(await answer()).toMatchObject({ log, __interrupt__: [{ value: "And this?" }] });
});

test.for([
  ["update", 1, "note mend"],
  ["update", 2, "note mend"],
  ["update update", 1, "note mend mend"],
  ["update edit", 1, "UPDATE_IN_DOUBT"],
  ["edit update", 1, "UPDATE_IN_DOUBT"],
  ["input", 1, "note mend note"],
] as const)(
  "an answer's update counts once after its own step has begun again: %s, %i",
  async ([between, outages, outcome]) => {
    let tries = 0;
    const ask = () => {
      if (tries > 0 && tries++ < outages) throw new Error("down");
      interrupt("Go on?");
      if (tries === 0 && ++tries) throw new Error("down");
      return {};
    };
    const builder = new StateGraph(State).addNode("ask", ask).addEdge(START, "ask");
    const [graph, thread] = [builder.compile({ checkpointer }), newThread()];
    const answer = () => graph.invoke(new Command({ resume: "yes", update }), thread);
    await graph.invoke({}, thread);
    await expect(answer()).rejects.toThrow("down");
    for (const what of between.split(" ")) {
      const mend = { log: ["mend"] };
      const input = what === "input" ? mend : new Command({ update: mend });
      if (what === "edit") await graph.updateState(thread, mend, START);
      else await graph.invoke(input as never, thread).catch(() => {});
    }
    const told = await answer().then(
      (state) => ("__interrupt__" in state ? "asked again" : state.log.join(" ")),
      (error) => error.code,
    );
    expect(told).toBe(outcome);
  },
);

test("but an update that came with no answer is no copy of it", async () => {
  const [graph, thread] = [asker().compile({ checkpointer }), newThread()];
  await graph.invoke({}, thread);
  await graph.invoke(new Command({ update }), thread);
  const { log } = await graph.invoke(new Command({ resume: "yes", update }), thread);
  expect(log).toEqual(["note", "note", "yes"]);
});

test("but at a breakpoint the same plain answer is a new one", async () => {
  const next = () => ({ log: [interrupt<string, string>("And this?")] });
  const [graph, thread] = [
    askThen(next).compile({ checkpointer, interruptBefore: ["next"] }),
    newThread(),
  ];
  await graph.invoke({}, thread);
  for (const _ of "12") await graph.invoke(new Command({ resume: "yes", update }), thread);
  expect((await graph.getState(thread)).values.log).toEqual(["note", "yes", "note", "yes"]);
});

test.for(["before", "after", "in a subgraph"])(
  "the copy of an answer by id passes no breakpoint: %s",
  async (where) => {
    const [danger, thread] = [vi.fn(() => ({})), newThread()];
    const stops =
      where === "after"
        ? { interruptAfter: ["think" as const] }
        : { interruptBefore: ["next" as const] };
    const graph =
      where === "in a subgraph"
        ? new StateGraph(State)
            .addNode("inner", askThen(danger).compile(stops))
            .addEdge(START, "inner")
            .compile({ checkpointer })
        : askThen(danger).compile({ checkpointer, ...stops });
    const answer = await asked(graph as Graph, thread);
    const first = await graph.invoke(answer(), thread);
    expect((await graph.invoke(answer(), thread)).log).toEqual(first.log);
    expect(danger).not.toHaveBeenCalled();
    await graph.invoke(null, thread);
    expect(danger).toHaveBeenCalledOnce();
  },
);

test("an answer that comes again with its checkpoint's id replays nothing", async () => {
  const [pay, thread] = [vi.fn(), newThread()];
  const graph = asker(pay).compile({ checkpointer });
  const answer = await asked(graph, thread);
  const { config } = await graph.getState(thread);
  await graph.invoke(answer(), config);
  await expect(graph.invoke(answer(), config)).rejects.toMatchObject(changed);
  await expect(graph.invoke(new Command({ resume: "yes" }), config)).rejects.toMatchObject(changed);
  expect(pay).toHaveBeenCalledOnce();
});

test("the update of an answer whose question a new message has replaced is refused", async () => {
  const [graph, thread] = [asker().compile({ checkpointer }), newThread()];
  const answer = await asked(graph, thread);
  await graph.invoke({ log: ["never mind"] }, thread);
  await expect(graph.invoke(answer(), thread)).rejects.toMatchObject(changed);
  expect((await graph.getState(thread)).values.log).toEqual(["never mind"]);
});

test.for(["its first step", "a later step"])(
  "an update with no answer counts once, after an error in %s",
  async (where) => {
    const [pay, thread] = [
      vi.fn(async () => ({})).mockRejectedValue(new Error("down")),
      newThread(),
    ];
    const graph = new StateGraph(State)
      .addSequence({ plan: () => ({}), think: () => ({}), pay })
      .addEdge(START, "plan")
      .compile({ checkpointer, interruptBefore: [where === "a later step" ? "think" : "pay"] });
    const send = () => graph.invoke(new Command({ update }), thread);
    await graph.invoke({}, thread);
    for (const _ of "12") await expect(send()).rejects.toThrow("down");
    pay.mockResolvedValue({});
    expect(await send()).toEqual({ log: ["note"] });
    expect(await send()).toEqual({ log: ["note", "note"] });
  },
);

test("an edit at a node's second question begins that node again", async () => {
  const graph = new StateGraph(State)
    .addSequence({ plan: () => ({}), ask: () => interrupt(1) && interrupt(2) && {} })
    .addEdge(START, "plan")
    .compile({ checkpointer });
  const thread = newThread();
  for (const input of [{}, new Command({ resume: "yes" })])
    await graph.invoke(input as never, thread);
  await graph.updateState(thread, update);
  expect(await graph.invoke(null, thread)).toMatchObject({
    ...update,
    __interrupt__: [{ value: 1 }],
  });
});

test.for([
  ["interruptBefore", "pay", "fails"],
  ["interruptBefore", "pay", "asks"],
  ["interruptAfter", "draft", "fails"],
  ["interruptAfter", "draft", "asks"],
] as const)(
  "a copy passes no subgraph's %s, but goes on beyond it: %s, %s",
  async ([stop, node, neighbour]) => {
    const [pay, thread] = [
      vi.fn(async () => ({})).mockRejectedValueOnce(new Error("down")),
      newThread(),
    ];
    const inner = new StateGraph(State)
      .addNode("draft", () => ({}))
      .addNode("pay", pay)
      .addEdge(START, "draft")
      .addEdge("draft", "pay")
      .compile({ [stop]: [node] });
    const other = async () =>
      neighbour === "asks" ? interrupt("Which hotel?") && {} : Promise.reject(new Error("down"));
    const graph = asker()
      .addNode("inner", inner)
      .addNode("other", other)
      .addEdge("ask", "inner")
      .addEdge("ask", "other")
      .compile({ checkpointer });
    const [answer, tries] = [await asked(graph, thread), [] as number[]];
    for (const input of [answer(), answer(), answer(), null, answer()]) {
      await graph.invoke(input, thread).catch(() => {});
      tries.push(pay.mock.calls.length);
    }
    expect(tries).toEqual([0, 0, 0, 1, 2]);
  },
);
