"""In Python, `Command(resume={id: None})` never reaches its node. The thread then shows no question, is "idle", and refuses any other answer.
LangGraph's own saver gives the node `None`. `--control` answers `False`."""
import contextlib, os, sys
from typing import TypedDict
from fleet import Fleet, verdict

sys.path.insert(0, os.path.join(os.environ["ROOST_SRC"], "clients/python/src"))
import roost
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from roost.langgraph import RoostSaver


class State(TypedDict):
    note: object


fleet, thread, answer = Fleet(nodes=1), {"configurable": {"thread_id": "t"}}, False if "--control" in sys.argv else None
saver = RoostSaver(roost.Client(f"http://127.0.0.1:{fleet.ports[0]}"))
graph = StateGraph(State).add_node("ask", lambda _: {"note": interrupt("Any note?")}).add_edge(START, "ask").compile(saver)
[asked] = graph.invoke({"note": "unanswered"}, thread)["__interrupt__"]
with contextlib.suppress(roost.Rejected):
    graph.invoke(Command(resume={asked.id: answer}), thread)
state = graph.get_state(thread)
verdict(state.values["note"] is answer or bool(state.interrupts),
        f'the note is {state.values["note"]!r}, and the thread is "{saver.status("t")}" with {len(state.interrupts)} questions and {state.next} next')
