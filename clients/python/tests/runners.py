"""An agent that asks before it sends an email. Run as a program, this is one of its workers."""

import sys
from collections.abc import Callable
from typing import Any

from conversation import thread
from graphs import Turns
from langchain_core.tools import StructuredTool
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

import roost
from roost.langgraph import RoostSaver

SHAPES = ["a node", "a task", "a subgraph"]


def agent(
    saver: RoostSaver,
    send: Callable[[], Any],
    shape: str = "a node",
    draft: Callable[[], Any] = int,
) -> Any:
    def email(state: Any) -> Any:
        answer = interrupt("Send it?")
        draft()
        StructuredTool.from_function(lambda: send(), name="send", description="Sends.").invoke({})
        return {"log": [f"sent on {answer}"]}

    inner = StateGraph(Turns).add_node(email).add_edge(START, "email").compile()
    nodes: dict[str, Any] = {
        "a node": email,
        "a task": lambda state: task(email)(state).result(),
        "a subgraph": lambda _: inner.invoke({"log": []}),
    }
    return StateGraph(Turns).add_node("node", nodes[shape]).add_edge(START, "node").compile(saver)


if __name__ == "__main__":
    url, name, shape, stops_in = sys.argv[1:]

    def act(what: str) -> None:
        print(what, flush=True)
        if what == stops_in:
            input()

    saver = RoostSaver(roost.Client(url), lease_s=1)
    graph = agent(saver, lambda: act("send"), shape, lambda: act("draft"))
    try:
        graph.invoke(Command(resume="yes"), thread(name))
    except roost.Conflict as error:
        print(error.code)
