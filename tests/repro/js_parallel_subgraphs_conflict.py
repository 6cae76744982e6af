"""Two sub-agents that have a RoostSaver run side by side under a LangGraph.js graph that has no checkpointer. With one worker and one run,
it throws Conflict ("someone else has saved"), every time. With MemorySaver it succeeds.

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

const checkpointer = new RoostSaver(client);
const agent = (name) => new StateGraph(State).addNode("model", () => ({ log: [name] })).addEdge(START, "model").compile({ checkpointer });
const graph = new StateGraph(State).addNode("flights", agent("flights")).addNode("hotels", agent("hotels"))
  .addEdge(START, "flights").addEdge(control ? "flights" : START, "hotels").compile();
console.log(JSON.stringify(await graph.invoke({ log: [] }, config).then(({ log }) => [true, `it returned [${log}]`], (error) => [false, `it threw ${error}`])));
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
