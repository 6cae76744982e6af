"""Two parallel LangGraph nodes ask, in Python. One is answered and then fails, so only the other's question is shown. A plain answer to that raises
LangGraph's "multiple pending interrupts". With `--control` the first node does not fail."""
from fleet import *

PYTHON = r"""
import contextlib, os
from typing import TypedDict
import roost
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver

def first(_):
    answer = interrupt("First?")
    if failures:
        raise failures.pop()
    return {"one": answer}

def second(_):
    return {"two": interrupt("Second?")}

failures, config = [ConnectionError()] * (os.environ["CONTROL"] == "0"), {"configurable": {"thread_id": "t"}}
builder = StateGraph(TypedDict("State", {"one": str, "two": str})).add_node(first).add_node(second)
graph = builder.add_edge(START, "first").add_edge(START, "second").compile(RoostSaver(roost.Client(os.environ["URL"])))
ids = {it.value: it.id for it in graph.invoke({"one": "", "two": ""}, config)["__interrupt__"]}
with contextlib.suppress(ConnectionError):
    graph.invoke(Command(resume={ids["First?"]: "a"}), config)
shown = [it.value for task in graph.get_state(config).tasks if task.result is None for it in task.interrupts]
assert shown == ["Second?"], graph.get_state(config)
try:
    assert graph.invoke(Command(resume="b"), config) == {"one": "a", "two": "b"}
except RuntimeError as error:
    assert "multiple pending interrupts" in str(error), error
    print("refused")
"""
fleet = Fleet(nodes=1)
env = {"PYTHONPATH": Path(os.environ["ROOST_SRC"]) / "clients/python/src", "URL": f"http://127.0.0.1:{fleet.ports[0]}", "CONTROL": str(int("--control" in sys.argv))}
ran = subprocess.run([sys.executable, "-B", "-c", PYTHON], env=env, capture_output=True, text=True, timeout=90)
assert ran.returncode == 0, ran.stderr[-2000:]
verdict(not ran.stdout, f'a plain answer to the only question that is shown was {ran.stdout.strip() or "taken"}')
