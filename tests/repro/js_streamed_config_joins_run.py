"""The `config` of a LangGraph.js "checkpoints" or "debug" chunk carries the saver's run, so every later call with it joins that finished run.
Two resumptions of one approval then count as one writer, and both pay. And once the thread has had another turn, a branch from that
config throws Conflict with no rival at work, for ever. It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
import json, os, subprocess, sys
from fleet import Fleet, verdict

PROGRAM = """
import { Annotation, Command, interrupt, START, StateGraph } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

let payments = 0;
const graph = new StateGraph(Annotation.Root({ amount: Annotation }))
  .addNode("pay", ({ amount }) => void (interrupt(`Pay ${amount}?`) === "yes" && payments++))
  .addEdge(START, "pay").compile({ checkpointer: new RoostSaver(new Client([process.env.URL])) });
const ending = (run) => run.then(() => "succeeded", (error) => `threw ${error.constructor.name} (${(error.cause ?? error).code})`);

async function ask(thread_id) {
  let config;
  for await (const chunk of await graph.stream({ amount: 5 }, { configurable: { thread_id }, streamMode: "checkpoints" })) config = chunk.config;
  // The control has the same entries, without the symbol.
  return process.env.CONTROL ? { ...config, configurable: Object.fromEntries(Object.entries(config.configurable)) } : config;
}

const asked = await ask("twice");
const clicks = await Promise.all([1, 2].map(() => ending(graph.invoke(new Command({ resume: "yes" }), asked))));
const paid = payments;

const earlier = await ask("branch");
await graph.invoke(new Command({ resume: "no" }), { configurable: { thread_id: "branch" } });
const branches = [await ending(graph.updateState(earlier, { amount: 6 })), await ending(graph.invoke(null, earlier))];
console.log(JSON.stringify([clicks, paid, branches]));
"""
fleet = Fleet("--latency", "s3", nodes=1)
clicks, paid, branches = json.loads(subprocess.check_output(
    ["node", "--input-type=module", "-e", PROGRAM], cwd=os.environ["ROOST_SRC"] + "/clients/typescript", timeout=90,
    env={**os.environ, "URL": f"http://127.0.0.1:{fleet.ports[0]}", "CONTROL": "1" * ("--control" in sys.argv)}))
verdict(paid == 1 and set(branches) == {"succeeded"},
        f"two resumptions of one approval {clicks} and paid {paid} time(s); a lone update and a lone replay {branches}")
