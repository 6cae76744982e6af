"""A LangGraph.js node that has a `timeout` and a retry policy calls a workflow of two steps, which take no time. The bucket stalls while the
first is saved, so the attempt is given up. Once the save lands it starts the payment all the same. With an entrypoint the retry pays too.
The workflow is an entrypoint, a task of tasks, or a subgraph in a task. It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
import json, os, subprocess, sys
from fleet import Fleet, verdict

PROGRAM = """
import { setTimeout as sleep } from "node:timers/promises";
import { Annotation, entrypoint, START, StateGraph, task } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [State, results] = [Annotation.Root({ attempt: Annotation }), {}];
for (const shape of ["subgraph", "entrypoint", "task of tasks", "subgraph in a task"]) {
  let [signals, paid, stall] = [[], []];
  const plan = async () => {
    if (process.env.CONTROL || stall) return;
    process.kill(+process.env.BUCKET_PID, "SIGSTOP");
    stall = sleep(3000).then(() => process.kill(+process.env.BUCKET_PID, "SIGCONT"));
  };
  const pay = async ({ attempt }) => void paid.push(`attempt ${attempt}${signals[attempt - 1].aborted ? " (given up)" : ""}`);
  const steps = async (input) => { await task("plan", plan)(); await task("pay", pay)(input); };
  const subgraph = new StateGraph(State).addSequence({ plan, pay }).addEdge(START, "plan").compile();
  const work = {
    subgraph: (input) => subgraph.invoke(input),
    entrypoint: (input) => entrypoint("steps", steps).invoke(input),
    "task of tasks": task("steps", steps),
    "subgraph in a task": task("steps", (input) => subgraph.invoke(input)),
  }[shape];
  const graph = new StateGraph(State)
    .addNode("cashier", async (_, { signal }) => void (await work({ attempt: signals.push(signal) })), {
      timeout: 2000, retryPolicy: { maxAttempts: 8, initialInterval: 100, jitter: false, logWarning: false } })
    .addEdge(START, "cashier").compile({ checkpointer: new RoostSaver(new Client([process.env.URL])) });
  const outcome = await graph.invoke({ attempt: 0 }, { configurable: { thread_id: shape } }).then(() => "succeeded", (error) => `threw ${error.name}`);
  await stall;
  await sleep(500);
  results[shape] = [outcome, paid];
}
console.log(JSON.stringify(results));
"""
fleet = Fleet(nodes=1)
results = json.loads(subprocess.check_output(
    ["node", "--input-type=module", "-e", PROGRAM], cwd=os.environ["ROOST_SRC"] + "/clients/typescript", timeout=90,
    env={**os.environ, "URL": f"http://127.0.0.1:{fleet.ports[0]}", "BUCKET_PID": str(fleet.processes[0].pid),
         "CONTROL": "1" * ("--control" in sys.argv)}))
for shape, (outcome, paid) in results.items():
    print(f"{shape}: the run {outcome}, and paid in {paid}")
wrong = [shape for shape, (_, paid) in results.items() if "given up" in str(paid)]
verdict(not wrong, f"an attempt that was given up went on to pay in {wrong}" if wrong else "no attempt paid after it was given up")
