"""What a node has made of its state, and which of its messages it has picked, count in a call."""

import copy
import itertools
import threading
import uuid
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


class Note(TypedDict):
    note: Any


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


def retried(node: Any, schema: Any, client: roost.Client) -> Any:
    retry = RetryPolicy(initial_interval=0, jitter=False, max_attempts=4)
    builder = StateGraph(schema).add_node("node", node, retry_policy=retry)
    return builder.add_edge(START, "node").compile(RoostSaver(client))


@pytest.mark.parametrize("schema", [Fields, Record, Model])
@pytest.mark.parametrize("first", ["", "bob"])
def test_a_retry_that_sets_another_value_gets_no_old_result(
    client: roost.Client, name: str, schema: Any, first: str
) -> None:
    payees, results, calls = ["ann", "bob", "ann", "bob"], list[str](), list[str]()

    def pay(state: Any) -> Any:
        calls.append(own(state)["payee"])
        return calls[-1]

    def node(state: Any) -> None:
        own(state)["payee"] = payees.pop(0)
        results.extend(task(pay)(state).result() for _ in range(2))
        if payees:
            raise ConnectionError

    retried(node, schema, client).invoke({"payee": first, "items": [], "note": ""}, thread(name))
    assert results == ["ann", "ann", "bob", "bob"] * 2
    assert calls == results[:4]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/changed_state_gets_old_result.md"
)
def test_nor_does_one_that_edits_a_list(client: roost.Client, name: str) -> None:
    payees, results = ["ann", "bob"], list[str]()

    def node(state: Any) -> None:
        state["items"][:] = [payees.pop(0)]
        results.append(task(lambda it: it["items"][0])(state).result())
        if payees:
            raise ConnectionError

    retried(node, Fields, client).invoke({"items": []}, thread(name))
    assert results == ["ann", "bob"]


# Each makes one edit of a value, which is then given as it was, and as an update has left it.
EDITS: dict[str, tuple[Callable[[Any, Any], Any], Any, Any]] = {
    "in front": (lambda it, x: it.insert(0, x) or it, ["a"], ["a", "b"]),
    "at the end": (lambda it, x: it.append(x) or it, [{"a": []}], [{"a": []}, "b"]),
    "in an empty list": (lambda it, x: it.append(x) or it, [], ["b"]),
    "at both ends": (lambda it, x: [x, *it, x], ["a"], ["a", "b"]),
    "before the last": (lambda it, x: it.insert(-1, x) or it, ["a", "b"], ["a", "b", "c"]),
    "of the first": (lambda it, x: it[0].update(a=x) or it, [{}], [{}, {}]),
    "of a key": (lambda it, x: it.update(a=x) or it, {"a": "z"}, {"a": "z", "b": "z"}),
    "under a key": (lambda it, x: it["a"].append(x) or it, {"a": []}, {"a": [1], "b": 1}),
    "of a set": (lambda it, x: it.add(x) or it, {"a"}, {"a", "b"}),
    "of a text": (lambda it, x: x + it, "a", "ab"),
    "of a count": (lambda it, x: (it or 0) + len(x), None, 5),
}


@pytest.mark.parametrize("edit", EDITS)
@pytest.mark.parametrize("second", ["ann", "bobby"])
@pytest.mark.parametrize("failing", [None, 0, 1])
def test_an_edit_counts_without_the_rest_of_its_field(
    client: roost.Client, name: str, edit: str, second: str, failing: int | None
) -> None:
    (change, first, updated), results, outages = EDITS[edit], list[Any](), [failing]

    def node(state: Any) -> None:
        state["note"] = change(state["note"], ["ann", second][run])
        if run in outages:
            outages.clear()
            raise ConnectionError
        results.append(task(lambda _: uuid.uuid4().hex)(state).result())
        interrupt("done?")

    graph, run = retried(node, Note, client), 0
    graph.invoke({"note": copy.deepcopy(first)}, thread(name))
    answer: Any = Command(resume="yes", update={"note": copy.deepcopy(updated)})
    run = 1
    if second == "ann":
        assert "__interrupt__" not in graph.invoke(answer, thread(name))
    else:
        with pytest.raises(roost.Rejected, match="CALL_CHANGED"):
            graph.invoke(answer, thread(name))
    assert len({*results}) == 1


@pytest.mark.parametrize("edit", EDITS)
def test_a_retry_that_makes_the_same_edit_runs_no_task_again(
    client: roost.Client, name: str, edit: str
) -> None:
    (change, first, _), calls, outages = EDITS[edit], list[Any](), [1, 1]

    def node(state: Any) -> None:
        state.update(note=change(state["note"], "ann"), status="begun")
        task(lambda it: calls.append(it.update(status="reserved")))(state).result()
        task(lambda it: calls.append(it))(state).result()
        state["status"] = "paid"
        if outages and outages.pop():
            raise ConnectionError
        interrupt("done?")

    graph = retried(node, Note, client)
    graph.invoke({"note": copy.deepcopy(first)}, thread(name))
    assert len(calls) == 2


@pytest.mark.parametrize("pick", [lambda it: it.pop(), lambda it: it[-1].update(is_due=True)])
def test_an_edit_that_an_update_has_moved_to_another_item_is_another(
    client: roost.Client, name: str, pick: Any
) -> None:
    def node(state: Any) -> None:
        pick(state["items"])
        use(state["items"], "CALL_CHANGED")

    graph = only(node, Fields).compile(RoostSaver(client))
    graph.invoke({"items": [{"to": "ann"}]}, thread(name))
    answer: Any = Command(resume="yes", update={"items": [{"to": "eve"}, {"to": "bob"}]})
    with pytest.raises(roost.Rejected, match="CALL_CHANGED"):
        graph.invoke(answer, thread(name))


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
