"""Small graphs that several of the checkpointer's tests use."""

import itertools
import operator
from collections.abc import Callable, Sequence
from typing import Annotated, Any, TypedDict

from langgraph.channels import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.types import interrupt

import roost
from roost.langgraph import RoostSaver


def _extend(log: list[int], writes: Sequence[list[int]]) -> list[int]:
    return [*log, *itertools.chain(*writes)]


class Logged(TypedDict):
    log: Annotated[list[int], DeltaChannel(_extend, snapshot_frequency=7)]


class Turns(TypedDict):
    log: Annotated[list[Any], operator.add]


def turns(saver: Any, meanwhile: Callable[[], object] = lambda: None) -> Any:
    def model(state: Turns) -> Turns:
        meanwhile()
        return {"log": ["answer"]}

    return StateGraph(Turns).add_node(model).add_edge(START, "model").compile(saver)


def asking(client: roost.Client, schema: Any, meanwhile: Callable[[], object] = int) -> Any:
    def ask(state: Any) -> Any:
        meanwhile()
        return {"log": [interrupt("first?"), interrupt("second?")]}

    return StateGraph(schema).add_node(ask).add_edge(START, "ask").compile(RoostSaver(client))


def two_questions(client: roost.Client) -> Any:
    def first(state: Turns) -> Turns:
        return {"log": [interrupt("first?")]}

    builder = StateGraph(Turns).add_node(first).add_edge(START, "first")
    builder.add_node("second", lambda _: {"log": [interrupt("second?")]}).add_edge(START, "second")
    return builder.compile(RoostSaver(client))


class LoggedTwice(TypedDict, total=False):
    log: Annotated[list[int], DeltaChannel(_extend, snapshot_frequency=5)]
    notes: Annotated[list[int], DeltaChannel(_extend, snapshot_frequency=4)]


def counting(saver: RoostSaver, state: Any = LoggedTwice) -> Any:
    builder = StateGraph(state).add_node("count", lambda state: {"log": [len(state["log"])]})
    return builder.add_edge(START, "count").compile(saver)
