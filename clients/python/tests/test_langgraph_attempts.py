"""Timeouts, retries and queues. `attempts.test.ts` tries the same in TypeScript."""

import asyncio
import threading
import time
from collections.abc import Callable
from typing import Any

import pytest
from conversation import thread
from disturbed import Disturbed
from graphs import Turns, turns
from langchain_core.tools import StructuredTool
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import RetryPolicy, TimeoutPolicy
from test_langgraph_durability import chain

import roost
from roost.langgraph import RoostSaver

RETRY = RetryPolicy(initial_interval=0, jitter=False)
Step = Callable[[], None]


def in_tasks(plan: Step, pay: Step) -> None:
    task(plan)().result()
    task(pay)().result()


def in_a_subgraph(plan: Step, pay: Step) -> None:
    chain(lambda _: plan(), lambda _: pay()).compile().invoke({"log": []})


def in_a_tool(plan: Step, pay: Step) -> None:
    plan()
    StructuredTool.from_function(pay, name="pay", description="Pays.").invoke({})


def of(node: Any, saver: RoostSaver, **options: Any) -> Any:
    builder = StateGraph(Turns).add_node("node", node, retry_policy=RETRY, **options)
    return builder.add_edge(START, "node").compile(saver)


@pytest.mark.parametrize("work", [in_tasks, in_a_subgraph])
@pytest.mark.parametrize("timeout", [1, TimeoutPolicy(idle_timeout=1)])
async def test_a_stalled_save_does_not_time_out_the_node_that_waits_for_it(
    client: roost.Client, name: str, work: Any, timeout: Any
) -> None:
    acts, stalls = list[str](), [1.5]

    async def node(_: Any) -> None:
        await asyncio.to_thread(work, lambda: acts.append("plan"), lambda: acts.append("pay"))

    saver = Disturbed(client, lambda _: time.sleep(stalls.pop() if acts and stalls else 0))
    await of(node, saver, timeout=timeout).ainvoke({"log": []}, thread(name))
    assert acts == ["plan", "pay"]


@pytest.mark.parametrize("work", [in_tasks, in_a_subgraph, in_a_tool])
async def test_nothing_starts_for_an_attempt_that_has_timed_out(
    client: roost.Client, name: str, work: Any
) -> None:
    acts, is_retried, has_ended = list[str](), threading.Event(), threading.Event()

    def plan() -> None:
        acts.append("plan")
        is_retried.wait(30)

    def steps() -> None:
        try:
            work(plan, lambda: acts.append("pay"))
        finally:
            has_ended.set()

    async def node(_: Any) -> Any:
        if not acts:
            await task(steps)()
        is_retried.set()
        return {"log": [await asyncio.to_thread(has_ended.wait, 30)]}

    state = await of(node, RoostSaver(client), timeout=1).ainvoke({"log": []}, thread(name))
    assert (state, acts) == ({"log": [True]}, ["plan"])


@pytest.mark.parametrize("is_async", [False, True])
async def test_a_node_is_not_retried_once_a_save_has_failed(
    client: roost.Client, name: str, is_async: bool
) -> None:
    saver, attempts = RoostSaver(client), list[None]()

    def node(state: Any) -> None:
        attempts.append(None)
        saver.delete_thread(name)
        try:
            turns(None).invoke(state)
        except Exception as error:
            raise ConnectionError from error

    graph, given = of(node, saver), ({"log": ["one"]}, thread(name))
    with pytest.raises(roost.Conflict):
        await graph.ainvoke(*given) if is_async else graph.invoke(*given)
    assert len(attempts) == 1
