"""What a node is given when it runs again, after a retry or an edit."""

import itertools
import operator
from typing import Annotated, Any, TypedDict

import pytest
from conversation import thread
from langgraph.channels import DeltaChannel
from langgraph.func import task
from langgraph.graph import START, StateGraph, add_messages
from langgraph.types import Command, Overwrite, RetryPolicy, interrupt
from test_langgraph_durability import chain

import roost
from roost.langgraph import RoostSaver


class State(TypedDict):
    log: Annotated[list[str], operator.add]
    result: str


def graph_of(client: roost.Client, node: Any, **options: Any) -> Any:
    builder = StateGraph(State).add_node("node", node, **options).add_edge(START, "node")
    return builder.compile(RoostSaver(client))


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


@pytest.mark.parametrize("edit", [{"result": "mended"}, {"log": Overwrite([])}])
def test_an_update_counts_once_if_it_is_sent_again_after_an_edit(
    client: roost.Client, name: str, edit: Any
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
    graph.update_state(thread(name), edit, START)
    graph.invoke(None, thread(name))
    if "log" in edit:
        with pytest.raises(roost.Rejected, match="UPDATE_IN_DOUBT"):
            answer()
    else:
        assert answer()["log"] == ["note"]


def _add_batches(messages: Any, batches: Any) -> Any:
    return add_messages(messages, [message for batch in batches for message in batch])


class Chat(TypedDict):
    messages: Annotated[list[Any], DeltaChannel(_add_batches, snapshot_frequency=99)]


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


@pytest.mark.parametrize("is_nested", [False, True])
def test_a_replay_of_an_edit_returns_the_results_that_it_keeps(
    client: roost.Client, name: str, is_nested: bool
) -> None:
    quotes, config = itertools.count(), thread(name)
    builder: Any = StateGraph(State).add_node("quote", lambda _: {"log": [next(quotes)]})
    builder.add_node("ask", lambda _: {"result": interrupt("pay?")})
    builder.add_edge(START, "quote").add_edge(START, "ask")
    graph = (
        graph_of(client, builder.compile()) if is_nested else builder.compile(RoostSaver(client))
    )

    def latest() -> Any:
        state = graph.get_state(config, subgraphs=True)
        return state.tasks[0].state if is_nested else state

    graph.invoke({"log": []}, config)
    graph.update_state(latest().config, {"log": []}, START)
    graph.invoke(None, config)
    graph.invoke(None, latest().config)
    assert graph.invoke(Command(resume="yes"), config) == {"log": [2], "result": "yes"}


def test_an_answer_that_an_edited_subgraph_has_not_reached_goes_to_no_later_question(
    client: roost.Client, name: str
) -> None:
    heard, config = list[Any](), thread(name)
    nodes = [
        lambda _: None,
        lambda _: heard.append(interrupt(5)),
        lambda _: heard.append(interrupt(9000)),
    ]
    graph = graph_of(client, chain(*nodes).compile(interrupt_before=["node1", "node2"]))
    graph.invoke({"log": []}, config)
    graph.invoke(None, config)
    paused = graph.get_state(config, subgraphs=True).tasks[0].state
    graph.update_state(paused.config, {"log": []}, START)
    graph.invoke(Command(resume="yes"), config)
    paused = graph.get_state(config, subgraphs=True).tasks[0].state
    graph.update_state(paused.config, {"log": []}, "node1")
    graph.invoke(None, config)
    assert (heard, [it.value for it in graph.get_state(config).interrupts]) == ([], [9000])
