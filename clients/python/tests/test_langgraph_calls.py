"""A saved result belongs to the call with its function and its arguments."""

import asyncio
import datetime
import enum
import ipaddress
import itertools
import threading
import time
from collections import namedtuple
from dataclasses import dataclass, make_dataclass
from typing import Annotated, Any

import pytest
from conversation import thread
from earlier_threads import ASKERS, file_of, questioner
from langchain_core.documents import Document
from langchain_core.messages import AIMessage, HumanMessage, ToolMessage
from langchain_core.runnables.config import ContextThreadPoolExecutor
from langchain_core.tools import tool
from langgraph.channels import UntrackedValue
from langgraph.config import get_config
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.managed import RemainingSteps
from langgraph.prebuilt import ToolNode
from langgraph.runtime import get_runtime
from langgraph.types import Command, RetryPolicy, interrupt
from pydantic import BaseModel, SecretStr, create_model
from test_langgraph_durability import State, chain, run

import roost
from roost.langgraph import RoostSaver

KINDS = pytest.mark.parametrize("kind", ["a task", "a subgraph"])
RETRY = RetryPolicy(initial_interval=0, jitter=False)


def as_call(kind: str, work: Any) -> Any:
    """`work` takes an item and gives a result."""
    if kind == "a task":
        return lambda item: task(work)(item).result()
    inner = chain(lambda state: {"log": [work(state["log"][0])]}).compile()
    return lambda item: inner.invoke({"log": [item]})["log"][-1]


def retrying(node: Any, client: roost.Client, **options: Any) -> Any:
    builder = StateGraph(State).add_node("node", node, retry_policy=RETRY, **options)
    return builder.add_edge(START, "node").compile(RoostSaver(client))


@KINDS
@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_calls_in_another_order_keep_their_own_answers_and_results(
    client: roost.Client, name: str, kind: str, call: str
) -> None:
    orders, paid = iter(["ab", "ba", "ba"]), list[Any]()

    def pay(payee: str) -> str:
        paid.append((payee, interrupt(payee)))
        return f"receipt of {payee}"

    def node(_: Any) -> Any:
        receipts, questions = {}, []
        for payee in next(orders):
            try:
                receipts[payee] = as_call(kind, pay)(payee)
            except Exception as question:
                questions.append(question)
        if questions:
            raise questions[0]
        return {"log": [receipts]}

    graph = chain(node).compile(RoostSaver(client))
    await run(graph, call, {"log": []}, thread(name))
    for answer in ("yes", "no"):
        shown = graph.get_state(thread(name)).interrupts[0]
        await run(graph, call, Command(resume={shown.id: answer}), thread(name))
    assert paid == [("a", "yes"), ("b", "no")]
    receipts = {it: f"receipt of {it}" for it in "ab"}
    assert graph.get_state(thread(name)).values == {"log": [receipts]}


@KINDS
@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_a_call_with_other_arguments_gets_no_saved_result_and_does_not_run(
    client: roost.Client, name: str, kind: str, call: str
) -> None:
    payees, paid = iter("abb"), list[str]()

    def node(_: Any) -> None:
        as_call(kind, lambda it: paid.append(it))(next(payees, "b"))
        interrupt("done?")

    graph = retrying(node, client)
    await run(graph, call, {"log": []}, thread(name))
    with pytest.raises(roost.Rejected, match="CALL_CHANGED"):
        await run(graph, call, Command(resume="yes"), thread(name))
    assert paid == ["a"]
    graph.update_state(thread(name), {"log": []}, START)
    await run(graph, call, None, thread(name))
    assert paid == ["a", "b"]


@KINDS
def test_what_is_no_data_may_differ_between_runs(
    client: roost.Client, name: str, kind: str
) -> None:
    @dataclass
    class Order:
        lines: tuple[int, ...]

    calls, ids = list[Any](), itertools.count()

    def node(_: Any) -> None:
        arguments = [HumanMessage("Hi.", id=str(next(ids))), {1, 2}, {"a": 1, "b": None}]
        if kind == "a task":
            arguments += [Order((1,)), object(), get_config(), get_runtime(), client]
        as_call(kind, lambda it: calls.append(it))(arguments)
        interrupt("done?")

    graph = chain(node).compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    graph.invoke(Command(resume="yes"), thread(name))
    assert len(calls) == 1


@KINDS
def test_so_may_the_number_of_steps_that_are_left(
    client: roost.Client, name: str, kind: str
) -> None:
    class Limited(State):
        steps: RemainingSteps

    def node(state: Any) -> Any:
        steps = as_call(kind, lambda it: it["steps"])({**state})
        return {"log": [interrupt("done?"), steps != state["steps"]]}

    graph: Any = (
        StateGraph(Limited).add_node(node).add_edge(START, "node").compile(RoostSaver(client))
    )
    graph.invoke({"log": []}, thread(name))
    assert graph.invoke(Command(resume="yes"), thread(name)) == {"log": ["yes", True]}


@KINDS
def test_so_may_the_state_that_a_command_has_updated(
    client: roost.Client, name: str, kind: str
) -> None:
    def node(state: Any) -> Any:
        draft = as_call(kind, lambda it: len(it))(state["log"])
        return {"log": [interrupt(draft), draft]}

    graph = chain(node).compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    answer: Any = Command(resume="yes", update={"log": ["note"]})
    assert graph.invoke(answer, thread(name)) == {"log": ["note", "yes", 0]}


@KINDS
def test_a_retry_reuses_what_has_finished_as_it_was_returned(
    client: roost.Client, name: str, kind: str
) -> None:
    calls, attempts = list[str](), itertools.count()

    def fetch(item: str) -> list[str]:
        calls.append(item)
        return [item]

    def node(_: Any) -> Any:
        attempt = next(attempts)
        found = [as_call(kind, fetch)(it).pop() for it in ("same", "same", f"try {attempt}")]
        if attempt < 2:
            raise ConnectionError
        return {"log": found}

    state = retrying(node, client).invoke({"log": []}, thread(name))
    assert state == {"log": ["same", "same", "try 2"]}
    assert calls == ["same", "same", "try 0", "try 1", "try 2"]


@KINDS
@pytest.mark.parametrize("fails", ["before the question", "after the answer"])
def test_a_question_in_a_retried_call_takes_its_answer(
    client: roost.Client, name: str, kind: str, fails: str
) -> None:
    outages = {fails}

    def fail(moment: str) -> None:
        if moment in outages:
            outages.remove(moment)
            raise ConnectionError

    def pay(payee: str) -> Any:
        fail("before the question")
        answer = interrupt(payee)
        fail("after the answer")
        return answer

    graph = retrying(lambda _: {"log": [as_call(kind, pay)("ann")]}, client)
    graph.invoke({"log": []}, thread(name))
    assert graph.invoke(Command(resume="yes"), thread(name)) == {"log": ["yes"]}


async def test_a_retry_does_not_wait_for_a_call_that_hangs_nor_lose_its_own_result(
    client: roost.Client, name: str
) -> None:
    is_retried, results = threading.Event(), iter(["hung", "fresh"])
    calls, has_begun = list[Any](), threading.Event()

    def fetch() -> str:
        result = next(results)
        has_begun.set()
        is_retried.wait(60 * (result == "hung"))
        return result

    async def node(_: Any) -> Any:
        calls.append(task(fetch)())
        if len(calls) == 1:
            await asyncio.to_thread(has_begun.wait, 60)
            await asyncio.Event().wait()
        result = await calls[-1]
        is_retried.set()
        return {"log": [result, interrupt(result)]}

    graph = retrying(node, client, timeout=3)
    await graph.ainvoke({"log": []}, thread(name))
    assert await graph.ainvoke(Command(resume="yes"), thread(name)) == {"log": ["fresh", "yes"]}


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_a_retry_after_an_error_waits_for_the_call_that_is_still_running(
    client: roost.Client, name: str, call: str
) -> None:
    paid, is_retried, attempts = list[None](), threading.Event(), itertools.count()

    def pay() -> str:
        paid.append(None)
        is_retried.wait(60)
        time.sleep(0.1)
        return "receipt"

    def node(_: Any) -> Any:
        if not next(attempts):
            task(pay)()
            raise ConnectionError
        is_retried.set()
        return {"log": [task(pay)().result()]}

    await run(graph := retrying(node, client), call, {"log": []}, thread(name))
    assert (graph.get_state(thread(name)).values, len(paid)) == ({"log": ["receipt"]}, 1)


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("case", ["a counter", "a counter and a key", "an edited call"])
async def test_parallel_tools_that_ask_in_another_order_keep_their_own_answers(
    client: roost.Client, name: str, call: str, case: str
) -> None:
    heard, has_asked, counter = dict[str, str](), threading.Event(), itertools.count()

    @tool
    def pay(payee: str) -> str:
        """Pays."""
        has_asked.wait(60 * (payee[0] != first and first not in heard))
        try:
            answer = interrupt({"payee": payee, "number": "counter" in case and next(counter)})
        finally:
            has_asked.set()
        assert heard.setdefault(payee[0], answer) == answer
        return str(answer)

    def order(*payees: str) -> Any:
        calls = [{"name": "pay", "args": {"payee": it}, "id": it[0]} for it in payees]
        return {"messages": [AIMessage("", tool_calls=calls, id="order")]}

    builder = StateGraph(MessagesState).add_node(ToolNode([pay])).add_edge(START, "tools")
    key = (lambda it: it["payee"]) if "key" in case else None
    graph: Any = builder.compile(RoostSaver(client, question_key=key))
    given, refusals = order("ann", "bob"), list[str]()
    for first in "abbb":  # noqa: B007
        has_asked.clear()
        try:
            await run(graph, call, given, thread(name))
        except roost.Rejected as refusal:
            refusals.append(refusal.code)
        for shown in graph.get_state(thread(name)).interrupts:
            edit = order("anna", "bobby") if case == "an edited call" else None
            given = Command(resume=f"for {shown.value['payee'][0]}", update=edit)
    count = {"a counter": 3, "a counter and a key": 0, "an edited call": 1}[case]
    assert refusals == ["QUESTION_CHANGED"] * count
    assert heard == ({} if case == "a counter" else {"a": "for a", "b": "for b"})
    assert bool(graph.get_state(thread(name)).tasks) == (case == "a counter")


async def test_a_tool_that_overtakes_the_answered_one_is_no_changed_question(
    client: roost.Client, name: str
) -> None:
    firsts, heard = ["ann", "bob", "ann"], set[str]()

    async def node(_: Any) -> None:
        first, both_began = firsts.pop(0), asyncio.Barrier(2)

        @tool
        async def pay(payee: str) -> None:
            """Pays."""
            await both_began.wait()
            if payee != first and firsts:
                await asyncio.Event().wait()
            heard.add(f"{payee}: {interrupt(payee)}")

        calls = [asyncio.ensure_future(pay.ainvoke({"payee": it})) for it in ("ann", "bob")]
        try:
            await asyncio.gather(*calls)
        finally:
            for it in calls:
                it.cancel()

    graph = chain(node).compile(RoostSaver(client))
    given: Any = {"log": []}
    for _ in range(3):
        for shown in (await graph.ainvoke(given, thread(name))).get("__interrupt__", ()):
            given = Command(resume=f"for {shown.value}")
    assert heard == {"ann: for ann", "bob: for bob"}


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("asker", ASKERS)
@pytest.mark.parametrize("count", [2, 3])
@pytest.mark.parametrize("is_by_id", [False, True])
async def test_a_question_that_an_earlier_release_asked_keeps_its_place_before_later_ones(
    client: roost.Client, name: str, call: str, asker: str, count: int, is_by_id: bool
) -> None:
    saver, answers = RoostSaver(client), ["yes", "no", "later"][:count]
    client.database(saver.database_name(name)).import_file(file_of(asker, "first-question"))
    graph = questioner(asker, saver, count)
    for number, answer in enumerate(answers):
        (shown,) = graph.get_state(thread(name)).interrupts
        assert shown.value == number
        command: Any = Command(resume={shown.id: answer} if is_by_id else answer)
        await run(graph, call, command, thread(name))
    assert graph.get_state(thread(name)).values == {"log": answers}


@pytest.mark.parametrize("asker", ASKERS)
def test_an_answer_at_a_breakpoint_keeps_its_place_before_later_ones(
    client: roost.Client, name: str, asker: str
) -> None:
    graph = questioner(asker, RoostSaver(client), 2)
    graph.invoke({"log": []}, thread(name), interrupt_before=["ask"])
    graph.invoke(Command(resume="yes"), thread(name))
    assert graph.invoke(Command(resume="no"), thread(name)) == {"log": ["yes", "no"]}


@KINDS
@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_a_node_that_catches_the_refusal_saves_no_result(
    client: roost.Client, name: str, kind: str, call: str
) -> None:
    payees = iter("aba")

    def node(_: Any) -> Any:
        try:
            receipt = as_call(kind, lambda it: f"paid {it}")(next(payees))
        except Exception:
            return {"log": ["the payment failed"]}
        return {"log": [interrupt("done?"), receipt]}

    graph = chain(node).compile(RoostSaver(client))
    await run(graph, call, {"log": []}, thread(name))
    with pytest.raises(roost.Rejected, match="CALL_CHANGED"):
        await run(graph, call, Command(resume="yes"), thread(name))
    assert graph.invoke(None, thread(name)) == {"log": ["yes", "paid a"]}


@pytest.mark.parametrize("kind", [datetime.timedelta, bytearray, range, ipaddress.ip_address])
def test_values_of_the_standard_library_are_data(
    client: roost.Client, name: str, kind: Any
) -> None:
    values = map(kind, itertools.count(1))
    graph = chain(lambda _: interrupt(task(lambda it: str(it))(next(values)).result()))
    graph = graph.compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    with pytest.raises(roost.Rejected, match="CALL_CHANGED"):
        graph.invoke(None, thread(name))


@KINDS
@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_an_approved_tools_call_is_not_taken_for_a_change_of_its_neighbours(
    client: roost.Client, name: str, kind: str, call: str
) -> None:
    paid, has_paid = list[str](), {it: threading.Event() for it in ("ann", "bob")}

    @tool
    def pay(payee: str) -> None:
        """Pays."""
        if payee == "ann":
            has_paid["bob"].wait(60)
            interrupt(payee)
        elif paid:
            has_paid["ann"].wait(60)
        try:
            as_call(kind, lambda it: paid.append(it))(payee)
        finally:
            has_paid[payee].set()

    calls = [{"name": "pay", "args": {"payee": it}, "id": it} for it in ("ann", "bob")]
    builder = StateGraph(MessagesState).add_node(ToolNode([pay])).add_edge(START, "tools")
    graph: Any = builder.compile(RoostSaver(client))
    graph.invoke({"messages": [AIMessage("", tool_calls=calls)]}, thread(name))
    await run(graph, call, Command(resume="yes"), thread(name))
    assert paid == ["bob", "ann"]


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_branches_whose_calls_differ_only_in_what_they_capture_get_no_saved_results(
    client: roost.Client, name: str, call: str
) -> None:
    payees = ["ann", "bob"]

    def node(_: Any) -> Any:
        receipts = {}
        with ContextThreadPoolExecutor(1) as one, ContextThreadPoolExecutor(1) as other:
            for payee, branch in zip(payees, (one, other), strict=True):
                pay = task(lambda payee=payee: f"receipt of {payee}")
                receipts[payee] = branch.submit(pay).result().result()
        return interrupt("done?") and {"log": [receipts]}

    graph = chain(node).compile(RoostSaver(client))
    await run(graph, call, {"log": []}, thread(name))
    payees.reverse()
    with pytest.raises(roost.Rejected, match="CALL_IN_DOUBT"):
        await run(graph, call, Command(resume="yes"), thread(name))


@pytest.mark.parametrize("branches", ["threads", "asyncio tasks"])
@pytest.mark.parametrize("comes_first", ["ann", "bob"])
async def test_nor_does_one_of_them_get_the_only_result_that_was_saved(
    client: roost.Client, name: str, branches: str, comes_first: str
) -> None:
    payees, paid, heard = iter(["ann", comes_first]), list[str](), list[str]()

    def payment_to(payee: str) -> Any:
        def pay() -> str:
            paid.append(payee)
            return f"receipt of {payee}"

        return task(pay)

    def in_a_thread(_: Any) -> None:
        with ContextThreadPoolExecutor() as pool:
            heard.append(pool.submit(payment_to(next(payees))).result().result())
        interrupt("go on?")

    async def in_a_task(_: Any) -> None:
        async def branch() -> None:
            heard.append(await payment_to(next(payees))())

        await asyncio.gather(branch())
        interrupt("go on?")

    graph = chain(in_a_thread if branches == "threads" else in_a_task).compile(RoostSaver(client))
    call = "invoke" if branches == "threads" else "ainvoke"
    await run(graph, call, {"log": []}, thread(name))
    if comes_first == "ann":
        await run(graph, call, Command(resume="yes"), thread(name))
    else:
        with pytest.raises(roost.Rejected, match="CALL_IN_DOUBT"):
            await run(graph, call, Command(resume="yes"), thread(name))
    assert (paid, heard) == (["ann"], ["receipt of ann"] * (1 + (comes_first == "ann")))


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_a_nodes_own_line_of_code_may_capture_what_varies(
    client: roost.Client, name: str, call: str
) -> None:
    clock = itertools.count()

    def node(_: Any) -> Any:
        now = next(clock)
        return {"log": [task(lambda: now)().result(), interrupt("done?")]}

    graph = chain(node).compile(RoostSaver(client))
    await run(graph, call, {"log": []}, thread(name))
    await run(graph, call, Command(resume="yes"), thread(name))
    assert graph.get_state(thread(name)).values == {"log": [0, "yes"]}


def test_such_calls_of_one_branch_go_by_their_order(client: roost.Client, name: str) -> None:
    def node(_: Any) -> Any:
        calls = [task(lambda payee=payee: payee)() for payee in "ab"]
        log = [it.result() for it in calls]
        return interrupt("done?") and {"log": log}

    graph = chain(node).compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    assert graph.invoke(Command(resume="yes"), thread(name)) == {"log": ["a", "b"]}


UNLIKE: dict[str, list[Any]] = {
    "a model's class": [create_model(it, order=int)(order=7) for it in ("Refund", "Charge")],
    "a dataclass's": [make_dataclass(it, ["order"])(7) for it in ("Refund", "Charge")],
    "a named tuple's": [namedtuple(it, "order")(7) for it in ("Refund", "Charge")],  # type: ignore[arg-type]
    "an enum's": [enum.Enum(it, "ALL")(1) for it in ("Refund", "Charge")],  # type: ignore[operator]
    "that of a model's field": [
        create_model("Plan", step=kind)(step=kind(order=7))
        for kind in (create_model(it, order=int) for it in ("Refund", "Charge"))
    ],
    "a message's": [HumanMessage("Pay."), AIMessage("Pay.")],
    "what looks like a config": [{"configurable": {}, "price": it} for it in (10, 90_000)],
    "what looks like an untracked field": [{"quote": 10}, {"quote": 90_000}],
    "what looks like a managed field": [{"steps": 10}, {"steps": 90_000}],
    "an exception": [TimeoutError("slow"), PermissionError("stolen")],
    "a secret": [SecretStr("ann"), SecretStr("bob")],
    "a text that looks like another type": [None, "None"],
}


@pytest.mark.parametrize("difference", UNLIKE)
@pytest.mark.parametrize("code", ["QUESTION_CHANGED", "CALL_CHANGED"])
def test_unlike_values_do_not_pass_for_equal(
    client: roost.Client, name: str, difference: str, code: str
) -> None:
    class Quoted(State):
        quote: Annotated[int, UntrackedValue]
        steps: RemainingSteps

    def node(state: Any) -> None:
        value = [values.pop(0)]
        interrupt(value if code == "QUESTION_CHANGED" else task(repr_of)(value).result())

    def repr_of(value: object) -> str:
        return repr(value)

    first, second = UNLIKE[difference]
    values = [first, first, first, second]
    builder = StateGraph(Quoted).add_node(node).add_edge(START, "node")
    graph: Any = builder.compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    assert graph.invoke(Command(resume="yes"), thread(name)) == {"log": []}
    graph.invoke({"log": []}, thread(name))
    with pytest.raises(roost.Rejected, match=code):
        graph.invoke(Command(resume="yes"), thread(name))


def test_a_copy_of_the_state_may_lack_its_untracked_field(client: roost.Client, name: str) -> None:
    class Quoted(State):
        quote: Annotated[int, UntrackedValue]

    def node(state: Any) -> Any:
        return {"log": [task(lambda it: it["quote"])({**state}).result(), interrupt("done?")]}

    builder = StateGraph(Quoted).add_node(node).add_edge(START, "node")
    graph: Any = builder.compile(RoostSaver(client))
    graph.invoke({"log": [], "quote": 10}, thread(name))
    assert graph.invoke(Command(resume="yes"), thread(name)) == {"log": [10, "yes"]}


class Finding(BaseModel):
    source: Any


LOADED_AS_DICTS = {
    "artifact": ToolMessage("Found.", tool_call_id="1", artifact=[Document("Terms")]),
    "parsed": AIMessage("Found.", additional_kwargs={"parsed": Finding(source=1)}),
    "field": Finding(source=Document("Terms")),
}


@pytest.mark.parametrize("place", LOADED_AS_DICTS)
def test_a_record_that_is_loaded_as_a_dict_has_not_changed(
    client: roost.Client, name: str, place: str
) -> None:
    def node(state: Any) -> Any:
        found = ["Use this.", *state["log"]]
        return {"log": [task(lambda it: len(it))(found).result(), interrupt(found)]}

    graph = chain(node).compile(RoostSaver(client))
    graph.invoke({"log": [LOADED_AS_DICTS[place]]}, thread(name))
    assert graph.invoke(Command(resume="yes"), thread(name))["log"][1:] == [2, "yes"]
