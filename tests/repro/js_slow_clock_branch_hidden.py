"""A LangGraph.js worker whose clock is a few seconds slow branches from an earlier checkpoint, as for "edit my last message". CLOCK_BEHIND
compares only with the parent, so the run is acknowledged, but sorts before the old branch. The thread and its next turn never show it.

It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
from fleet import *

PROGRAM = r"""
import { Annotation, Command, START, StateGraph, interrupt } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [url, control] = [process.env.URL, process.env.CONTROL === "1"];
const client = new Client(url);
const config = { configurable: { thread_id: "t" } };
const State = Annotation.Root({ log: Annotation({ reducer: (a, b) => a.concat(b), default: () => [] }) });

const graph = new StateGraph(State).addNode("model", (state) => ({ log: [`done: ${state.log.at(-1)}`] }))
  .addEdge(START, "model").compile({ checkpointer: new RoostSaver(client) });
if (process.env.FROM) {
  // The second worker, on a machine whose clock is 5 s slow.
  const now = Date.now;
  if (!control) Date.now = () => now() - 5000;
  const from = { configurable: { thread_id: "t", checkpoint_id: process.env.FROM } };
  console.log(JSON.stringify(await graph.invoke({ log: ["pay Bob"] }, from).then(({ log }) => log, () => null)));
} else {
  await graph.invoke({ log: ["hello"] }, config);
  const FROM = (await graph.getState(config)).config.configurable.checkpoint_id;
  await new Promise((resolve) => setTimeout(resolve, 5500));
  await graph.invoke({ log: ["pay Ann"] }, config);
  const { execFileSync } = await import("node:child_process");
  const returned = JSON.parse(execFileSync(process.execPath, process.execArgv, { env: { ...process.env, FROM } }));
  const { log } = (await graph.getState(config)).values;
  // To refuse the run is right.
  console.log(JSON.stringify([returned === null ? !control : log.includes("done: pay Bob"), `the run returned [${returned}]; the thread has [${log}]`]));
}
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
