"""An answer by id leads to a step in which a subgraph stops at its breakpoint before "pay", while a parallel node fails, or with --asks asks a
question. The copy of that answer, as from a double click or a retry, passes the breakpoint and pays. docs/langgraph.md: "A copy counts once, and
passes no breakpoint." With --js it is LangGraph.js, which needs Node.js, and `npm ci` in $ROOST_SRC/clients/typescript.
With --control the parallel node just ends.
"""
from fleet import *

PYTHON = """
import contextlib, os, roost
from typing import TypedDict
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

class State(TypedDict):
    x: int
def ask(state):
    interrupt("Get a quote?")
def other(state):
    if os.environ["OTHER"] == "asks":
        interrupt("Which hotel?")
    if os.environ["OTHER"] == "fails":
        raise ConnectionError
inner = StateGraph(State).add_node("pay", lambda _: print("paid")).add_edge(START, "pay").compile(interrupt_before=["pay"])
builder = StateGraph(State).add_node(ask).add_node("inner", inner).add_node(other).add_edge(START, "ask")
graph = builder.add_edge("ask", "inner").add_edge("ask", "other").compile(RoostSaver(roost.Client(os.environ["URL"])))
[question] = graph.invoke({"x": 1}, config := {"configurable": {"thread_id": "t"}})["__interrupt__"]
for click in "answer", "copy":
    print(click)
    with contextlib.suppress(ConnectionError, roost.NotExecuted):
        graph.invoke(Command(resume={question.id: "yes"}), config)
"""
JS = """
import { Annotation, Command, START, StateGraph } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver, interrupt } from "./dist/langgraph/index.js";

const [State, config] = [Annotation.Root({ x: Annotation() }), { configurable: { thread_id: "t" } }];
const inner = new StateGraph(State).addNode("pay", () => console.log("paid")).addEdge(START, "pay").compile({ interruptBefore: ["pay"] });
const graph = new StateGraph(State).addNode("ask", () => void interrupt("Get a quote?")).addNode("inner", inner)
  .addNode("other", () => {
    if (process.env.OTHER === "asks") interrupt("Which hotel?");
    if (process.env.OTHER === "fails") throw new Error("down");
  })
  .addEdge(START, "ask").addEdge("ask", "inner").addEdge("ask", "other").compile({ checkpointer: new RoostSaver(new Client(process.env.URL)) });
const [question] = (await graph.invoke({ x: 1 }, config)).__interrupt__;
for (const click of ["answer", "copy"]) {
  console.log(click);
  await graph.invoke(new Command({ resume: { [question.id]: "yes" } }), config).catch(() => {});
}
"""
fleet, clients = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients"
env = {"PATH": os.environ["PATH"], "PYTHONPATH": str(clients / "python/src"), "URL": f"http://127.0.0.1:{fleet.ports[0]}",
       "OTHER": "ends" if "--control" in sys.argv else "asks" if "--asks" in sys.argv else "fails"}
command = ["node", "--input-type=module", "-e", JS] if "--js" in sys.argv else [sys.executable, "-c", PYTHON]
events = subprocess.run(command, cwd=clients / "typescript", env=env, stdout=subprocess.PIPE, text=True, timeout=90, check=True).stdout.split()
assert events[:2] == ["answer", "copy"], events
verdict("paid" not in events, f"nobody gave leave to pass the breakpoint, and the events were {events}")
