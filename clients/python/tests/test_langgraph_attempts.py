"""Timeouts, retries and queues. `attempts.test.ts` tries the same in TypeScript."""

import asyncio
import random
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any

import pytest
from conversation import thread
from disturbed import Disturbed
from graphs import Turns, turns
from langchain_core.tools import StructuredTool
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.config import get_config
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.pregel import _retry
from langgraph.types import RetryPolicy, TimeoutPolicy
from test_langgraph_durability import chain
from test_langgraph_durability import run as run_by

import roost
from roost.langgraph import RoostSaver, _timeouts

RETRY = RetryPolicy(initial_interval=0, jitter=False)
Step = Callable[[], None]


class HeldTime:
    """The time that timeouts see. Only a test moves it, so a busy machine times nothing out."""

    now = 0.0

    def monotonic(self) -> float:
        return self.now

    time = monotonic


@pytest.fixture
def held(monkeypatch: pytest.MonkeyPatch) -> HeldTime:
    held = HeldTime()
    for module in (_retry, _timeouts):
        monkeypatch.setattr(module, "time", held)
    return held


def in_tasks(plan: Step, pay: Step) -> None:
    task(plan)().result()
    task(pay)().result()


def in_a_subgraph(plan: Step, pay: Step) -> None:
    chain(lambda _: plan(), lambda _: pay()).compile().invoke({"log": []})


def in_a_subagent(plan: Step, pay: Step) -> None:
    inherited = get_config()["configurable"]
    own = {**inherited, "thread_id": inherited["thread_id"] + "-own"}
    chain(lambda _: plan(), lambda _: pay()).compile().invoke({"log": []}, {"configurable": own})


def tool_of(pay: Step) -> StructuredTool:
    return StructuredTool.from_function(pay, name="pay", description="Pays.")


def in_a_tool(plan: Step, pay: Step) -> None:
    plan()
    tool_of(pay).invoke({})


def of(node: Any, saver: RoostSaver, **options: Any) -> Any:
    builder = StateGraph(Turns).add_node("node", node, retry_policy=RETRY, **options)
    return builder.add_edge(START, "node").compile(saver)


@pytest.mark.parametrize("work", [in_tasks, in_a_subgraph])
@pytest.mark.parametrize("timeout", [1, TimeoutPolicy(idle_timeout=1)])
async def test_a_stalled_save_does_not_time_out_the_node_that_waits_for_it(
    client: roost.Client, name: str, held: HeldTime, work: Any, timeout: Any
) -> None:
    acts, stalls = list[str](), [1.5]

    async def node(_: Any) -> None:
        await asyncio.to_thread(work, lambda: acts.append("plan"), lambda: acts.append("pay"))

    def stall(_: int) -> None:
        if acts and stalls:
            held.now += stalls[0]
            time.sleep(stalls.pop())

    saver = Disturbed(client, stall)
    await of(node, saver, timeout=timeout).ainvoke({"log": []}, thread(name))
    assert acts == ["plan", "pay"]


@pytest.mark.parametrize("work", [in_tasks, in_a_subgraph, in_a_subagent, in_a_tool])
@pytest.mark.parametrize("unwinds_slowly", [False, True])
async def test_nothing_starts_for_an_attempt_that_has_timed_out(
    client: roost.Client, name: str, held: HeldTime, work: Any, unwinds_slowly: bool
) -> None:
    acts, is_retried, has_ended = list[str](), threading.Event(), threading.Event()

    def plan() -> None:
        acts.append("plan")
        held.now += 1
        is_retried.wait(60)

    def steps() -> None:
        try:
            work(plan, lambda: acts.append("pay"))
        finally:
            has_ended.set()

    async def node(_: Any) -> Any:
        if not acts:
            try:
                await task(steps)()
            finally:
                await asyncio.to_thread(has_ended.wait, 60 if unwinds_slowly else 0)
        is_retried.set()
        return {"log": [await asyncio.to_thread(has_ended.wait, 60)]}

    state = await of(node, RoostSaver(client), timeout=1).ainvoke({"log": []}, thread(name))
    assert (state, acts) == ({"log": [True]}, ["plan"])


async def cancel(graph: Any, name: str, once: threading.Event) -> None:
    run = asyncio.create_task(graph.ainvoke({"log": []}, thread(name)))
    assert await asyncio.to_thread(once.wait, 60)
    run.cancel()
    with pytest.raises(asyncio.CancelledError):
        await run


@pytest.mark.parametrize("work", [in_a_subgraph, in_a_subagent, in_a_tool])
async def test_nothing_starts_after_a_cancelled_run_has_ended(
    client: roost.Client, name: str, work: Any
) -> None:
    has_begun, is_over, has_paid, has_ended = (threading.Event() for _ in range(4))

    def plan() -> None:
        has_begun.set()
        is_over.wait(60)

    def node(_: Any) -> None:
        try:
            work(plan, lambda: has_paid.set())
        finally:
            has_ended.set()

    await cancel(of(node, RoostSaver(client)), name, has_begun)
    is_over.set()
    assert await asyncio.to_thread(has_ended.wait, 60)
    assert not has_paid.is_set()


async def test_a_cancelled_node_starts_no_tool_but_its_own_timeout_is_no_cancellation(
    client: roost.Client, name: str
) -> None:
    acts, has_begun = list[str](), threading.Event()

    async def wait_and(act: str) -> None:
        try:
            await asyncio.Event().wait()
        finally:
            await tool_of(lambda: acts.append(act)).ainvoke({})

    async def node(_: Any) -> None:
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0):
                await wait_and("plan")
        has_begun.set()
        await wait_and("pay")

    await cancel(of(node, RoostSaver(client)), name, has_begun)
    assert acts == ["plan"]


@pytest.mark.parametrize("is_async", [False, True])
async def test_a_queue_that_a_cancelled_node_began_serves_jobs_that_bring_their_config(
    client: roost.Client, name: str, is_async: bool
) -> None:
    jobs, workers, has_begun = asyncio.Queue[Any](), list[Any](), threading.Event()
    acts = list[str]()
    pay = tool_of(lambda: acts.append("pay"))

    async def serve() -> None:
        config = await jobs.get()
        await pay.ainvoke({}, config) if is_async else pay.invoke({}, config)

    async def node(_: Any) -> None:
        if not workers:
            workers.append(asyncio.create_task(serve()))
            has_begun.set()
            await asyncio.Event().wait()
        jobs.put_nowait(get_config())
        await workers[0]

    await cancel(graph := of(node, RoostSaver(client)), name, has_begun)
    await graph.ainvoke({"log": []}, thread(f"{name}-other"))
    assert acts == ["pay"]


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


async def test_nor_do_the_saves_of_a_graph_with_a_new_config_time_a_node_out(
    client: roost.Client, name: str, held: HeldTime
) -> None:
    attempts = list[None]()

    def stall(count: int) -> None:
        if count == 0:
            held.now += 1
            time.sleep(0.3)

    async def node(_: Any) -> None:
        attempts.append(None)
        await inner.ainvoke({"log": []}, thread(f"{name}-{len(attempts)}"))

    inner = turns(Disturbed(client, stall))
    await of(node, RoostSaver(client), timeout=0.05).ainvoke({"log": []}, thread(name))
    assert len(attempts) == 1


async def test_a_run_waits_for_its_saves_however_often_it_is_cancelled(
    client: roost.Client, name: str
) -> None:
    is_saving, may_save = threading.Event(), threading.Event()

    def stall(_: int) -> None:
        is_saving.set()
        may_save.wait(60)

    saver = Disturbed(client, stall)
    run = asyncio.create_task(turns(saver).ainvoke({"log": ["one"]}, thread(name)))
    assert await asyncio.to_thread(is_saving.wait, 60)
    for _ in range(5):
        run.cancel()
        await asyncio.wait([run], timeout=0.02)
    has_waited = not run.done()
    may_save.set()
    with pytest.raises(asyncio.CancelledError):
        await run
    assert (has_waited, saver.ended) == (True, saver.begun)
    await turns(saver).ainvoke({"log": ["two"]}, thread(name))


async def test_a_subgraph_saves_nothing_after_its_cancelled_run_has_ended(
    client: roost.Client, name: str
) -> None:
    saver, returned = RoostSaver(client), list[Any]()
    has_begun, is_over, has_ended = (threading.Event() for _ in range(3))

    def plan(_: Any) -> None:
        has_begun.set()
        is_over.wait(60)

    def node(state: Any) -> None:
        try:
            returned.append(chain(plan).compile().invoke(state))
        finally:
            has_ended.set()

    await cancel(of(node, saver), name, has_begun)
    database = client.database(saver.database_name(name))
    txid = database.execute("SELECT 1").txid
    is_over.set()
    assert await asyncio.to_thread(has_ended.wait, 60)
    assert (database.execute("SELECT 1").txid, returned) == (txid, [])


async def test_work_that_a_cancelled_node_detached_starts_no_tool(
    client: roost.Client, name: str
) -> None:
    has_begun, is_over, detached, acts = threading.Event(), asyncio.Event(), [], list[str]()

    async def pay() -> None:
        await is_over.wait()
        tool_of(lambda: acts.append("pay")).invoke({})

    async def node(_: Any) -> None:
        detached.append(asyncio.create_task(pay()))
        has_begun.set()
        await asyncio.Event().wait()

    await cancel(of(node, RoostSaver(client)), name, has_begun)
    is_over.set()
    await asyncio.gather(*detached, return_exceptions=True)
    assert acts == []


@pytest.mark.filterwarnings("ignore:.*step_timeout")
@pytest.mark.parametrize("call", ["invoke", "ainvoke", "stream", "astream"])
@pytest.mark.parametrize("work", [in_tasks, in_a_subgraph])
async def test_a_stalled_save_does_not_count_in_a_steps_timeout(
    client: roost.Client, name: str, call: str, work: Any
) -> None:
    acts, stalls = list[str](), [3]

    def stall(_: int) -> None:
        if acts and stalls:
            time.sleep(stalls.pop())

    saver = Disturbed(client, stall)
    graph = of(lambda _: work(lambda: acts.append("plan"), lambda: acts.append("pay")), saver)
    graph.step_timeout = 0.5
    await run_by(graph, call, {"log": []}, thread(name))
    assert acts == ["plan", "pay"]


@pytest.mark.filterwarnings("ignore:.*step_timeout")
@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_nor_does_the_save_of_an_error_before_its_handler(
    client: roost.Client, name: str, call: str
) -> None:
    stalls = list[int]()

    def node(_: Any) -> None:
        stalls.append(3)
        raise LookupError

    def handle(_: Any) -> Any:
        time.sleep(0.05)
        return {"log": ["handled"]}

    saver = Disturbed(client, lambda _: time.sleep(stalls.pop() if stalls else 0))
    graph = of(node, saver, error_handler=handle)
    graph.step_timeout = 1
    await run_by(graph, call, {"log": []}, thread(name))
    assert graph.get_state(thread(name)).values == {"log": ["handled"]}


@pytest.mark.filterwarnings("ignore:.*step_timeout")
@pytest.mark.parametrize("call", ["invoke", "ainvoke", "stream", "astream"])
async def test_a_step_that_is_slow_itself_still_meets_its_timeout(
    client: roost.Client, name: str, call: str
) -> None:
    def node(_: Any) -> None:
        in_tasks(lambda: None, lambda: None)
        time.sleep(3)

    graph = of(node, RoostSaver(client))
    graph.step_timeout = 0.1
    with pytest.raises(TimeoutError):
        await run_by(graph, call, {"log": []}, thread(name))


@pytest.mark.filterwarnings("ignore:.*step_timeout")
async def test_so_does_one_whose_tasks_are_always_waiting_for_a_save(
    client: roost.Client, name: str
) -> None:
    async def is_ready() -> bool:
        return False

    async def poll(_: Any) -> None:
        while not await task(is_ready)():
            pass

    graph = of(poll, Disturbed(client, lambda _: time.sleep(0.2)))
    graph.step_timeout = 3
    running = asyncio.create_task(graph.ainvoke({"log": []}, thread(name)))
    await asyncio.wait([running], timeout=40)
    assert not running.cancel()
    assert isinstance(running.exception(), TimeoutError)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/subgraph_stores_whole_list.md"
)
def test_a_subgraph_stores_only_what_it_adds_to_its_parents_list(
    client: roost.Client, name: str
) -> None:
    def node(state: Any) -> None:
        turns(None).invoke(state)

    def size() -> Any:
        stored = "SELECT data FROM pieces UNION ALL SELECT data FROM writes"
        query = f"SELECT total(length(data)) FROM ({stored})"
        return client.database(saver.database_name(name)).execute(query).rows[0][0]

    graph = of(node, saver := RoostSaver(client))
    graph.invoke({"log": [random.Random(0).randbytes(100_000)]}, thread(name))
    before = size()
    graph.invoke({"log": ["more"]}, thread(name))
    assert size() - before < 50_000


def test_writes_that_grow_while_they_are_serialized_are_saved(
    client: roost.Client, name: str
) -> None:
    writes = deque([("log", ["result"])])

    class Racing(JsonPlusSerializer):
        def dumps_typed(self, obj: Any) -> tuple[str, bytes]:
            writes.append(("log", ["late"]))
            return super().dumps_typed(obj)

    graph = of(lambda _: None, saver := RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    config = graph.get_state(thread(name)).config
    RoostSaver(client, serde=Racing()).put_writes(config, writes, "task")
    saved = saver.get_tuple(config)
    assert saved is not None
    assert saved.pending_writes == [("task", "log", ["result"])]
