"""Equal calls that differ only in hidden state. `twins.test.ts` tries the same in TypeScript."""

import asyncio
import contextlib
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any

import pytest
from conversation import thread
from langgraph.config import get_config
from langgraph.func import task
from langgraph.runtime import get_runtime
from langgraph.types import Command, interrupt
from test_langgraph_durability import chain

import roost
from roost.langgraph import RoostSaver

Work = Callable[[str], Any]
current_payee = ContextVar[str]("payee")


class Account:
    def __init__(self, payee: str) -> None:
        self.payee = payee


def hiding(kind: str, work: Work) -> Work:
    """Gives a function that has `work` done for a payee, whom no argument's data names."""
    by_account, by_callback = task(lambda it: work(it.payee)), task(lambda it: it())
    by_context = task(lambda: work(current_payee.get()))
    by_code = {"ann": task(lambda: work("ann")), "bob": task(lambda: work("bob"))}

    def subgraph(payee: Callable[[], Any]) -> Any:
        return chain(lambda _: {"log": [work(payee())]}).compile()

    configured = subgraph(lambda: get_config()["configurable"]["payee"])
    with_context = subgraph(lambda: get_runtime().context)

    async def last(graph: Any, **options: Any) -> Any:
        return (await graph.ainvoke({"log": []}, **options))["log"][-1]

    calls: dict[str, Work] = {
        "a captured variable": lambda it: task(lambda: work(it))(),
        "an object": lambda it: by_account(Account(it)),
        "a callback": lambda it: by_callback(lambda: work(it)),
        "a function's code": lambda it: by_code[it](),
        "a subgraph's nodes": lambda it: last(subgraph(lambda: it)),
        "a subgraph's config": lambda it: last(configured, config={"configurable": {"payee": it}}),
        "a subgraph's context": lambda it: last(with_context, context=it),
        "a context variable": lambda it: current_payee.set(it) and by_context(),
    }
    return calls[kind]


TASKS = ["a captured variable", "an object", "a callback", "a function's code"]
KINDS = [*TASKS, "a subgraph's nodes", "a subgraph's config", "a subgraph's context"]


async def resumed(
    client: roost.Client, name: str, call: Work, *orders: str, is_parallel: bool = True
) -> tuple[list[Any], str | None]:
    """Each run calls for its payees in turn. Gives what the second heard, and its refusal."""
    heard, turns = list[Any](), iter(orders)

    async def pay(payee: str) -> None:
        with contextlib.suppress(ConnectionError):
            heard.append((payee, await call(payee)))

    async def node(_: Any) -> None:
        heard.clear()
        for payee in next(turns).split():
            await (asyncio.create_task(pay(payee)) if is_parallel else pay(payee))
        interrupt("done?")

    graph = chain(node).compile(RoostSaver(client))
    await graph.ainvoke({"log": []}, thread(name))
    try:
        await graph.ainvoke(Command(resume="yes"), thread(name))
    except roost.Rejected as refusal:
        return heard, refusal.code
    return heard, None


@pytest.mark.parametrize("kind", KINDS)
async def test_branches_get_none_of_the_results_that_differ(
    client: roost.Client, name: str, kind: str
) -> None:
    ended = await resumed(client, name, hiding(kind, str), "ann bob", "bob ann")
    assert ended == ([], "CALL_IN_DOUBT")


@pytest.mark.parametrize("kind", KINDS)
async def test_nor_the_only_one_if_the_other_call_has_failed(
    client: roost.Client, name: str, kind: str
) -> None:
    def work(payee: str) -> None:
        if payee == "bob":
            raise ConnectionError

    ended = await resumed(client, name, hiding(kind, work), "ann bob", "bob ann")
    assert ended == ([], "CALL_IN_DOUBT")


@pytest.mark.parametrize("kind", TASKS)
async def test_they_get_results_that_are_all_equal(
    client: roost.Client, name: str, kind: str
) -> None:
    paid = list[str]()
    ended = await resumed(client, name, hiding(kind, paid.append), "ann bob", "bob ann")
    assert (ended, paid) == (([("bob", None), ("ann", None)], None), ["ann", "bob"])


async def test_but_a_branch_that_had_made_no_call_does_not(client: roost.Client, name: str) -> None:
    call = hiding("a captured variable", lambda _: "paid")
    assert await resumed(client, name, call, "ann bob", "cat ann bob") == ([], "CALL_IN_DOUBT")


@pytest.mark.parametrize("kind", KINDS)
async def test_one_line_of_code_gets_its_results_in_order(
    client: roost.Client, name: str, kind: str
) -> None:
    ended = await resumed(client, name, hiding(kind, str), "ann bob", "ann bob", is_parallel=False)
    assert ended == ([("ann", "ann"), ("bob", "bob")], None)


@pytest.mark.parametrize("kind", ["a task", "a subgraph"])
async def test_branches_whose_calls_differ_in_nothing_get_one_result_each(
    client: roost.Client, name: str, kind: str
) -> None:
    samples, model = iter("12"), Account("shared")
    draw = task(lambda _: {"log": [next(samples)]})
    graph = chain(lambda _: {"log": [next(samples)]}).compile()
    call: Work = lambda _: draw(model) if kind == "a task" else graph.ainvoke({"log": []})  # noqa: E731
    heard, refusal = await resumed(client, name, call, "ann bob", "bob ann")
    assert (sorted(it["log"] for _, it in heard), refusal) == ([["1"], ["2"]], None)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/saves_reorder_parallel_calls.md"
)
@pytest.mark.parametrize(
    ("kind", "before", "is_parallel"),
    [
        ("a captured variable", "ann bob", False),
        ("an object", "ann", True),
        ("a subgraph's nodes", "ann", True),
        ("a context variable", "ann bob", True),
    ],
)
async def test_no_call_gets_anothers_result(
    client: roost.Client, name: str, kind: str, before: str, is_parallel: bool
) -> None:
    call = hiding(kind, str)
    heard, _ = await resumed(client, name, call, before, "bob ann", is_parallel=is_parallel)
    assert all(payee == result for payee, result in heard)
