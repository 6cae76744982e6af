"""A resume is refused with `CALL_CHANGED` inside a subgraph that has `checkpointer=True`. The step is begun again with an edit of the root, as the message
advises, and the run is refused again. `--control` uses a subgraph that does not remember."""
from fleet import *

PYTHON = r"""
import itertools, os
from typing import TypedDict
import roost
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

@task
def look(version):
    return version

def ask(_):
    look(next(versions)).result()
    return {"answer": interrupt("Go on?")}

def send(given):
    try:
        return graph.invoke(given, config)["answer"] or "asked"
    except roost.Rejected as error:
        return error.code

versions, config, State = itertools.chain([1], itertools.repeat(2)), {"configurable": {"thread_id": "t"}}, TypedDict("State", {"answer": str})
inner = StateGraph(State).add_node(ask).add_edge(START, "ask").compile(None if os.environ["CONTROL"] == "1" else True)
graph = StateGraph(State).add_node("inner", inner).add_edge(START, "inner").compile(RoostSaver(roost.Client(os.environ["URL"])))
assert [send({"answer": ""}), send(Command(resume="yes"))] == ["asked", "CALL_CHANGED"]
graph.update_state(config, {"answer": ""}, START)
print(send(None), send(Command(resume="yes")))
"""
fleet = Fleet(nodes=1)
env = {"PYTHONPATH": Path(os.environ["ROOST_SRC"]) / "clients/python/src", "URL": f"http://127.0.0.1:{fleet.ports[0]}", "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run([sys.executable, "-B", "-c", PYTHON], env=env, capture_output=True, text=True, timeout=90)
outcome = ran.stdout.split()
assert outcome == ["asked", "yes"] or "CALL_CHANGED" in outcome, (outcome, ran.stderr[-2000:])
verdict("CALL_CHANGED" not in outcome, f"after the edit, a resume and an answer gave {outcome}")
