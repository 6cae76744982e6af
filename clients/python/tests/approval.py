"""A turn of three model calls, two tools and an approval. As a program, this times its waits.

python tests/approval.py [marked] [TURNS]
"""

import statistics
import sys
import time
from collections.abc import Callable
from typing import Any

from conversation import thread
from graphs import Turns
from langgraph.config import get_stream_writer
from langgraph.graph import END, START, StateGraph
from langgraph.types import Command, interrupt

import roost
from roost.langgraph import RoostSaver
from roost.testing import local_fleet

TURN: list[Any] = [{"log": ["ask"]}, Command(resume="yes")]
_PLANS = {"ask": "search", "searched": "pay", "paid": "reply"}


def agent(saver: RoostSaver, act: Callable[[str, list[str]], object] = lambda *_: None) -> Any:
    def model(state: Turns) -> Turns:
        act("model", state["log"])
        get_stream_writer()({"log": state["log"]})
        return {"log": [_PLANS[state["log"][-1]]]}

    def tools(state: Turns) -> Turns:
        if is_payment := state["log"][-1] == "pay":
            interrupt("pay?")
        act("tools", state["log"])
        return {"log": ["paid" if is_payment else "searched"]}

    builder = StateGraph(Turns).add_node(model).add_node(tools).add_edge(START, "model")
    builder.add_conditional_edges("model", lambda it: END if it["log"][-1] == "reply" else "tools")
    return builder.add_edge("tools", "model").compile(saver)


def main(mode: str = "default", turns: str = "20") -> None:
    options: Any = {"no_side_effects": ["model"]} if mode == "marked" else {}
    with local_fleet("--latency=cloud") as fleet, roost.Client(fleet.urls) as client:
        graph, database = agent(RoostSaver(client, **options)), client.database("one-wait")
        database.execute("CREATE TABLE t (x)")
        turn_ms, commit_ms = [], []
        for _ in range(int(turns)):
            began = time.perf_counter()
            for given in TURN:
                graph.invoke(given, thread("warm"))
            turn_ms.append(1000 * ((between := time.perf_counter()) - began))
            for _ in range(4):
                database.execute("INSERT INTO t VALUES (1)")
            commit_ms.append(250 * (time.perf_counter() - between))
    turn, commit = statistics.median(turn_ms[1:]), statistics.median(commit_ms)
    print(f"{mode}: a turn takes {turn:.0f} ms, or {turn / commit:.1f} commits of {commit:.0f} ms")


if __name__ == "__main__":
    main(*sys.argv[1:])
