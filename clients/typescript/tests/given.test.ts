// What a node has made of its state, and which of its messages it has picked, count in a call.

import { AIMessage, HumanMessage, RemoveMessage } from "@langchain/core/messages";
import {
  Annotation,
  Command,
  interrupt,
  MessagesAnnotation,
  START,
  StateGraph,
  task,
} from "@langchain/langgraph";
import { expect, test, vi } from "vitest";
import { newThread } from "./graphs.js";
import { checkpointer } from "./shared-saver.js";

const State = Annotation.Root({
  ...MessagesAnnotation.spec,
  payee: Annotation<string>(),
  items: Annotation<object[]>(),
  note: Annotation<unknown>(),
});
type Fields = typeof State.State;

const only = (node: (state: Fields) => unknown) =>
  new StateGraph(State)
    .addNode("node", async (state) => {
      await node(state);
      return {};
    })
    .addEdge(START, "node");

/** Runs the node until it asks, and gives the code of the refusal of its answer, or else "done". */
async function answered(
  node: (state: Fields) => unknown,
  input: Partial<Fields>,
  update?: Record<string, unknown>,
) {
  const [graph, thread] = [only(node).compile({ checkpointer }), newThread()];
  expect(await graph.invoke(input, thread)).toHaveProperty("__interrupt__");
  return graph
    .invoke(new Command({ resume: "yes", ...(update && { update }) }) as never, thread)
    .then(
      (state) => ("__interrupt__" in state ? "asked again" : "done"),
      (error) => error.code ?? error,
    );
}

const CODES = ["QUESTION_CHANGED", "CALL_CHANGED"];
const look = task("look", (_: unknown) => 1);
const use = async (value: unknown, code: string) =>
  interrupt(code === "QUESTION_CHANGED" ? value : await look(value));

// Each changes the state in place, and gives what is then passed on.
const CHANGES: Record<string, (state: Fields, payee: string) => unknown> = {
  "a field is set": (state, payee) => Object.assign(state, { payee }),
  "a list grows": (state, payee) => state.items.push({ payee }) && state,
  "that list is passed": (state, payee) => state.items.push({ payee }) && state.items,
  "an item changes": (state, payee) => Object.assign(Object(state.items[0]), { payee }) && state,
};

test.for(Object.entries(CHANGES))(
  "a state that is changed in place counts by that change: %s",
  async ([, change]) => {
    for (const [second, outcome] of [
      ["ann", "done"],
      ["bob", "CALL_CHANGED"],
    ]) {
      const [payees, pay] = [["ann", second], vi.fn((_: unknown) => "paid")];
      const node = async (state: Fields) =>
        interrupt(await task("pay", pay)(change(state, String(payees.shift()))));
      const update = { note: "An update still changes no call." };
      expect(await answered(node, { payee: "", items: [{}] }, update)).toBe(outcome);
      expect(pay).toHaveBeenCalledTimes(1);
    }
  },
);

test("so does a change that the resume leaves out", async () => {
  const changes = [{ payee: "ann" }, {}];
  const node = (state: Fields) => use(Object.assign(state, changes.shift()), "CALL_CHANGED");
  expect(await answered(node, { payee: "bob" })).toBe("CALL_CHANGED");
});

test.for(["a task", "a neighbour", "an earlier attempt"])(
  "what %s has changed of the state changes no call",
  async (editor) => {
    for (const change of ["a field is set", "a list grows"]) {
      const [pay, thread] = [vi.fn((_: unknown) => "paid"), newThread()];
      const edit = vi.fn((state: Fields) => {
        CHANGES[change]?.(state, "ann");
        return {};
      });
      const node = async (state: Fields) => {
        state.note = "Its own change counts as ever.";
        if (editor === "a task") await task("edit", edit)(state);
        if (editor === "a neighbour") await vi.waitUntil(() => edit.mock.calls.length, 60_000);
        await task("pay", pay)(state);
        if (edit.mock.calls.length === 0 && edit(state)) throw new Error("down");
        return interrupt("done?") && {};
      };
      const retryPolicy = { initialInterval: 0, jitter: false, logWarning: false };
      const graph = new StateGraph(State)
        .addNode("node", node, { retryPolicy })
        .addNode("other", (state) => (editor === "a neighbour" ? edit(state) : {}))
        .addEdge(START, "node")
        .addEdge(START, "other")
        .compile({ checkpointer });
      await graph.invoke({ payee: "", items: [] }, thread);
      expect(await graph.invoke(new Command({ resume: "yes" }), thread)).not.toHaveProperty(
        "__interrupt__",
      );
      expect(pay).toHaveBeenCalledTimes(1);
    }
  },
);

type Node = (state: Fields) => unknown;

function retried(node: Node) {
  const retryPolicy = { initialInterval: 0, jitter: false, logWarning: false, maxAttempts: 4 };
  const run = async (state: Fields) => {
    await node(state);
    return {};
  };
  const builder = new StateGraph(State).addNode("node", run, { retryPolicy });
  return builder.addEdge(START, "node").compile({ checkpointer });
}

test.for(["", "bob"])("a retry that sets another value gets no old result: %j", async (payee) => {
  const [payees, results] = [["ann", "bob", "ann", "bob"], [] as string[]];
  const pay = vi.fn((state: Fields) => state.payee);
  const graph = retried(async (state) => {
    state.payee = String(payees.shift());
    for (const _ of "12") results.push(await task("pay", pay)(state));
    if (payees.length > 0) throw new Error("down");
  });
  await graph.invoke({ payee }, newThread());
  expect(results.join(" ")).toBe("ann ann bob bob ann ann bob bob");
  expect(pay).toHaveBeenCalledTimes(4);
});

// Each makes one edit of a value, which is then given as it was, and as an update has left it.
const EDITS: [string, (value: never, x: string) => unknown, unknown, unknown][] = [
  ["in front", (it: unknown[], x) => it.unshift(x) && it, ["a"], ["a", "b"]],
  ["at the end", (it: unknown[], x) => it.push(x) && it, [{ a: [] }], [{ a: [] }, "b"]],
  ["in an empty list", (it: unknown[], x) => it.push(x) && it, [], ["b"]],
  ["at both ends", (it: unknown[], x) => [x, ...it, x], ["a"], ["a", "b"]],
  ["before the last", (it: unknown[], x) => it.splice(-1, 0, x) && it, [..."ab"], [..."abc"]],
  ["of the first", (it: [object], a) => Object.assign(it[0], { a }) && it, [{}], [{}, {}]],
  ["of a key", (it: object, a) => Object.assign(it, { a }), { a: "z" }, { a: "z", b: "z" }],
  ["under a key", (it: { a: unknown[] }, x) => it.a.push(x) && it, { a: [] }, { a: [1], b: 1 }],
  ["of a set", (it: Set<string>, x) => it.add(x), new Set("a"), new Set("ab")],
  ["of a map", (it: Map<string, string>, x) => it.set("a", x), new Map(), new Map([["b", "z"]])],
  ["of a text", (it: string, x) => x + it, "a", "ab"],
  ["of a count", (it: number | null, x) => (it ?? 0) + x.length, null, 5],
];

test.for(EDITS)("an edit counts without the rest of its field: %s", async ([, edit, ...notes]) => {
  for (const second of ["ann", "bobby"]) {
    for (const failing of [-1, 0, 1]) {
      const [pay, thread] = [vi.fn((_: unknown) => "paid"), newThread()];
      let [run, outage] = [0, failing];
      const graph = retried(async (state) => {
        state.note = edit(state.note as never, run ? second : "ann");
        if (run === outage) {
          outage = -1;
          throw new Error("down");
        }
        interrupt(await task("pay", pay)(state));
      });
      await graph.invoke({ note: structuredClone(notes[0]) }, thread);
      const update = { note: structuredClone(notes[++run]) };
      const told = await graph.invoke(new Command({ resume: "yes", update }), thread).then(
        (state) => ("__interrupt__" in state ? "asked again" : "done"),
        (error) => error.code,
      );
      expect([failing, told]).toEqual([failing, second === "ann" ? "done" : "CALL_CHANGED"]);
      expect(pay).toHaveBeenCalledTimes(1);
    }
  }
});

test.for(EDITS)("a retry with the same edit runs no task again: %s", async ([, edit, note]) => {
  const reserve = vi.fn((state: Fields) => Object.assign(state, { payee: "reserved" }).payee);
  const pay = vi.fn((_: unknown) => "paid");
  let outages = 2;
  const graph = retried(async (state) => {
    Object.assign(state, { note: edit(state.note as never, "ann"), payee: "begun" });
    await task("reserve", reserve)(state);
    state.payee = await task("pay", pay)(state);
    if (outages-- > 0) throw new Error("down");
  });
  await graph.invoke({ note: structuredClone(note) }, newThread());
  expect([reserve.mock.calls.length, pay.mock.calls.length]).toEqual([1, 1]);
});

test("an edit that an update has moved to another item is another", async () => {
  const mark = (items: object[]) => Object.assign(Object(items.at(-1)), { isDue: true });
  for (const pick of [(items: object[]) => items.pop(), mark]) {
    const node: Node = ({ items }) => pick(items) && use(items, "CALL_CHANGED");
    const update = { items: [{ to: "eve" }, { to: "bob" }] };
    expect(await answered(node, { items: [{ to: "ann" }] }, update)).toBe("CALL_CHANGED");
  }
});

const inSubgraph = (options: object) => (node: Node) => {
  const graph = only(node).compile(options);
  return (state: Fields) => graph.invoke(state);
};
const PLACES: [string, (node: Node) => Node, string[]][] = [
  ["a node", (node) => node, CODES],
  ["a task", (node) => task("pick", node), CODES],
  ["a subgraph", inSubgraph({}), CODES],
  ["an unsaved subgraph", inSubgraph({ checkpointer: false }), ["QUESTION_CHANGED"]],
];

test.for(PLACES)("a thread's equal messages are told apart in %s", async ([, place, codes]) => {
  for (const code of codes) {
    for (const picks of [
      [1, 1],
      [0, 1],
      [1, 0],
    ]) {
      const outcome = picks[0] === picks[1] ? "done" : code;
      const node = place(({ messages }) => use(messages[Number(picks.shift())], code));
      const messages = [new HumanMessage("Hello"), new HumanMessage("Hello")];
      expect(await answered(node, { messages })).toBe(outcome);
    }
  }
});

test.for(CODES)("an answer may add the draft and another equal message: %s", async (code) => {
  const [draft, ok] = [
    new AIMessage({ content: "Sent.", id: "draft" }),
    () => new HumanMessage("ok"),
  ];
  const node: Node = ({ messages }) => use([messages[1], draft], code);
  expect(await answered(node, { messages: [ok(), ok()] }, { messages: [draft, ok()] })).toBe(
    "done",
  );
});

test("a message keeps its result when an equal one is removed", async () => {
  const [results, idOf] = [[] as unknown[], task("idOf", (it: { id?: string }) => `${it.id}`)];
  const node: Node = async ({ messages }) => {
    for (const it of [...messages].reverse()) results.push(await idOf(it));
    interrupt("done?");
  };
  const messages = [..."ab"].map((id) => new HumanMessage({ id, content: "Go on." }));
  const update = { messages: [new RemoveMessage({ id: "a" })] };
  expect([await answered(node, { messages }, update), results]).toEqual(["done", ["b", "a", "b"]]);
});

const declined = (fields: object) => Object.assign(new Error("Declined"), fields);

test("an error's own fields count in a call", async () => {
  const accounts = [1, 1, 1, 2];
  const node = () => use(declined({ account: accounts.shift() }), "CALL_CHANGED");
  expect([await answered(node, { note: 0 }), await answered(node, { note: 0 })]).toEqual([
    "done",
    "CALL_CHANGED",
  ]);
});

// Each gives its value in the first run and in the second. None is a change that its program meant.
const UNMEANT: Record<string, (state: Fields, run: number) => unknown> = {
  "an error of the state": ({ note }) => [note],
  "an error that a task returns": () => task("fail", () => [declined({ account: 1 })])(),
  "an error with a response": (_, requestId) => declined({ headers: new Headers(), requestId }),
  "a message with a new id": (_, run) => new HumanMessage({ content: "Hello", id: `m${run}` }),
  "a mapping that is filled as calls end": (_, run) => (run ? { a: 0, b: 0 } : { b: 0, a: 0 }),
};

test.for(Object.entries(UNMEANT))("a sound node's runs may differ in %s", async ([, value]) => {
  for (const code of CODES) {
    let runs = 0;
    const node: Node = async (state) => use(await value(state, runs++), code);
    expect(await answered(node, { note: declined({ account: 1 }) })).toBe("done");
  }
});

test.for(["the node", "its task"])(
  "an edit by %s counts once beside the node's next",
  async (by) => {
    const graph = only(async ({ items }) => {
      const edit = () => items.push({ by });
      if (by === "the node") edit();
      await task("work", () => (by === "its task" ? edit() : 0))();
      if (by === "the node") items.push({ by: "again" });
      interrupt("done?");
    }).compile({ checkpointer });
    const thread = newThread();
    await graph.invoke({ items: [] }, thread);
    const { items } = await graph.invoke(new Command({ resume: "yes" }), thread);
    expect(items).toEqual(by === "the node" ? [{ by }, { by: "again" }] : [{ by }]);
  },
);
