"""What a node has made of its state, and which of its messages it has picked, count in a call."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypedDict

import pytest
from conversation import thread
from langchain_core.messages import AIMessage, HumanMessage
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, interrupt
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
