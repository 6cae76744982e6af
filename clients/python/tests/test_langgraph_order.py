"""LangGraph names a node's tasks and subgraphs by the order of their calls."""

import asyncio
import itertools
from typing import Any

import pytest
from conversation import thread
from langgraph.func import entrypoint, task
from langgraph.types import Command, interrupt
from test_langgraph_durability import chain

import roost
from roost.langgraph import RoostSaver


@pytest.mark.parametrize("kind", ["tasks", "subgraphs"])
async def test_replies_in_another_order_do_not_swap_the_results_of_parallel_calls(
    async_client: roost.AsyncClient, name: str, monkeypatch: pytest.MonkeyPatch, kind: str
) -> None:
    send, delays = async_client._run, itertools.cycle([0.1, 0, 0.05, 0, 0])

    async def uneven(plan: Any) -> Any:
        return await asyncio.sleep(next(delays), await send(plan))

    async def times_ten(state: Any) -> Any:
        return {"log": [state["log"][-1] * 10]}

    monkeypatch.setattr(async_client, "_run", uneven)
    call: Any = task(times_ten) if kind == "tasks" else chain(times_ten).compile().ainvoke

    async def twice(item: int) -> Any:
        return (await call(await call({"log": [item]})))["log"][-1]

    @entrypoint(RoostSaver(async_client))
    async def flow(items: list[int]) -> Any:
        results = await asyncio.gather(*map(twice, items))
        return interrupt(results) and results

    await flow.ainvoke([1, 2, 3, 4, 5, 6], thread(name))
    assert await flow.ainvoke(Command(resume="yes"), thread(name)) == [*range(100, 700, 100)]


async def test_nor_do_branches_that_reach_their_calls_in_another_order(
    async_client: roost.AsyncClient, name: str
) -> None:
    quickest = iter([2, 1])

    @task
    async def times_ten(item: int) -> int:
        return item * 10

    @entrypoint(RoostSaver(async_client))
    async def flow(items: list[int]) -> Any:
        first, has_called = next(quickest), asyncio.Event()

        async def branch(item: int) -> int:
            if item != first:
                await has_called.wait()
            has_called.set()
            return await times_ten(item)

        results = await asyncio.gather(*map(branch, items))
        return interrupt(results) and results

    await flow.ainvoke([1, 2], thread(name))
    assert await flow.ainvoke(Command(resume="yes"), thread(name)) == [10, 20]
