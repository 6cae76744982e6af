"""The LangGraph.js saver loses a node's change to a Uint8Array, if the node edits it in place and returns it. The run succeeds,
and its later nodes act on the new bytes, but every later read of the thread gives the old ones.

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
const graph = new StateGraph(Annotation.Root({ paid: Annotation(), seen: Annotation() }))
  .addNode("mark", (state) => {
    const paid = control ? state.paid.slice() : state.paid;
    paid[700] = 1;
    return { paid };
  })
  .addNode("act", (state) => ({ seen: state.paid[700] }))
  .addEdge(START, "mark").addEdge("mark", "act")
  .compile({ checkpointer: new RoostSaver(client) });
const result = await graph.invoke({ paid: new Uint8Array(1000) }, config);
const { values } = await graph.getState(config);
console.log(JSON.stringify([values.paid[700] === result.paid[700],
  `the run returned paid[700] = ${result.paid[700]} and its next node saw ${values.seen}; the thread has ${values.paid[700]}`]));
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
