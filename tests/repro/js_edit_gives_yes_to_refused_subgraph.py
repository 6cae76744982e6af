"""In JavaScript, a subgraph with `checkpointer: true` is told "no" to "Delete?", and fails. The thread shows only a neighbour's "Mail?", and is edited.
A plain "yes" then goes to "Delete?". With `inner` the subgraph was edited before the "no", and with `last` after it.
`--control` has a subgraph that does not remember.

It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
from fleet import *

PROGRAM = r"""
import { Annotation, Command, START, StateGraph, interrupt } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [checkpointer, isControl] = [new RoostSaver(new Client(process.env.URL)), process.env.CONTROL === "1"];
const [State, config] = [Annotation.Root({ title: Annotation() }), { configurable: { thread_id: "t" } }];
class Outage extends Error {}
const unlessOutage = (error) => error instanceof Outage || Promise.reject(error);

const taken = [];
let deleting;
const inner = new StateGraph(State).addNode("delete", () => {
  const answer = interrupt("Delete?");
  taken.push(`${answer} to Delete?`);
  if (answer === "no") throw new Outage();
  return {};
}).addEdge(START, "delete").compile({ checkpointer: isControl ? undefined : true });
const graph = new StateGraph(State).addNode("clean", async (state) => {
  await (deleting = inner.invoke(state));
  return {};
}, { subgraphs: [inner] }).addNode("mail", async () => {
  // It is the later to ask, as after a model's call.
  await new Promise((resolve) => setTimeout(resolve, 300));
  await deleting?.catch(() => {});
  taken.push(`${interrupt("Mail?")} to Mail?`);
  return {};
}).addEdge(START, "clean").addEdge(START, "mail").compile({ checkpointer });

let asked = (await graph.invoke({ title: "" }, config)).__interrupt__;
const editInner = () => graph.updateState({ configurable: { thread_id: "t", checkpoint_ns: "clean" } }, { title: "Old files" }, START);
if (process.env.INNER === "1") {
  await editInner();
  asked = (await graph.invoke(null, config)).__interrupt__;
}
await graph.invoke(new Command({ resume: { [asked.find((it) => it.value === "Delete?").id]: "no" } }), config).catch(unlessOutage);
const shown = (await graph.getState(config)).tasks.flatMap((it) => it.interrupts.map(({ value }) => value));
if (`${shown}` !== "Mail?") throw new Error(`the thread shows ${shown}`);
if (process.env.LAST === "1") await editInner();
await graph.updateState(config, { title: "Tidying up" }, START);
await graph.invoke(new Command({ resume: "yes" }), config).catch((error) => error.code === "QUESTION_CHANGED" || unlessOutage(error));
console.log(JSON.stringify([!taken.includes("yes to Delete?"), `the thread showed only Mail?, and the nodes took: ${taken.join(", ")}`]));
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "INNER": str(int("inner" in sys.argv)), "LAST": str(int("last" in sys.argv)), "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
