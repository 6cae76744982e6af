// Random nested graphs, whose turns are stopped by questions, breakpoints and errors.
//
// Each turn must end as it does under LangGraph's own saver when nothing stops it.
// `test_langgraph_random.py` tries the same in Python.

import { createHash } from "node:crypto";
import type { RunnableConfig } from "@langchain/core/runnables";
import {
  type BaseCheckpointSaver,
  Command,
  interrupt,
  MemorySaver,
  START,
  StateGraph,
  task,
} from "@langchain/langgraph";
import { expect, test } from "vitest";
import { type Log, newThread, State } from "./graphs.js";
import { checkpointer } from "./shared-saver.js";

const MOST_CALLS = 200;

type Node = (state: Log) => Promise<Log>;
type Graph = ReturnType<Builder["graph"]>;

class Outage extends Error {}

const answerTo = (text: string) => 1 + createHash("sha256").update(text).digest().readUInt32BE();

/** Each call gives a whole number below its limit. */
function dice(seed: number) {
  let throws = 0;
  return (limit: number) => answerTo(`${seed} ${throws++}`) % limit;
}

/** Each node's result has all that came before it, so a wrong answer or result shows at the end. */
class Builder {
  readonly #roll: ReturnType<typeof dice>;
  readonly #stops: boolean;

  constructor(seed: number, stops: boolean) {
    this.#roll = dice(seed);
    this.#stops = stops;
  }

  graph(prefix: string, saver?: BaseCheckpointSaver | true) {
    const names = ["a", "b"].slice(this.#roll(2)).map((it) => prefix + it);
    const breakpoints = names.filter(() => this.#roll(4) === 0);
    return new StateGraph(State)
      .addSequence(names.map((it): [string, Node] => [it, this.#node(it)]))
      .addEdge(START, String(names[0]))
      .compile({
        ...(saver && { checkpointer: saver }),
        interruptBefore: this.#stops ? breakpoints : [],
      });
  }

  #node(name: string): Node {
    if (this.#roll(10) < ([8, 3][name.length - 1] ?? 0)) return this.#caller(name);
    const [length, failures] = [this.#roll(3), this.#roll(5) === 0 ? [new Outage()] : []];
    const ask = this.#stops ? interrupt : answerTo;
    return async ({ log }) => {
      const answers = Array.from({ length }, (_, at) => ask(`${name}${at} of ${log.at(-1)}`));
      if (this.#stops && failures.length > 0) throw failures.pop();
      return { log: [`${log.at(-1)} ${name}[${answers}]`] };
    };
  }

  #caller(name: string): Node {
    const [subgraph, calls] = [this.graph(name, this.#roll(3) > 0 || undefined), this.#roll(3)];
    const call: Node = async ({ log }) => ({
      log: (await subgraph.invoke({ log: log.slice(-1) })).log.slice(-1),
    });
    if (calls === 0) return call;
    const inTask = task("call", call);
    return calls === 1
      ? async (state) => await inTask(state)
      : async (state) => inTask(await inTask(state));
  }
}

async function call(graph: Graph, input: Parameters<Graph["invoke"]>[0], config: RunnableConfig) {
  await graph.invoke(input, config).catch((error) => expect(error).toBeInstanceOf(Outage));
}

/** Makes one call, or returns false if the turn has ended. */
async function goOn(graph: Graph, thread: RunnableConfig, roll: ReturnType<typeof dice>) {
  const { tasks, config } = await graph.getState(thread);
  if (tasks.length === 0) return false;
  const question = tasks[0]?.interrupts[0];
  if (question && roll(7) > 0) {
    const answer = answerTo(String(question.value));
    const resume = roll(3) === 0 ? { [String(question.id)]: answer } : answer;
    await call(graph, new Command({ resume }), roll(3) === 0 ? config : thread);
  } else await call(graph, null, thread);
  return true;
}

const seeds = Array.from({ length: 16 }, (_, seed) => seed);

test.for(seeds)("a turn ends as if nothing had stopped it: %i", async (seed) => {
  const graph = new Builder(seed, true).graph("", checkpointer);
  const unstopped = new Builder(seed, false).graph("", new MemorySaver());
  const [roll, thread] = [dice(-seed), newThread()];
  for (const [turn, calls] of Object.entries({ abandoned: roll(6), finished: MOST_CALLS })) {
    await call(graph, { log: [turn] }, thread);
    for (let left = calls; left > 0 && (await goOn(graph, thread, roll));) left--;
  }
  const { log } = await unstopped.invoke({ log: ["finished"] }, thread);
  expect((await graph.getState(thread)).values.log.slice(-log.length)).toEqual(log);
});
