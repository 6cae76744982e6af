"""A LangGraph.js worker is paused inside a subgraph that has `checkpointer: false`, for longer than its lease. Another worker recovers
the run and finishes it. The first then wakes, and starts the subgraph's next node: only guarded graphs confirm the lease before a node.
docs/langgraph.md: "A paused worker that has been replaced starts no more nodes or tools." With `thread` the subgraph is saved to another thread,
and with --control to its caller's.

It needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
"""
import signal
from fleet import *

PROGRAM = r"""
import { once } from "node:events";
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const client = new Client(process.env.URL), checkpointer = new RoostSaver(client, { leaseMs: 2000 });
const State = Annotation.Root({ step: Annotation() });
const inner = new StateGraph(State)
  .addNode("think", async () => { console.log("think"); if (!process.env.RECOVERS) await once(process.stdin, "data"); return { step: 1 }; })
  .addNode("pay", () => { console.log("pay"); return { step: 2 }; })
  .addEdge(START, "think").addEdge("think", "pay").compile(process.env.KIND === "unsaved" ? { checkpointer: false } : {});
const own = process.env.KIND === "thread" ? { thread_id: `sub${process.pid}` } : {};
const agent = (state, config) => inner.invoke(state, { ...config, configurable: { ...config.configurable, ...own } });
const graph = new StateGraph(State).addNode("agent", agent).addEdge(START, "agent").compile({ checkpointer });
if (process.env.RECOVERS) {
  for await (const due of client.due("thread-js.job")) {
    await graph.invoke(null, await checkpointer.recovery(due));
    break;
  }
} else await graph.invoke({ step: 0 }, { configurable: { thread_id: "job" } }).catch((error) => console.log(error.code));
"""

fleet, package = Fleet("--latency", "cloud", nodes=1), Path(os.environ["ROOST_SRC"]) / "clients/typescript"
env = {"PATH": os.environ["PATH"], "URL": f"http://127.0.0.1:{fleet.ports[0]}", "KIND": [*sys.argv[2:], "unsaved"][0]}
command = ["node", "--input-type=module", "-e", PROGRAM]
first = subprocess.Popen(command, cwd=package, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
fleet.processes.append(first)
assert first.stdout.readline() == "think\n"
first.send_signal(signal.SIGSTOP)
second = subprocess.run(command, cwd=package, env={**env, "RECOVERS": "1"}, capture_output=True, text=True, timeout=90, check=True)
assert second.stdout.split() == ["think", "pay"], second.stdout
first.send_signal(signal.SIGCONT)
later = first.communicate("\n", timeout=60)[0].split()
verdict("pay" not in later, f"after another worker had finished the run, the paused one did {later}")
