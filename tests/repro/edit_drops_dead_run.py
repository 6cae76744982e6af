"""A worker dies in an approved LangGraph node. An `update_state` of another field then makes the thread "idle", and its run never comes due,
so no worker finishes it. With `js` the saver is JavaScript's. `--control` makes no edit."""
import signal
from fleet import *

PYTHON = r"""
import os, signal, sys
from typing import TypedDict
import roost
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

def pay(_):
    interrupt("Pay?")
    os.kill(os.getpid(), signal.SIGKILL)

saver, config = RoostSaver(roost.Client(os.environ["URL"]), prefix="thread.", lease_s=1), {"configurable": {"thread_id": "t"}}
graph = StateGraph(TypedDict("State", {"title": str})).add_node(pay).add_edge(START, "pay").compile(saver)
if os.environ["ACT"] == "run":
    graph.invoke({"title": ""}, config)
    graph.invoke(Command(resume="yes"), config)
if os.environ["ACT"] == "edit":
    graph.update_state(config, {"title": "A refund"})
print(saver.status("t"), *graph.get_state(config).next)
"""
JS = r"""
import { Annotation, Command, START, StateGraph, interrupt } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [checkpointer, config] = [new RoostSaver(new Client(process.env.URL), { prefix: "thread.", leaseMs: 1000 }), { configurable: { thread_id: "t" } }];
const graph = new StateGraph(Annotation.Root({ title: Annotation() })).addNode("pay", () => {
  interrupt("Pay?");
  process.kill(process.pid, "SIGKILL");
}).addEdge(START, "pay").compile({ checkpointer });
if (process.env.ACT === "run") {
  await graph.invoke({ title: "" }, config);
  await graph.invoke(new Command({ resume: "yes" }), config);
}
if (process.env.ACT === "edit") await graph.updateState(config, { title: "A refund" }, START);
console.log(await checkpointer.status("t"), ...(await graph.getState(config)).next);
"""
fleet, clients = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients"


def worker(act, code=0):
    command = ["node", "--input-type=module", "-e", JS] if "js" in sys.argv else [sys.executable, "-B", "-c", PYTHON]
    env = {"PATH": os.environ["PATH"], "PYTHONPATH": clients / "python/src", "URL": f"http://127.0.0.1:{fleet.ports[0]}", "ACT": act}
    ran = subprocess.run(command, cwd=clients / "typescript", env=env, capture_output=True, text=True, timeout=90)
    assert ran.returncode == code, ran.stderr[-2000:]
    return ran.stdout.split()


worker("run", -signal.SIGKILL)
while json.loads(fleet.http(0, "GET", "/db/thread.t/lease?name=run")[1])["state"] == "held":
    time.sleep(0.1)
assert worker("look") == ["died", "pay"]
status, *left = worker("look" if "--control" in sys.argv else "edit")
assert left == ["pay"], left
due = json.loads(fleet.http(0, "POST", "/due?prefix=thread.&wait=10s")[1])["due"]
verdict(status == "died" and len(due) == 1, f'with its approved node unfinished, the thread is "{status}", and {len(due)} runs came due')
