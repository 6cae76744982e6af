"""What a node has made of its state, and which of its messages it has picked, count in a call."""

import contextlib
import itertools
import threading
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypedDict

import pytest
from conversation import thread
from langchain_core.messages import AIMessage, HumanMessage, RemoveMessage
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, RetryPolicy, interrupt
from pydantic import BaseModel
from test_langgraph_durability import chain

import roost
from roost.langgraph import RoostSaver

YES: Any = Command(resume="yes")


class Fields(TypedDict):
    payee: str
    items: list[Any]
    note: str


@dataclass
class Record:
    payee: str
    items: list[Any]
    note: str


class Model(BaseModel):
    payee: str
    items: list[Any]
    note: str


def only(node: Any, schema: Any) -> Any:
    return StateGraph(schema).add_node("node", node).add_edge(START, "node")


def own(state: Any) -> Any:
    return state if isinstance(state, dict) else vars(state)


# Each changes the state in place, and gives what is then passed on.
CHANGES: dict[str, Callable[[Any, str], Any]] = {
    "a field is set": lambda state, it: own(state).update(payee=it) or state,
    "a list grows": lambda state, it: own(state)["items"].append(it) or state,
    "that list is passed": lambda state, it: own(state)["items"].append(it) or own(state)["items"],
    "an item changes": lambda state, it: own(state)["items"][0].update(to=it) or [state],
}


@pytest.mark.parametrize("schema", [Fields, Record, Model])
@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("second", ["ann", "bob"])
def test_a_state_that_is_changed_in_place_counts_by_that_change(
    client: roost.Client, name: str, schema: Any, change: str, second: str
) -> None:
    payees, calls = ["ann", second], list[Any]()

    def node(state: Any) -> None:
        task(lambda it: calls.append(it))(CHANGES[change](state, payees.pop(0))).result()
        interrupt("done?")

    graph = only(node, schema).compile(RoostSaver(client))
    graph.invoke({"payee": "", "items": [{}], "note": ""}, thread(name))
    answer: Any = Command(resume="yes", update={"note": "An update still changes no call."})
    if second == "ann":
        assert "__interrupt__" not in graph.invoke(answer, thread(name))
    else:
        with pytest.raises(roost.Rejected, match="CALL_CHANGED"):
            graph.invoke(answer, thread(name))
    assert len(calls) == 1


def test_so_does_a_change_that_the_resume_leaves_out(client: roost.Client, name: str) -> None:
    changes = [{"payee": "ann"}, {}]

    def node(state: Any) -> None:
        state.update(changes.pop(0))
        interrupt(task(lambda it: it["payee"])(state).result())

    graph = only(node, Fields).compile(RoostSaver(client))
    graph.invoke({"payee": "bob"}, thread(name))
    with pytest.raises(roost.Rejected, match="CALL_CHANGED"):
        graph.invoke(YES, thread(name))


@pytest.mark.parametrize("change", ["a field is set", "a list grows"])
@pytest.mark.parametrize("editor", ["a task", "a neighbour", "an earlier attempt"])
def test_what_another_has_changed_of_the_state_changes_no_call(
    client: roost.Client, name: str, change: str, editor: str
) -> None:
    has_edited, calls = threading.Event(), list[Any]()

    def edit(state: Any) -> None:
        CHANGES[change](state, "ann")
        has_edited.set()

    def node(state: Any) -> None:
        state["note"] = "Its own change counts as ever."
        if editor == "a task":
            task(edit)(state).result()
        elif editor == "a neighbour":
            assert has_edited.wait(60)
        task(lambda it: calls.append(it))(state).result()
        if not has_edited.is_set():
            edit(state)
            raise ConnectionError
        interrupt("done?")

    retry = RetryPolicy(initial_interval=0, jitter=False)
    builder = StateGraph(Fields).add_node(node, retry_policy=retry).add_edge(START, "node")
    if editor == "a neighbour":
        builder.add_node(edit).add_edge(START, "edit")
    graph: Any = builder.compile(RoostSaver(client))
    graph.invoke({"payee": "", "items": [], "note": ""}, thread(name))
    assert "__interrupt__" not in graph.invoke(YES, thread(name))
    assert len(calls) == 1


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/changed_state_gets_old_result.md"
)
def test_a_retry_that_makes_another_change_gets_no_old_result(
    client: roost.Client, name: str
) -> None:
    payees, results = ["ann", "bob"], list[str]()

    def node(state: Any) -> None:
        state["payee"] = payees.pop(0)
        results.append(task(lambda it: it["payee"])(state).result())
        if payees:
            raise ConnectionError

    retry = RetryPolicy(initial_interval=0, jitter=False)
    builder = StateGraph(Fields).add_node(node, retry_policy=retry).add_edge(START, "node")
    graph: Any = builder.compile(RoostSaver(client))
    with contextlib.suppress(roost.Rejected):
        graph.invoke({"payee": ""}, thread(name))
    assert results != ["ann", "ann"]


def use(value: Any, code: str) -> Any:
    return interrupt(value if code == "QUESTION_CHANGED" else task(lambda _: 1)(value).result())


@pytest.mark.parametrize(
    ("code", "place"),
    [
        *itertools.product(
            ["QUESTION_CHANGED", "CALL_CHANGED"], ["a node", "a task", "a subgraph"]
        ),
        ("QUESTION_CHANGED", "an unsaved subgraph"),
    ],
)
@pytest.mark.parametrize("picks", [(1, 1), (0, 1), (1, 0)])
def test_a_threads_equal_messages_are_told_apart(
    client: roost.Client, name: str, code: str, place: str, picks: tuple[int, int]
) -> None:
    left = [*picks]

    def pick(state: Any) -> None:
        use(state["messages"][left.pop(0)], code)

    node = {
        "a node": pick,
        "a task": lambda state: task(pick)(state).result(),
        "a subgraph": only(pick, MessagesState).compile(),
        "an unsaved subgraph": only(pick, MessagesState).compile(checkpointer=False),
    }[place]
    graph = only(node, MessagesState).compile(RoostSaver(client))
    graph.invoke({"messages": [HumanMessage("Hello"), HumanMessage("Hello")]}, thread(name))
    if picks[0] == picks[1]:
        assert "__interrupt__" not in graph.invoke(YES, thread(name))
    else:
        with pytest.raises(roost.Rejected, match=code):
            graph.invoke(YES, thread(name))


@pytest.mark.parametrize("code", ["QUESTION_CHANGED", "CALL_CHANGED"])
def test_an_answer_may_add_the_draft_and_another_equal_message(
    client: roost.Client, name: str, code: str
) -> None:
    draft = AIMessage("Sent.", id="draft")

    def node(state: Any) -> None:
        use([state["messages"][1], draft], code)

    graph = only(node, MessagesState).compile(RoostSaver(client))
    graph.invoke({"messages": ["ok", "ok"]}, thread(name))
    answer: Any = Command(resume="yes", update={"messages": [draft, "ok"]})
    assert "__interrupt__" not in graph.invoke(answer, thread(name))


def test_a_message_keeps_its_result_when_an_equal_one_is_removed(
    client: roost.Client, name: str
) -> None:
    def node(state: Any) -> None:
        results.append([task(lambda it: it.id)(it).result() for it in state["messages"][::-1]])
        interrupt("done?")

    results, messages = list[Any](), [HumanMessage("Go on.", id=it) for it in "ab"]
    graph = only(node, MessagesState).compile(RoostSaver(client))
    graph.invoke({"messages": messages}, thread(name))
    graph.invoke(Command(resume="yes", update={"messages": [RemoveMessage("a")]}), thread(name))
    assert results == [["b", "a"], ["b"]]


@pytest.mark.xfail(
    strict=True, raises=roost.Rejected, reason="journal/bugs/trim_changes_equal_message.md"
)
def test_and_so_does_it_keep_its_answer(client: roost.Client, name: str) -> None:
    builder = only(lambda it: interrupt(it["messages"][-1]) and None, MessagesState)
    graph = builder.compile(RoostSaver(client))
    graph.invoke({"messages": [HumanMessage("Go on.", id=it) for it in "ab"]}, thread(name))
    answer: Any = Command(resume="yes", update={"messages": [RemoveMessage("a")]})
    assert "__interrupt__" not in graph.invoke(answer, thread(name))


def declined(**fields: object) -> Exception:
    error = Exception("Declined")
    vars(error).update(fields)
    return error


def test_an_errors_own_fields_count_in_a_call(client: roost.Client, name: str) -> None:
    accounts = [1, 1, 1, 2]
    graph = chain(lambda _: use(declined(account=accounts.pop(0)), "") and None)
    compiled = graph.compile(RoostSaver(client))
    compiled.invoke({"log": []}, thread(name))
    assert compiled.invoke(YES, thread(name)) == {"log": []}
    compiled.invoke({"log": []}, thread(name))
    with pytest.raises(roost.Rejected, match="CALL_CHANGED"):
        compiled.invoke(YES, thread(name))


# Each gives its value in the first run and in the second. None is a change that its program meant.
UNMEANT: dict[str, Callable[[Any, int], Any]] = {
    "an error of the state": lambda state, _: [state["log"][0]],
    "an error that a task returns": lambda *_: task(lambda: declined(account=1))().result(),
    "an error with a response": lambda _, run: declined(response=object(), request_id=run),
    "a message with a new id": lambda _, run: HumanMessage("Hello", id=f"m{run}"),
    "a mapping of a set's items": lambda _, run: dict.fromkeys(["ab", "ba"][run], 0),
}


@pytest.mark.parametrize("code", ["QUESTION_CHANGED", "CALL_CHANGED"])
@pytest.mark.parametrize("value", UNMEANT)
def test_what_differs_between_the_runs_of_a_sound_node_is_no_change(
    client: roost.Client, name: str, code: str, value: str
) -> None:
    runs = itertools.count()
    graph = chain(lambda state: {"log": [use(UNMEANT[value](state, next(runs)), code)]})
    compiled = graph.compile(RoostSaver(client))
    compiled.invoke({"log": [declined(account=1)]}, thread(name))
    assert compiled.invoke(YES, thread(name))["log"][-1] == "yes"
