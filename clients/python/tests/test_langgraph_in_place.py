"""What a node edits in place, and later nodes have seen, is saved."""

import threading
from collections import deque
from dataclasses import dataclass
from typing import Any, cast

import pytest
from conversation import thread
from graphs import Logged, Turns
from langchain_core.messages import HumanMessage
from langgraph.func import task
from langgraph.graph import END, START, StateGraph
from langgraph.types import Command, Send, interrupt

import roost
from roost.langgraph import RoostSaver

SCHEMAS = pytest.mark.parametrize("schema", [Turns, Logged])
YES: Any = Command(resume="yes")


@dataclass
class Basket:
    content: list[Any]


def side_by_side(client: roost.Client, schema: Any, **nodes: Any) -> Any:
    builder = StateGraph(schema)
    for name, work in nodes.items():
        builder.add_node(name, lambda state, work=work: work(state["log"]) and None)
        builder.add_edge(START, name)
    return builder.compile(RoostSaver(client))


@SCHEMAS
def test_an_edit_outlives_its_run(client: roost.Client, name: str, schema: Any) -> None:
    graph = side_by_side(client, schema, edit=lambda log: log[0].update(n=log[0]["n"] + 1))
    graph.invoke({"log": [{"n": 0}]}, thread(name))
    assert graph.invoke({"log": []}, thread(name)) == {"log": [{"n": 2}]}
    states = [it.values["log"] for it in graph.get_state_history(thread(name)) if it.values]
    assert [it[0]["n"] for it in states if it] == [2, 1, 1, 1, 0]


@SCHEMAS
@pytest.mark.parametrize("editor", ["the finished node", "the asker", "the asker's task"])
def test_an_edit_counts_once_after_a_question(
    client: roost.Client, name: str, schema: Any, editor: str
) -> None:
    has_edited = threading.Event()

    def done(log: list[str]) -> None:
        has_edited.wait(60)
        if editor == "the finished node":
            log.append("edit")

    def ask(log: list[str]) -> None:
        if editor == "the asker":
            log.append("edit")
        if editor == "the asker's task":
            task(lambda: log.append("edit"))().result()
        has_edited.set()
        interrupt("?")

    graph = side_by_side(client, schema, done=done, ask=ask)
    graph.invoke({"log": ["a"]}, thread(name))
    assert graph.invoke(YES, thread(name)) == {"log": ["a", "edit"]}
    assert graph.get_state(thread(name)).values == {"log": ["a", "edit"]}


def test_so_does_one_by_a_send(client: roost.Client, name: str) -> None:
    def work(log: list[str] | None) -> None:
        log.append("edit") if log else interrupt("?")

    builder = StateGraph(Turns).add_node("work", cast(Any, work))
    builder.add_conditional_edges(
        START, lambda it: [Send("work", it["log"][0]), Send("work", None)]
    )
    graph: Any = builder.compile(RoostSaver(client))
    graph.invoke({"log": [["a"]]}, thread(name))
    graph.invoke(YES, thread(name))
    assert graph.get_state(thread(name)).values == {"log": [["a", "edit"]]}


@pytest.mark.parametrize("kind", [bytearray, deque, set, HumanMessage, Basket])
def test_an_edit_inside_any_kind_of_data_is_saved(
    client: roost.Client, name: str, kind: Any
) -> None:
    def edit(log: list[Any]) -> None:
        if kind in (HumanMessage, Basket):
            log[0].content[0] = "b"
        else:
            log[0].clear()

    graph = side_by_side(client, Turns, edit=edit)
    first = kind(content=["a"]) if kind in (HumanMessage, Basket) else kind([1])
    graph.invoke({"log": [first]}, thread(name))
    stored = graph.get_state(thread(name)).values["log"][0]
    assert stored.content == ["b"] if kind in (HumanMessage, Basket) else not stored


def test_a_nodes_edits_around_a_task_do_not_collide(client: roost.Client, name: str) -> None:
    def ask(log: list[str]) -> None:
        log.append("one")
        log.append(task(lambda: "two")().result())
        interrupt("?")

    graph = side_by_side(client, Turns, ask=ask)
    graph.invoke({"log": []}, thread(name))
    assert graph.invoke(YES, thread(name)) == {"log": ["one", "two"]}


@SCHEMAS
def test_what_would_drop_a_finished_nodes_edit_is_refused(
    client: roost.Client, name: str, schema: Any
) -> None:
    graph = side_by_side(
        client,
        schema,
        done=lambda log: log.append("one"),
        ask=lambda log: interrupt("?") and log.append("two"),
    )
    graph.invoke({"log": ["a"]}, thread(name))
    with pytest.raises(roost.Rejected, match="EDIT_IN_DOUBT"):
        graph.update_state(thread(name), None, END)
    for given in (YES, None):
        with pytest.raises(roost.Rejected, match="EDIT_IN_DOUBT"):
            graph.invoke(given, thread(name))
    graph.update_state(thread(name), {"log": []}, START)
    assert graph.invoke(None, thread(name))["__interrupt__"]
