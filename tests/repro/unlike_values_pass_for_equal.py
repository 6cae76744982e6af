"""The Python saver takes some unlike values for equal. A "yes" then goes to a question that was never shown, and a task gets another call's result.

The values differ in their class, beside a key "configurable", under the name of an untracked field, or in an exception.
`--control` adds a plain field that differs too."""
import os, sys
from typing import Annotated, TypedDict
from fleet import Fleet, verdict

sys.path.insert(0, os.path.join(os.environ["ROOST_SRC"], "clients/python/src"))
import roost
from langgraph.channels import UntrackedValue
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from pydantic import BaseModel
from roost.langgraph import RoostSaver


class Refund(BaseModel):
    order: int


class Charge(BaseModel):
    order: int


class State(TypedDict):
    done: str
    quote: Annotated[int, UntrackedValue]


PAIRS = {
    "class": (Refund(order=7), Charge(order=7)),
    "configurable": ({"item": "desk", "configurable": True, "price": 10}, {"item": "car", "configurable": True, "price": 90_000}),
    "untracked": ({"quote": 10}, {"quote": 90_000}),
    "exception": ({"go on despite": TimeoutError("the bank is slow")}, {"go on despite": PermissionError("the card is stolen")}),
}
fleet, wrong = Fleet(nodes=1), []
saver, act = RoostSaver(roost.Client(f"http://127.0.0.1:{fleet.ports[0]}")), task(lambda action: repr(action))


def ask(action):
    return f"{interrupt(action)} to {action!r}"


def call(action):
    result = act(action).result()
    interrupt("Go on?")
    return f"the result of {result} for {action!r}"


def play(use, name, pair):
    """The node has the first value until it is answered, and then the second, as from a model."""
    drafts = iter([[it, k] if "--control" in sys.argv else it for k, it in enumerate(pair)])
    graph = StateGraph(State).add_node("node", lambda _: {"done": use(next(drafts))}).add_edge(START, "node").compile(saver)
    thread = {"configurable": {"thread_id": f"{use.__name__}-{name}"}}
    assert graph.invoke({"done": ""}, thread)["__interrupt__"]
    try:
        done = graph.invoke(Command(resume="yes"), thread)["done"]
    except roost.Rejected as error:
        assert error.code in ("QUESTION_CHANGED", "CALL_CHANGED"), error
        return
    print(f"{name}: after {pair[0]!r}, the node got {done}")
    wrong.append(f"{use.__name__} ({name})")


for name, pair in PAIRS.items():
    play(ask, name, pair)
    play(call, name, pair)
verdict(not wrong, f"a changed value passed for the first in: {', '.join(wrong) or 'no case'}")
