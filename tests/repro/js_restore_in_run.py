"""If a thread's database is restored to an earlier step of a LangGraph.js run that is still going, the run does not notice. Its next saves
build on values that are gone, and succeed. The run is acknowledged, and then the thread can no longer be read or continued.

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

const saver = new RoostSaver(client);
const database = client.database(await saver.databaseName("t"));
const gate = () => { let open; const opened = new Promise((resolve) => (open = resolve)); return { open, opened }; };
const [inTwo, leaveTwo, inThree, leaveThree] = [gate(), gate(), gate(), gate()];
const say = (word) => ({ log: [word.padEnd(300, ".")] });
const graph = new StateGraph(State)
  .addNode("one", () => say("one"))
  .addNode("two", async () => (inTwo.open(), await leaveTwo.opened, say("two")))
  .addNode("three", async () => (inThree.open(), await leaveThree.opened, say("three")))
  .addEdge(START, "one").addEdge("one", "two").addEdge("two", "three")
  .compile({ checkpointer: saver });
const words = (state) => state.log.map((line) => line.replace(/\.+$/, "")).join();
const run = graph.invoke(say("input"), config).then(words, () => null); // To refuse it is right.
await inTwo.opened;
const { txid } = await database.describe();
leaveTwo.open();
await inThree.opened;
if (!control) await database.restore(txid);
leaveThree.open();
const returned = await run;
const stored = await graph.getState(config).then((state) => words(state.values), (error) => `ERROR ${error.message}`);
console.log(JSON.stringify([returned === null ? !stored.startsWith("ERROR") : stored === returned,
  `the run returned ${returned}; getState gives ${stored}`]));
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
