// The graphs and turns that `saver-cases.json` names.

import { readFileSync } from "node:fs";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  Annotation,
  type BaseCheckpointSaver,
  Command,
  DeltaChannel,
  entrypoint,
  getPreviousState,
  interrupt,
  START,
  StateGraph,
  task,
} from "@langchain/langgraph";
import { type planner, State } from "./graphs.js";

export type Durability = "sync" | "async" | "exit" | undefined;
export type Turn = Partial<Record<"input" | "answer" | "answerById" | "update", string>>;
export type Shape = { graph: string; turns: Turn[] };
type Graph = ReturnType<ReturnType<typeof planner>["compile"]>;
type Log = { log: string[] };
/** Is told of each side effect, and of the state that it rests on. */
type Act = (name: string, log: string[]) => unknown;

export const CASES: {
  shapes: Record<string, Shape>;
  stored: Record<string, Shape>;
  durabilities: (Durability | null)[];
  events: Record<string, string>;
} = JSON.parse(readFileSync(new URL("../../saver-cases.json", import.meta.url), "utf8"));

export const Delta = Annotation.Root({
  log: () =>
    new DeltaChannel<string[], string[]>((log, more) => [...log, ...more.flat()], {
      snapshotFrequency: 5,
    }),
}) as unknown as typeof State;

export function build(
  kind: string,
  checkpointer: BaseCheckpointSaver,
  act: Act = () => {},
  words?: string,
): Graph {
  const step =
    (name: string, asks = 0) =>
    ({ log }: Log) => {
      const answers = Array.from({ length: asks }, (_, at): string =>
        interrupt(words ?? `May I? (${name} ${at})`),
      );
      act(name, [...log, ...answers]);
      return { log: [...answers, `did ${name}`] };
    };
  const chain = (second: Graph | ((state: Log) => Log | Promise<Log>)) =>
    new StateGraph(State)
      .addNode("plan", step("plan"))
      .addNode("tool", second)
      .addEdge(START, "plan")
      .addEdge("plan", "tool");
  const inTasks = async (given: Log) => {
    let log = [...(getPreviousState<Log | undefined>()?.log ?? []), ...given.log];
    for (const name of ["plan", "pay"]) {
      log = [...log, ...(await task(name, step(name))({ log })).log];
      act("the entrypoint's own code", log);
    }
    return { log };
  };
  const around = (second: unknown) => chain(second as Graph).compile({ checkpointer }) as never;
  if (kind === "a task asks") {
    return around(async (given: Log) =>
      step("pay", 1)(await task("check", step("check", 1))(given)),
    );
  }
  if (kind === "a node asks twice") return around(chain(step("pay", 2)).compile());
  if (kind === "two nodes ask") {
    return around(
      chain(step("pay", 1)).addNode("tip", step("tip", 1)).addEdge("tool", "tip").compile(),
    );
  }
  if (kind === "tasks") return entrypoint({ checkpointer, name: "work" }, inTasks) as never;
  if (kind === "parallel") {
    return new StateGraph(Delta)
      .addNode({ plan: step("plan"), check: step("check"), pay: step("pay") })
      .addEdge(START, "plan")
      .addEdge(START, "check")
      .addEdge(["plan", "check"], "pay")
      .compile({ checkpointer }) as never;
  }
  const inner = chain(step("pay", Number(kind !== "chain")));
  if (kind === "chain" || kind === "approval") return inner.compile({ checkpointer }) as never;
  return around(inner.compile({ checkpointer: kind === "remembering" || undefined }));
}

/** Gives the state that the turn returned. */
export async function take(
  graph: Graph,
  turn: Turn,
  config: RunnableConfig,
  durability?: Durability,
) {
  if (turn.update) {
    const step = { updates: [{ values: { log: [turn.update] }, asNode: "plan" }] };
    await graph.bulkUpdateState(config, [step, step]);
    return undefined;
  }
  const id = turn.answerById && (await graph.getState(config)).tasks[0]?.interrupts[0]?.id;
  const resume = id ? { [id]: turn.answerById } : turn.answer;
  const given = turn.input ? { log: [turn.input] } : (new Command({ resume }) as never);
  return (await graph.invoke(given, { ...config, durability })).log;
}

export async function stateOf(graph: Graph, config: RunnableConfig) {
  const { values, next, tasks } = await graph.getState(config);
  const asks = tasks.flatMap(({ interrupts }) => interrupts.map(({ value }) => value));
  return { log: (values?.log ?? []) as string[], next, asks };
}
