"""In JavaScript, an edited step is approved, pays in a task, and then fails. A resume that names its checkpoint takes the old "yes" and pays again.
LangGraph's own saver asks again, as does the Python saver. `--control` makes no edit.

It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
from fleet import *

PROGRAM = r"""
import { Annotation, Command, START, StateGraph, interrupt, task } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [checkpointer, isControl] = [new RoostSaver(new Client(process.env.URL)), process.env.CONTROL === "1"];
const [State, config] = [Annotation.Root({ title: Annotation() }), { configurable: { thread_id: "t" } }];
class Outage extends Error {}
const unlessOutage = (error) => error instanceof Outage || Promise.reject(error);

let payments = 0;
const pay = task("pay", () => ++payments);
const graph = new StateGraph(State).addNode("refund", async () => {
  interrupt("Pay?");
  await pay();
  throw new Outage();
}).addEdge(START, "refund").compile({ checkpointer });
await graph.invoke({ title: "" }, config);
if (!isControl) {
  await graph.updateState(config, { title: "A refund" }, START);
  await graph.invoke(null, config);
}
const step = (await graph.getState(config)).config;
await graph.invoke(new Command({ resume: "yes" }), config).catch(unlessOutage);
if (payments !== 1) throw new Error("the approved node did not pay");
await graph.invoke(null, step).catch(unlessOutage);
console.log(JSON.stringify([payments === 1, `one "yes" made ${payments} payments`]));
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
