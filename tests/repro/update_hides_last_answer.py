"""A plain "yes" is taken, and a later node fails. Somebody sends Command(update=...) to mend the state, and the node fails again. The first Command is
then sent again, as docs/langgraph.md allows. Its "yes" approves a question that nobody has seen, and its update is stored twice. The manual: with no
question open, a plain answer "counts as a repeat if it equals the turn's last answer". With --js it is LangGraph.js. With --control the
Command in between is no input."""
from fleet import *

PYTHON = """
import contextlib, operator, os, roost
from typing import Annotated, TypedDict
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

def pay(_):
    if click < 2:
        raise ConnectionError
    return {"log": ["paid:" + interrupt("pay?")]}
builder = StateGraph(TypedDict("State", {"log": Annotated[list, operator.add]})).add_node("quote", lambda _: interrupt("quote?") and None).add_node(pay)
graph = builder.add_edge(START, "quote").add_edge("quote", "pay").compile(RoostSaver(roost.Client(os.environ["URL"])))
graph.invoke({"log": []}, config := {"configurable": {"thread_id": "t"}})
yes = Command(resume="yes", update={"log": ["note"]})
for click, given in enumerate([yes, None if os.environ["CONTROL"] else Command(update={"log": ["mend"]}), yes]):
    with contextlib.suppress(ConnectionError):
        graph.invoke(given, config)
print(*graph.get_state(config).values["log"])
"""
JS = """
import { Annotation, Command, START, StateGraph, interrupt } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

let [outages, config] = [2, { configurable: { thread_id: "t" } }];
const graph = new StateGraph(Annotation.Root({ log: Annotation({ reducer: (a, b) => [...a, ...b], default: () => [] }) }))
  .addNode("quote", () => interrupt("quote?") && {}).addNode("pay", () => {
    if (outages-- > 0) throw new Error("down");
    return { log: ["paid:" + interrupt("pay?")] };
  }).addEdge(START, "quote").addEdge("quote", "pay").compile({ checkpointer: new RoostSaver(new Client(process.env.URL)) });
await graph.invoke({ log: [] }, config);
const yes = () => new Command({ resume: "yes", update: { log: ["note"] } });
for (const given of [yes(), process.env.CONTROL ? null : new Command({ update: { log: ["mend"] } }), yes()])
  await graph.invoke(given, config).catch((error) => { if (error.message !== "down") throw error; });
console.log(...(await graph.getState(config)).values.log);
"""
fleet, clients = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients"
env = {"PATH": os.environ["PATH"], "PYTHONPATH": str(clients / "python/src"), "URL": f"http://127.0.0.1:{fleet.ports[0]}", "CONTROL": "1" * ("--control" in sys.argv)}
command = ["node", "--input-type=module", "-e", JS] if "--js" in sys.argv else [sys.executable, "-B", "-c", PYTHON]
log = subprocess.run(command, cwd=clients / "typescript", env=env, stdout=subprocess.PIPE, text=True, timeout=90, check=True).stdout.split()
verdict("paid:yes" not in log and log.count("note") == 1, f"the log is {log}")
