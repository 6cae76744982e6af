"""A LangGraph.js node starts on an approval that was given by interrupt id, and its worker dies. The thread has then lost that approval:
it asks again, and can record "no" for what was already done. A plain answer survives, as does one by id with the Python saver.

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

const saver = new RoostSaver(client, { leaseMs: 1000 });
const graph = new StateGraph(State).addNode("pay", () => {
  const answer = interrupt("pay?");
  if (process.env.ID) process.kill(process.pid, answer === "yes" ? "SIGKILL" : "SIGTERM");
  return { log: [`answer: ${answer}`] };
}).addEdge(START, "pay").compile({ checkpointer: saver });
if (process.env.ID) {
  await graph.invoke(new Command({ resume: control ? "yes" : { [process.env.ID]: "yes" } }), config);
} else {
  const ID = (await graph.invoke({ log: ["hello"] }, config)).__interrupt__[0].id;
  const { spawnSync } = await import("node:child_process");
  const worker = spawnSync(process.execPath, process.execArgv, { env: { ...process.env, ID } });
  if (worker.signal !== "SIGKILL") throw new Error(`the node did not start: ${worker.stderr}`);
  while (await saver.status("t") === "running") await new Promise((resolve) => setTimeout(resolve, 50));
  const { log, __interrupt__: asked = [] } = await graph.invoke(null, config);
  console.log(JSON.stringify([log.includes("answer: yes"),
    `a node ran on "yes" and died; on resuming, the thread has [${log}] and asks [${asked.map(({ value }) => value)}]`]));
}
"""

fleet, package = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "LANGSMITH_TRACING": "false",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(["node", "--input-type=module", "-e", PROGRAM], cwd=package, env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(*json.loads(ran.stdout.splitlines()[-1]))
