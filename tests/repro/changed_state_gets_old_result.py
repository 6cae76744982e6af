"""A LangGraph node changes its own state in place and passes it to a task. It makes another change when it is resumed, and gets the result for the first.
With `js` the saver is JavaScript's. `--control` passes a changed copy of the state."""
from fleet import *

PYTHON = r"""
import os
from typing import TypedDict
import roost
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

@task
def pay(state):
    return state["payee"]

def node(state):
    state = {**state} if os.environ["CONTROL"] == "1" else state
    state["payee"] = next(payees)
    paid = pay(state).result()
    interrupt("Go on?")
    return {"payee": state["payee"], "paid": paid}

payees, config = iter(["ann", "bob"]), {"configurable": {"thread_id": "t"}}
builder = StateGraph(TypedDict("State", {"payee": str, "paid": str})).add_node(node).add_edge(START, "node")
graph = builder.compile(RoostSaver(roost.Client(os.environ["URL"])))
graph.invoke({"payee": "", "paid": ""}, config)
try:
    state = graph.invoke(Command(resume="yes"), config)
    print(state["payee"], state["paid"])
except roost.Rejected as error:
    print(error.code)
"""
JS = r"""
import { Annotation, Command, START, StateGraph, interrupt, task } from "@langchain/langgraph";
import { Client } from "./dist/index.js";
import { RoostSaver } from "./dist/langgraph/index.js";

const [payees, config, pay] = [["ann", "bob"], { configurable: { thread_id: "t" } }, task("pay", (state) => state.payee)];
async function node(given) {
  const state = process.env.CONTROL === "1" ? { ...given } : given;
  state.payee = payees.shift();
  const paid = await pay(state);
  interrupt("Go on?");
  return { payee: state.payee, paid };
}
const graph = new StateGraph(Annotation.Root({ payee: Annotation(), paid: Annotation() })).addNode("node", node).addEdge(START, "node")
  .compile({ checkpointer: new RoostSaver(new Client(process.env.URL)) });
await graph.invoke({ payee: "", paid: "" }, config);
console.log(await graph.invoke(new Command({ resume: "yes" }), config).then((it) => `${it.payee} ${it.paid}`, (error) => error.code));
"""
fleet, clients = Fleet(nodes=1), Path(os.environ["ROOST_SRC"]) / "clients"
command = ["node", "--input-type=module", "-e", JS] if "js" in sys.argv else [sys.executable, "-B", "-c", PYTHON]
env = {"PATH": os.environ["PATH"], "PYTHONPATH": clients / "python/src", "URL": f"http://127.0.0.1:{fleet.ports[0]}",
       "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run(command, cwd=clients / "typescript", env=env, capture_output=True, text=True, timeout=90)
outcome = ran.stdout.strip()
assert outcome in ("bob ann", "bob bob", "CALL_CHANGED"), (outcome, ran.stderr[-2000:])
verdict(outcome != "bob ann", f"the payee and the task's result, or the refusal: {outcome}")
