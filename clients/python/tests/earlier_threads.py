"""Threads that stop in the middle of a step, as `aa27ec44`'s saver left them.

To store them anew, run this file with that release's package and a fleet's URL.
"""

import contextlib
import sys
from pathlib import Path
from typing import Any

from conversation import thread
from graphs import Logged, Turns
from langchain_core.tools import tool
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, Overwrite, interrupt

import roost
from roost.langgraph import RoostSaver

SHAPES = ["plain", "by-id", "delta", "task", "subgraph", "afresh"]
ASKERS = ["node", "tool"]


class Order(Turns):
    amount: int


class DeltaOrder(Logged):
    amount: int


def build(shape: str, saver: RoostSaver, acts: list[Any], is_down: bool = False) -> Any:
    """It drafts, asks twice, and pays."""

    note: Any = acts.append

    def ask(_: Any) -> None:
        acts.append([interrupt("payee?"), interrupt("pay?")])
        if is_down:
            raise ConnectionError

    def ask_once(_: Any) -> None:
        acts.append(["ann", interrupt("pay?")])
        if is_down:
            raise ConnectionError

    def inner(node: Any, saver: Any) -> Any:
        return StateGraph(Turns).add_node(node).add_edge(START, node.__name__).compile(saver)

    def pay(state: Any) -> Any:
        draft = task(lambda it: note("draft") or it)(7).result()
        if shape == "task":
            task(ask)(0).result()
        elif shape == "subgraph":
            inner(ask, None).invoke({"log": []})
        elif shape == "afresh":
            interrupt("payee?")
            inner(ask_once, False).invoke({"log": []})
        else:
            ask(state)
        return {"log": [draft, state["amount"]]}

    schema: Any = DeltaOrder if shape == "delta" else Order
    return StateGraph(schema).add_node(pay).add_edge(START, "pay").compile(saver)


def questioner(asker: str, saver: RoostSaver, count: int) -> Any:
    """It asks `count` questions in one node, and logs their answers."""

    @tool
    def ask_all() -> list[Any]:
        """Asks."""
        return [interrupt(it) for it in range(count)]

    def ask(_: Any) -> Any:
        tool_: Any = ask_all
        return {"log": tool_.invoke({}) if asker == "tool" else tool_.func()}

    builder: Any = StateGraph(Turns)
    return builder.add_node(ask).add_edge(START, "ask").compile(saver)


def last_command(shape: str, question: str, answer: str = "yes") -> Command[Any]:
    resume = answer if shape in ("plain", "delta", "afresh") else {question: answer}
    return Command(resume=resume, update={"log": [2], "amount": 5})


def file_of(shape: str, moment: str) -> Path:
    return Path(__file__).parent / "stored" / f"aa27ec44-{shape}-{moment}.sqlite"


def store(client: roost.Client, shape: str) -> None:
    graph, config = build(shape, saver := RoostSaver(client), [], is_down=True), thread(shape)
    database = client.database(saver.database_name(shape))
    graph.invoke({"log": [0], "amount": 9000}, config)
    graph.invoke(Command(resume="ann", update={"log": Overwrite([1]), "amount": 70}), config)
    database.export_file(file_of(shape, "asking"))
    with contextlib.suppress(ConnectionError):
        graph.invoke(last_command(shape, graph.get_state(config).interrupts[0].id), config)
    database.export_file(file_of(shape, "failed"))


def store_first_question(client: roost.Client, asker: str) -> None:
    questioner(asker, saver := RoostSaver(client), 2).invoke({"log": []}, thread(asker))
    client.database(saver.database_name(asker)).export_file(file_of(asker, "first-question"))


if __name__ == "__main__":
    for each in SHAPES:
        store(roost.Client(sys.argv[1]), each)
    for each in ASKERS:
        store_first_question(roost.Client(sys.argv[1]), each)
