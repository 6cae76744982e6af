// Several `Command`s to one step.

import { setTimeout as sleep } from "node:timers/promises";
import { HumanMessage, RemoveMessage } from "@langchain/core/messages";
import {
  Annotation,
  Command,
  entrypoint,
  interrupt,
  MessagesAnnotation,
  Overwrite,
  Send,
  START,
  StateGraph,
  task,
} from "@langchain/langgraph";
import { expect, test, vi } from "vitest";
import { RoostSaver } from "../src/langgraph/index.js";
import { NULL_TASK_ID, RESUME } from "../src/langgraph/private-types.js";
import { Death, Disturbed } from "./disturbed.js";
import { asker, type Log, newThread, planner, State } from "./graphs.js";
import { Delta, take } from "./shapes.js";
import { checkpointer, client, dyingAtAWriteTo } from "./shared-saver.js";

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

test("an undefined answer by id is refused, and leaves its question open", async () => {
  const [graph, thread] = [asker().compile({ checkpointer }), newThread()];
  await graph.invoke({}, thread);
  const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
  const send = (it?: string) => graph.invoke(new Command({ resume: { [id]: it } }), thread);
  await expect(send()).rejects.toThrow(TypeError);
  expect(await send("yes")).toEqual({ log: ["yes"] });
});

test("an update that its reducer refuses is not saved", async () => {
  const [pay, thread] = [vi.fn(), newThread()];
  const graph = asker(pay).compile({ checkpointer });
  await graph.invoke({}, thread);
  const command = new Command({ resume: "yes", update: { log: 5 } });
  await expect(graph.invoke(command as never, thread)).rejects.toThrow(/iterable/);
  await graph.invoke(null, thread);
  expect([(await graph.getState(thread)).values, pay.mock.calls]).toEqual([{ log: [] }, []]);
});

test.for(["plainly", "by id"])("an answer is not kept without its update: %s", async (how) => {
  class Dying extends RoostSaver {
    // The sleep is time for any save that does not wait for this one.
    override put = () => sleep(100).then(() => Promise.reject(new Death()));
  }
  const saver = new Dying(client);
  const [pay, thread] = [vi.fn(), newThread()];
  const graph = asker(pay).compile({ checkpointer });
  await graph.invoke({}, thread);
  const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
  const resume = how === "by id" ? { [id]: "yes" } : "yes";
  const dying = asker(pay).compile({ checkpointer: saver });
  await expect(
    dying.invoke(new Command({ resume, update: { log: ["only 5"] } }), thread),
  ).rejects.toThrow(Death);
  await graph.invoke(null, thread);
  expect(pay).not.toHaveBeenCalled();
});

/** A saver that dies at the first save for which `isTime`. */
function dyingWhen(isTime: () => boolean) {
  const saver = new Disturbed(client);
  saver.before = async () => {
    if (!isTime()) return;
    saver.before = () => Promise.reject(new Death());
    throw new Death();
  };
  return saver;
}

test.for(["never", "in the node", "after it"])(
  "an edited subgraph's answer goes to one question, if its worker dies %s",
  async (when) => {
    const [paid, passed, thread] = [[] as number[], new Set<string>(), newThread()];
    const pass = (moment: string) => passed.add(moment) && {};
    const pay = (amount: number) => () =>
      interrupt(amount) && paid.push(amount) && pass("in the node");
    const cashier = new StateGraph(State)
      .addSequence({ small: pay(5), think: () => pass("after it"), large: pay(9000) })
      .addEdge(START, "small");
    const builder = new StateGraph(State).addNode("sub", cashier.compile()).addEdge(START, "sub");
    const graph = builder.compile({ checkpointer });
    const edit = async (asNode: string) => {
      const { tasks } = await graph.getState(thread, { subgraphs: true });
      await graph.updateState(Object(tasks[0]?.state).config, { log: ["a note"] }, asNode);
    };
    await graph.invoke({}, thread);
    await edit(START);
    await builder
      .compile({ checkpointer: dyingWhen(() => passed.has(when)) })
      .invoke(new Command({ resume: "yes" }), thread)
      .catch((error) => expect(error).toBeInstanceOf(Death));
    await graph.invoke(null, thread);
    await edit("think");
    await graph.invoke(null, thread);
    expect(paid).toEqual(when === "in the node" ? [5, 5] : [5]);
  },
);

test("after a resume, another task's call of a subgraph that remembers runs", async () => {
  const agent = new StateGraph(State)
    .addNode("work", ({ log }) => ({ log: [`did ${log.at(-1)}`] }))
    .addEdge(START, "work")
    .compile({ checkpointer: true });
  const call = task("call", async (order: string) =>
    (await agent.invoke({ log: [order] })).log.at(-1),
  );
  const flow = entrypoint({ name: "flow", checkpointer }, async (_: string) => [
    await call("draft"),
    interrupt("send?"),
    await call("send"),
  ]);
  const thread = newThread();
  await flow.invoke("go", thread);
  expect(await flow.invoke(new Command({ resume: "yes" }), thread)).toEqual([
    "did draft",
    "yes",
    "did send",
  ]);
});

test.for(["first", "second"])(
  "updates at a subgraph's two breakpoints both count: %s",
  async (note) => {
    const inner = new StateGraph(State)
      .addSequence({ a: () => ({}), b: () => ({}) })
      .addEdge(START, "a")
      .compile({ interruptBefore: ["a", "b"] });
    const builder = new StateGraph(State).addNode("sub", () => inner.invoke({ log: [] }));
    const [graph, thread] = [builder.addEdge(START, "sub").compile({ checkpointer }), newThread()];
    await graph.invoke({}, thread);
    for (const it of ["first", note]) {
      await graph.invoke(new Command({ resume: "go", update: { log: [it] } }), thread);
    }
    expect((await graph.getState(thread)).values).toEqual({ log: ["first", note] });
  },
);

test.for([false, true])(
  "a message that is sent again counts once; rebuilt: %s",
  async (isRebuilt) => {
    const pay = vi.fn(async () => ({})).mockRejectedValueOnce(new Error("bank is down"));
    const graph = new StateGraph(MessagesAnnotation)
      .addNode("pay", () => interrupt("pay?") && pay())
      .addEdge(START, "pay")
      .compile({ checkpointer });
    const [thread, message] = [newThread(), new HumanMessage("Hi.")];
    const send = () => {
      const messages = [isRebuilt ? new HumanMessage("Hi.") : message];
      return graph.invoke(new Command({ resume: "yes", update: { messages } }), thread);
    };
    await graph.invoke({ messages: [] }, thread);
    await expect(send()).rejects.toThrow("bank is down");
    expect((await send()).messages).toHaveLength(1);
  },
);

test("a stored answer that names no question goes to none", async () => {
  const cashier = new StateGraph(State)
    .addNode("pay", () => ({ log: [interrupt(5), interrupt(9000)] }))
    .addEdge(START, "pay");
  const builder = new StateGraph(State).addNode("sub", cashier.compile()).addEdge(START, "sub");
  const [graph, thread] = [builder.compile({ checkpointer }), newThread()];
  await graph.invoke({}, thread);
  await graph.invoke(new Command({ resume: "yes" }), thread);
  // As an earlier release leaves it.
  const { config } = await graph.getState(thread);
  await checkpointer.putWrites(config, [[RESUME, "yes"]], NULL_TASK_ID);
  const database = client.database(await checkpointer.databaseName(thread.configurable.thread_id));
  await database.execute("DELETE FROM writes WHERE task = 'command:1'");
  await graph.invoke(null, thread);
  await graph.invoke(new Command({ resume: "a" }), thread);
  expect(await graph.invoke(new Command({ resume: "b" }), thread)).toEqual({ log: ["a", "b"] });
});

test("a task's question that the thread does not show yet takes no answer", async () => {
  let questions = 0;
  const saver = dyingAtAWriteTo("__interrupt__", () => ++questions === 2);
  const pay = task("pay", async (): Promise<string[]> => [interrupt(5), interrupt(9000)]);
  const builder = new StateGraph(State)
    .addNode("node", async () => ({ log: await pay() }))
    .addEdge(START, "node");
  const [graph, thread] = [builder.compile({ checkpointer }), newThread()];
  await graph.invoke({}, thread);
  const dying = builder.compile({ checkpointer: saver });
  await expect(dying.invoke(new Command({ resume: "yes" }), thread)).rejects.toThrow(Death);
  expect((await graph.getState(thread)).tasks[0]?.interrupts).toEqual([]);
  await graph.invoke(new Command({ resume: "yes" }), thread);
  expect(await graph.invoke(new Command({ resume: "no" }), thread)).toEqual({ log: ["yes", "no"] });
});

test("each different update that comes with one answer counts once", async () => {
  const pay = vi.fn((): void => {
    if (pay.mock.calls.length < 3) throw new Error("bank is down");
  });
  const [graph, thread] = [asker(pay).compile({ checkpointer }), newThread()];
  const send = (resume: string, note: string) =>
    graph.invoke(new Command({ resume, update: { log: [note] } }), thread);
  await graph.invoke({}, thread);
  for (const note of ["5", "9000"]) await expect(send("yes", note)).rejects.toThrow("bank is down");
  expect(await send("yes", "5")).toEqual({ log: ["5", "9000", "yes"] });
});

test("an update is saved as it was before its reducer", async () => {
  const reducer = (log: string[], more: string[]) => {
    log.push(...more);
    return log;
  };
  const graph = new StateGraph(Annotation.Root({ log: Annotation<string[]>({ reducer }) }))
    .addNode("ask", () => interrupt(1) && interrupt(2) && interrupt(3) && {})
    .addEdge(START, "ask")
    .compile({ checkpointer });
  const thread = newThread();
  await graph.invoke({}, thread);
  for (const it of "abc")
    await graph.invoke(new Command({ resume: it, update: { log: [it] } }), thread);
  expect((await graph.getState(thread)).values).toEqual({ log: [..."abc"] });
});

test("an edited subgraph takes no answer to its neighbour's question", async () => {
  const [pay, thread] = [vi.fn(), newThread()];
  // The sleep lets the subgraph ask first.
  const graph = new StateGraph(State)
    .addNode("small", () => sleep(300).then(() => interrupt(5) && {}))
    .addEdge(START, "small")
    .addNode("large", asker(pay).compile({ interruptBefore: ["ask"] }))
    .addEdge(START, "large")
    .compile({ checkpointer });
  await graph.invoke({}, thread);
  const { tasks } = await graph.getState(thread, { subgraphs: true });
  await graph.updateState(
    Object(tasks.find((it) => it.state)?.state).config,
    { log: ["a"] },
    START,
  );
  await graph.invoke(new Command({ resume: "yes" }), thread);
  expect(pay).not.toHaveBeenCalled();
});

test("commands to a finished thread all count", async () => {
  const [graph, thread] = [planner().compile({ checkpointer }), newThread()];
  await graph.invoke({}, thread);
  for (const it of "aab") {
    await graph.invoke(new Command({ resume: it, update: { log: [it] } }), thread);
  }
  expect((await graph.getState(thread)).values.log).toEqual(["planned", "acted", ..."aab"]);
});

test("a command by id counts once, though its node has ended", async () => {
  const ask = () => interrupt("more?") && {};
  const graph = new StateGraph(Annotation.Root({ ...State.spec, ...MessagesAnnotation.spec }))
    .addSequence({ a: ask, b: ask, c: ask })
    .addEdge(START, "a")
    .compile({ checkpointer });
  const [thread, messages] = [newThread(), [new HumanMessage("Hi.")]];
  await graph.invoke({}, thread);
  const resume = { [String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id)]: "yes" };
  for (const it of ["1", "1", "", "1", "2", "2"]) {
    const given = it ? { resume, update: { log: [it], messages } } : { resume: "yes" };
    await graph.invoke(new Command(given as object), thread);
  }
  expect((await graph.getState(thread)).values.log).toEqual(["1", "2"]);
});

test("a late copy sets no value back", async () => {
  const graph = new StateGraph(Annotation.Root({ amount: Annotation<number> }))
    .addNode("pay", () => interrupt(1) && interrupt(2) && interrupt(3) && {})
    .addEdge(START, "pay")
    .compile({ checkpointer });
  const thread = newThread();
  await graph.invoke({ amount: 9000 }, thread);
  const first = { [String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id)]: "yes" };
  for (const amount of [70, 5, 70]) {
    const resume = amount === 70 ? first : "yes";
    await graph.invoke(new Command({ resume, update: { amount } }), thread);
  }
  expect((await graph.getState(thread)).values).toEqual({ amount: 5 });
});

test.for(
  ["the node", "a task", "a subgraph"].flatMap(
    (it) =>
      [
        [it, false],
        [it, true],
      ] as const,
  ),
)(
  "an edited subgraph takes no answer to a later question: %s asks; refused: %s",
  async ([kind, hasRefused]) => {
    const [approved, thread] = [[] as string[], newThread()];
    const ask = (question: string) => {
      if (interrupt(question) === "yes") approved.push(question);
      return {};
    };
    const after = (node: () => object) =>
      new StateGraph(State)
        .addSequence({ load: () => ({}), node })
        .addEdge(START, "load")
        .compile();
    const inner = after(async () => {
      if (kind === "a subgraph") await after(() => ask("delete?")).invoke({});
      else await (kind === "a task" ? task("ask", ask) : ask)("delete?");
      return ask("receipt?");
    });
    const builder = new StateGraph(State).addNode("sub", inner).addEdge(START, "sub");
    const graph = builder.compile({ checkpointer });
    await graph.invoke({}, thread);
    if (hasRefused) await graph.invoke(new Command({ resume: "no" }), thread);
    for (const note of ["one", "two"]) {
      const { tasks } = await graph.getState(thread, { subgraphs: true });
      await graph.updateState(Object(tasks[0]?.state).config, { log: [note] }, "load");
    }
    const ended = await graph.invoke(new Command({ resume: "yes" }), thread).catch((it) => it);
    const isAskedAgain = hasRefused;
    expect(ended.code).toBe(isAskedAgain ? "QUESTION_CHANGED" : undefined);
    expect(approved).toEqual(isAskedAgain ? [] : ["delete?"]);
    const shown = (await graph.getState(thread)).tasks[0]?.interrupts;
    expect([...new Set(shown?.map((it) => it.value))]).toEqual([
      isAskedAgain ? "delete?" : "receipt?",
    ]);
  },
);

test("a late answer is refused with its update, in its step and after it", async () => {
  const graph = new StateGraph(State)
    .addNode("review", () => ({ log: [interrupt("approve?"), interrupt("more?")] }))
    .addEdge(START, "review")
    .compile({ checkpointer });
  const thread = newThread();
  await graph.invoke({}, thread);
  const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
  const send = (who: string) =>
    graph.invoke(
      new Command({ resume: { [id]: who }, update: { log: [`${who}'s note`] } }),
      thread,
    );
  for (const isOver of [false, true]) {
    await send("ann");
    await expect(send("bob")).rejects.toThrow("ANSWER_IN_USE");
    if (!isOver) await graph.invoke(new Command({ resume: "no" }), thread);
  }
  expect((await graph.getState(thread)).values.log).toEqual(["ann's note", "ann", "no"]);
});

test.for(Object.entries({ State, Delta }))(
  "additions after an overwrite count: %s",
  async ([, state]) => {
    const pay = vi.fn(async () => ({})).mockRejectedValueOnce(new Error("bank is down"));
    const graph = new StateGraph(state)
      .addNode("pay", () => interrupt(1) && interrupt(2) && interrupt(3) && pay())
      .addEdge(START, "pay")
      .compile({ checkpointer });
    const [thread, expected] = [newThread(), { log: ["0", "1", "2"] }];
    const send = (log: unknown) =>
      graph.invoke(new Command({ resume: "yes", update: { log } }) as never, thread);
    await graph.invoke({ log: ["old"] }, thread);
    for (const log of [new Overwrite(["0"]), ["1"]]) await send(log);
    await expect(send(["2"])).rejects.toThrow("bank is down");
    expect((await graph.getState(thread)).values).toEqual(expected);
    expect(await send(["2"])).toEqual(expected);
    expect((await graph.getState(thread)).values).toEqual(expected);
  },
);

test.for(
  ["a node", "a task", "a subgraph"].flatMap((kind) =>
    ["plainly", "by id"].flatMap((how) => [false, true].map((dies) => [kind, how, dies] as const)),
  ),
)("another answer after an error is refused: %s, %s; dies: %s", async ([kind, how, dies]) => {
  const [heard, thread] = [[] as string[], newThread()];
  const pay = async () => {
    if (heard.push(`${interrupt("payee?")} ${interrupt("pay?")}`) === 1) throw new Error("down");
    return {};
  };
  const only = (node: () => Promise<object>) =>
    new StateGraph(State).addNode("pay", node).addEdge(START, "pay");
  const inSubgraph = () => only(pay).compile().invoke({});
  const builder = only(
    { "a task": async () => task("pay", pay)(), "a subgraph": inSubgraph }[kind] ?? pay,
  );
  const graph = builder.compile({ checkpointer });
  const dying = builder.compile({ checkpointer: dyingWhen(() => dies && heard.length === 1) });
  await graph.invoke({}, thread);
  let id = "";
  const send = (on: typeof graph, answer: string) =>
    on.invoke(
      new Command({
        resume: how === "by id" ? { [id]: answer } : answer,
        update: { log: [answer] },
      }),
      thread,
    );
  for (const answer of ["ann", "yes"]) {
    id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
    await send(dying, answer).catch(() => {});
  }
  expect((await graph.getState(thread)).tasks[0]?.interrupts).toEqual([]);
  await expect(send(graph, "no")).rejects.toThrow("ANSWER_IN_USE");
  expect(await graph.invoke(null, thread)).toEqual({ log: ["ann", "yes"] });
  expect(heard).toEqual(["ann yes", "ann yes"]);
});

test("a command for another message is no repeat", async () => {
  const model = ({ messages }: { messages: unknown[] }) =>
    messages.length > 1 ? Promise.reject(new Error("too long")) : {};
  const graph = new StateGraph(MessagesAnnotation)
    .addNode("model", model)
    .addEdge(START, "model")
    .compile({ checkpointer });
  const [thread, messages] = [
    newThread(),
    [..."abc"].map((id) => new HumanMessage({ id, content: id })),
  ];
  await expect(graph.invoke({ messages }, thread)).rejects.toThrow("too long");
  for (const id of "ab") {
    const update = { messages: [new RemoveMessage({ id })] };
    await graph.invoke(new Command({ update }), thread).catch(() => {});
  }
  expect((await graph.getState(thread)).values.messages).toMatchObject([{ id: "c" }]);
});

test.for([undefined, "yes"])(
  "nor is the same edit of another message, with the answer %s",
  async (resume) => {
    const model = () => {
      if (resume) interrupt("Go on?");
      throw new Error("too long");
    };
    const graph = new StateGraph(MessagesAnnotation)
      .addNode("model", model)
      .addEdge(START, "model")
      .compile({ checkpointer });
    const thread = newThread();
    const messages = [..."abc"].map((id) => new HumanMessage({ id, content: id }));
    await graph.invoke({ messages }, thread).catch(() => {});
    // The last two are a new message and its repeat, which is built anew.
    for (const id of ["a", "b", undefined, undefined]) {
      const update = { messages: [new HumanMessage({ id, content: id ? "cut" : "new" })] };
      await expect(graph.invoke(new Command({ resume, update }) as never, thread)).rejects.toThrow(
        "too long",
      );
    }
    const { values } = await graph.getState(thread);
    expect(values.messages.map((it: HumanMessage) => it.content)).toEqual([
      "cut",
      "cut",
      "c",
      "new",
    ]);
  },
);

test("a message that is added after an overwrite keeps its id", async () => {
  const graph = new StateGraph(MessagesAnnotation)
    .addNode("ask", () => interrupt(1) && interrupt(2) && interrupt(3) && {})
    .addEdge(START, "ask")
    .compile({ checkpointer });
  const thread = newThread();
  const send = (messages: unknown) =>
    graph.invoke(new Command({ resume: "yes", update: { messages } }) as never, thread);
  await graph.invoke({ messages: [] }, thread);
  await send(new Overwrite([new HumanMessage("a")]));
  const { messages } = await send([..."bc"].map((content) => ({ role: "user", content })));
  const left = await send([new RemoveMessage({ id: String(messages[1]?.id) })]);
  expect(left.messages.map((it) => it.content)).toEqual(["a", "c"]);
});

test.for(
  ["a task", "a subgraph"].flatMap((kind) => [
    [kind, "plainly"],
    [kind, "by id"],
  ]),
)("another answer is refused if calls have acted on the first: %s, %s", async ([kind, how]) => {
  const [tried, thread] = [[] as unknown[], newThread()];
  const pay = ({ log }: Log) => (tried.push(log[0]) === 1 ? Promise.reject(new Error("down")) : {});
  const only = (node: (state: Log) => object) =>
    new StateGraph(State).addNode("pay", node).addEdge(START, "pay");
  const graph = only(async () => {
    const order = { log: [interrupt("whom?")] };
    await (kind === "a task" ? task("pay", pay)(order) : only(pay).compile().invoke(order));
    return order;
  }).compile({ checkpointer });
  await graph.invoke({}, thread);
  const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
  const send = (it: string) =>
    graph.invoke(new Command({ resume: how === "by id" ? { [id]: it } : it }), thread);
  await expect(send("ann")).rejects.toThrow("down");
  await expect(send("bob")).rejects.toThrow("ANSWER_IN_USE");
  expect([await graph.invoke(null, thread), tried]).toEqual([{ log: ["ann"] }, ["ann", "ann"]]);
});

test("a plain answer to one of two questions does not replace the other's", async () => {
  const audit = vi.fn(async () => {}).mockRejectedValueOnce(new Error("down"));
  const pay = async () => {
    const answer = interrupt("pay?");
    await audit();
    return { log: [`pay: ${answer}`] };
  };
  const graph = new StateGraph(State)
    .addNode({ pay, mail: () => ({ log: [`mail: ${interrupt("mail?")}`] }) })
    .addEdge(START, "pay")
    .addEdge(START, "mail")
    .compile({ checkpointer });
  const thread = newThread();
  await graph.invoke({}, thread);
  const asker = (await graph.getState(thread)).tasks.find((it) => it.name === "pay");
  const resume = { [String(asker?.interrupts[0]?.id)]: "no" };
  await expect(graph.invoke(new Command({ resume }), thread)).rejects.toThrow("down");
  expect((await graph.invoke(new Command({ resume: "yes" }), thread)).log).toContain("pay: no");
});

/** A thread whose node has had the first of its two answers, by id and with a note. */
async function noted(schema = State, goto: "ask"[] = []) {
  const graph = new StateGraph(schema)
    .addNode("ask", () => interrupt(1) && interrupt(2) && {})
    .addEdge(START, "ask")
    .compile({ checkpointer });
  const thread = newThread();
  await graph.invoke({}, thread);
  const { config, tasks } = await graph.getState(thread);
  const resume = { [String(tasks[0]?.interrupts[0]?.id)]: "yes" };
  const send = () => graph.invoke(new Command({ resume, update: { log: ["note"] }, goto }), thread);
  await send();
  return {
    graph,
    thread,
    config,
    send,
    log: async () => (await graph.getState(thread)).values.log,
  };
}

test.for([State, Delta])(
  "an update is there once after an edit that names the latest checkpoint: %#",
  async (schema) => {
    const { graph, thread, config, send, log } = await noted(schema);
    await graph.updateState(config, { log: ["edit"] });
    expect(await log()).toEqual(["note", "edit"]);
    await send();
    expect(await log()).toEqual(["note", "edit"]);
    expect((await graph.getState(thread)).next).toEqual(["ask"]);
    for (const resume of ["yes", "yes"]) await graph.invoke(new Command({ resume }), thread);
    expect([await log(), (await graph.getState(thread)).next]).toEqual([["note", "edit"], []]);
  },
);

test("such an edit decides what is next", async () => {
  const { graph, thread, config, log } = await noted(State, ["ask"]);
  await graph.updateState(config, { log: ["edit"] }, "ask");
  expect([await log(), (await graph.getState(thread)).next]).toEqual([["note", "edit"], []]);
});

test("a branch from the checkpoint that an update was sent to has it once", async () => {
  const { graph, thread, config, send, log } = await noted();
  await graph.invoke(new Command({ resume: "yes" }), thread);
  await graph.updateState(config, { log: ["edit"] });
  await send();
  expect(await log()).toEqual(["note", "edit"]);
});

test.for(
  [State, Delta].flatMap((schema) =>
    [undefined, "__input__", "__copy__"].map((as) => [as, schema] as const),
  ),
)("an update is there after an edit with no values, as %s", async ([asNode, schema]) => {
  const { graph, thread, log } = await noted(schema);
  await graph.updateState(thread, asNode === "__input__" ? { log: [] } : null, asNode);
  expect(await log()).toEqual(["note"]);
});

test.for([
  ["another field", { other: 1 }, ["note", "yes"]],
  ["its field", { log: ["edit"] }, "UPDATE_IN_DOUBT"],
] as const)(
  "an update that is sent again after an edit of %s does not count twice",
  async ([, edit, expected]) => {
    const pay = vi.fn(async () => {}).mockRejectedValueOnce(new Error("down"));
    const graph = new StateGraph(Annotation.Root({ ...State.spec, other: Annotation<number> }))
      .addNode("pay", async () => ({
        log: [interrupt("pay?")].filter(await pay().then(() => Boolean)),
      }))
      .addEdge(START, "pay")
      .compile({ checkpointer });
    const thread = newThread();
    const send = async () => {
      const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
      const command = new Command({ resume: { [id]: "yes" }, update: { log: ["note"] } });
      return graph.invoke(command as never, thread).then(
        ({ log }) => log,
        (error) => error.code,
      );
    };
    await graph.invoke({}, thread);
    await send();
    await graph.updateState(thread, edit as never, START);
    await graph.invoke(null, thread);
    expect(await send()).toEqual(expected);
  },
);

test("a Send joins those that are due, once", async () => {
  const graph = new StateGraph(State)
    .addNode("ask", ({ log }) => ({ log: [`${log}: ${interrupt(log)}`] }))
    .addConditionalEdges(START, () => new Send("ask", { log: ["a"] }))
    .compile({ checkpointer });
  const thread = newThread();
  await graph.invoke({}, thread);
  const resume = { [String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id)]: "yes" };
  for (const _ of "12")
    await graph.invoke(new Command({ resume, goto: new Send("ask", { log: ["b"] }) }), thread);
  expect((await graph.invoke(new Command({ resume: "no" }), thread)).log).toEqual([
    "a: yes",
    "b: no",
  ]);
});

test.for(["plainly", "by id"])(
  "a subgraph that is never saved keeps its answers: %s",
  async (how) => {
    const inner = new StateGraph(State)
      .addSequence({ a: () => ({ log: [interrupt(1)] }), b: () => ({ log: [interrupt(2)] }) })
      .addEdge(START, "a");
    const builder = new StateGraph(State).addNode("sub", inner.compile({ checkpointer: false }));
    const [graph, thread] = [builder.addEdge(START, "sub").compile({ checkpointer }), newThread()];
    await graph.invoke({}, thread);
    for (const it of ["yes", "no"])
      await take(graph as never, how === "by id" ? { answerById: it } : { answer: it }, thread);
    expect((await graph.getState(thread)).values.log).toEqual(["yes", "no"]);
  },
);

test("a subgraph's own state shows no question that has been answered", async () => {
  const act = vi.fn();
  const builder = new StateGraph(State).addNode("sub", asker(act).compile()).addEdge(START, "sub");
  const [graph, thread] = [builder.compile({ checkpointer }), newThread()];
  await graph.invoke({}, thread);
  const dying = builder.compile({ checkpointer: dyingWhen(() => act.mock.calls.length > 0) });
  await expect(dying.invoke(new Command({ resume: "yes" }), thread)).rejects.toThrow(Death);
  const { tasks } = await graph.getState(thread, { subgraphs: true });
  expect(Object(tasks[0]?.state).tasks).toMatchObject([{ interrupts: [] }]);
});

/** Gives a function that answers the first question of a graph of one node, and says how that ended. */
async function answering(node: (state: Log) => object, how: string) {
  const graph = new StateGraph(State)
    .addNode("node", node)
    .addEdge(START, "node")
    .compile({ checkpointer });
  const thread = newThread();
  await graph.invoke({}, thread);
  const id = String((await graph.getState(thread)).tasks[0]?.interrupts[0]?.id);
  return (it: unknown, signal = new AbortController().signal) =>
    graph
      .invoke(new Command({ resume: how === "by id" ? { [id]: it } : it }), { ...thread, signal })
      .then(
        ({ log }) => log.join(),
        (error) => error.code ?? error.message,
      );
}

test.for(
  ["error abort", "abort error", "error abort error", "error error"].flatMap((ends) => [
    [ends, "plain"],
    [ends, "by id"],
  ]) as [string, string][],
)(
  "another answer is refused however the runs with the first have ended: %s, %s",
  async ([ends, how]) => {
    let [end, stop] = ["", new AbortController()];
    const send = await answering(async () => {
      const payee: string = interrupt("whom?");
      if (end === "error") throw new Error("down");
      const receipt = await task("pay", async () => payee)();
      if (end === "abort") await new Promise(() => stop.abort());
      return { log: [payee, receipt] };
    }, how);
    for (end of ends.split(" ")) {
      stop = new AbortController();
      await send("ann", stop.signal);
    }
    end = "success";
    expect([await send("bob"), await send("ann")]).toEqual(["ANSWER_IN_USE", "ann,ann"]);
  },
);

test.for(["plain", "by id"])(
  "the same answer is taken though its copy differs: %s",
  async (how) => {
    let outages = 3;
    const send = await answering(async () => {
      Object(interrupt(await task("draft", async () => "a draft")())).currency = "EUR";
      if (outages-- > 0) throw new Error("down");
      return { log: ["paid"] };
    }, how);
    const ends: string[] = [];
    for (const pay of [5, 6, 6, 5, 5, 6, 5]) ends.push(await send({ pay, at: new Date(0) }));
    const refused = "ANSWER_IN_USE";
    expect(ends).toEqual(["down", refused, refused, "down", "down", refused, "paid"]);
  },
);

test("a no to a question that a task has left pays nothing", async () => {
  let outages = 1;
  const send = await answering(async () => {
    const answer = await task("ask", async () => interrupt("pay?"))();
    if (outages-- > 0) throw new Error("down");
    return { log: [answer === "yes" ? "paid" : "unpaid"] };
  }, "plain");
  await send("yes");
  expect(await send("no")).toBe("ANSWER_IN_USE");
});
