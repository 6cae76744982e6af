"""What a node is given when it runs again, after a retry or an edit."""

import operator
from typing import Annotated, Any, TypedDict

import pytest
from conversation import thread
from langgraph.channels import DeltaChannel
from langgraph.func import task
from langgraph.graph import START, StateGraph, add_messages
from langgraph.types import Command, RetryPolicy, interrupt

import roost
from roost.langgraph import RoostSaver


class State(TypedDict):
    log: Annotated[list[str], operator.add]
    result: str


def open_bug(bug: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"journal/bugs/{bug}.md")


def graph_of(client: roost.Client, node: Any, **options: Any) -> Any:
    builder = StateGraph(State).add_node("node", node, **options).add_edge(START, "node")
    return builder.compile(RoostSaver(client))


@open_bug("retry_shifts_task_results")
def test_a_retry_gives_no_later_call_an_earlier_ones_result(
    client: roost.Client, name: str
) -> None:
    outages = [ConnectionError]

    @task
    def tool(action: str) -> str:
        return f"result of {action}"

    def node(state: State) -> Any:
        draft = tool("draft").result()
        if outages:
            raise outages.pop()
        interrupt(draft)
        return {"result": tool("pay").result()}

    graph = graph_of(client, node, retry_policy=RetryPolicy(initial_interval=0.01))
    graph.invoke({"log": []}, thread(name))
    assert graph.invoke(Command(resume="yes"), thread(name))["result"] == "result of pay"


@open_bug("edit_then_answer_by_id_doubles_update")
def test_an_update_counts_once_if_it_is_sent_again_after_an_edit(
    client: roost.Client, name: str
) -> None:
    outages = [ConnectionError]

    def node(state: State) -> None:
        interrupt("pay?")
        if outages:
            raise outages.pop()

    def answer() -> Any:
        [question] = graph.get_state(thread(name)).interrupts
        command: Any = Command(resume={question.id: "yes"}, update={"log": ["note"]})
        return graph.invoke(command, thread(name))

    graph = graph_of(client, node)
    graph.invoke({"log": []}, thread(name))
    with pytest.raises(ConnectionError):
        answer()
    graph.update_state(thread(name), {"result": "mended"}, START)
    graph.invoke(None, thread(name))
    assert answer()["log"] == ["note"]


def _add_batches(messages: Any, batches: Any) -> Any:
    return add_messages(messages, [message for batch in batches for message in batch])


class Chat(TypedDict):
    messages: Annotated[list[Any], DeltaChannel(_add_batches, snapshot_frequency=99)]


@open_bug("edit_doubles_message_with_no_id")
def test_an_edit_that_writes_the_state_back_doubles_no_message(
    client: roost.Client, name: str
) -> None:
    def node(state: Chat) -> None:
        interrupt("first?")
        interrupt("second?")

    builder = StateGraph(Chat).add_node("node", node).add_edge(START, "node")
    graph: Any = builder.compile(RoostSaver(client))
    graph.invoke({"messages": []}, thread(name))
    graph.invoke(Command(resume="yes", update={"messages": [("user", "note")]}), thread(name))
    graph.update_state(thread(name), graph.get_state(thread(name)).values, START)
    assert [it.content for it in graph.get_state(thread(name)).values["messages"]] == ["note"]
