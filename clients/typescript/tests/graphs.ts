// The graphs that the checkpointer's tests run.

import { randomUUID } from "node:crypto";
import { Annotation, interrupt, START, StateGraph } from "@langchain/langgraph";

export const State = Annotation.Root({
  log: Annotation<string[]>({ reducer: (log, more) => [...log, ...more], default: () => [] }),
});

export const newThread = () => ({ configurable: { thread_id: `user ${randomUUID()}` } });

export type Log = typeof State.State;

/** Makes a plan, and then acts on it. */
export function planner(act: () => unknown = () => {}) {
  const tool = async () => {
    await act();
    return { log: ["acted"] };
  };
  return new StateGraph(State)
    .addNode("plan", () => ({ log: ["planned"] }))
    .addNode("tool", tool)
    .addEdge(START, "plan")
    .addEdge("plan", "tool");
}

/** Asks, and then acts on the answer. */
export function asker(act: (answer: string) => unknown = () => {}) {
  const ask = () => {
    const answer: string = interrupt("May I?");
    act(answer);
    return { log: [answer] };
  };
  return new StateGraph(State).addNode("ask", ask).addEdge(START, "ask");
}

export async function all<T>(items: AsyncIterable<T>) {
  const found: T[] = [];
  for await (const item of items) found.push(item);
  return found;
}
