"""No node or tool runs on state that is not saved, however the graph is built or called."""

import asyncio
import contextlib
import operator
import threading
import time
from collections.abc import Callable
from typing import Annotated, Any, TypedDict

import anyio
import pytest
from conversation import thread
from langchain_core.language_models.fake_chat_models import GenericFakeChatModel
from langchain_core.messages import AIMessage
from langchain_core.tools import StructuredTool
from langgraph.cache.memory import InMemoryCache
from langgraph.checkpoint.base import BaseCheckpointSaver
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.prebuilt import create_react_agent
from langgraph.types import CachePolicy, Command, Send, interrupt
from proxy import Proxy

import roost
from roost.langgraph import RoostSaver

pytestmark = pytest.mark.filterwarnings("ignore:.*(v3|astream_log|create_react_agent)")

Tool = Callable[[], object]
CALLS = ["invoke", "ainvoke", "stream", "astream", "events", "v3", "async v3", "log", "batch"]


class State(TypedDict):
    log: Annotated[list[Any], operator.add]


async def run(graph: Any, call: str, given: Any, config: Any, **options: Any) -> None:
    match call:
        case "invoke":
            graph.invoke(given, config, **options)
        case "ainvoke":
            await graph.ainvoke(given, config, **options)
        case "batch":
            graph.batch([given], config, **options)
        case "stream":
            list(graph.stream(given, config, stream_mode="messages", subgraphs=True, **options))
        case "astream":
            _ = [it async for it in graph.astream(given, config, **options)]
        case "events":
            _ = [it async for it in graph.astream_events(given, config, **options)]
        case "log":
            _ = [it async for it in graph.astream_log(given, config, **options)]
        case "v3":
            _ = graph.stream_events(given, config, version="v3", **options).output
        case _:
            await (await graph.astream_events(given, config, version="v3", **options)).output()


def chain(*nodes: Any) -> Any:
    named = [(f"node{number}", node) for number, node in enumerate(nodes)]
    return StateGraph(State).add_sequence(named).add_edge(START, "node0")


def plan(_: object) -> State:
    return {"log": ["PLAN"]}


def in_tasks(saver: Any, tool: Tool) -> Any:
    return entrypoint(saver)(lambda _: (task(plan)(0).result(), task(lambda: tool())().result()))


def in_a_fan_out(saver: Any, tool: Tool) -> Any:
    builder = chain(plan).add_node("tool", lambda _: tool())
    return builder.add_conditional_edges("node0", lambda _: [Send("tool", {})] * 3).compile(saver)


def in_an_error_handler(saver: Any, tool: Tool) -> Any:
    def fail(state: State) -> None:
        raise ValueError("PLAN")

    builder: Any = StateGraph(State).add_edge(START, "fail")
    return builder.add_node(fail, error_handler=lambda _: tool()).compile(saver)


def in_a_prebuilt_agent(saver: Any, tool: Tool) -> Any:
    call = AIMessage("PLAN", tool_calls=[{"name": "pay", "args": {}, "id": "call"}])
    model = GenericFakeChatModel(messages=iter([call, "Paid."]), disable_streaming=True)
    pay = StructuredTool.from_function(lambda: tool(), name="pay", description="Pays.")
    return create_react_agent(lambda *_: model, [pay], checkpointer=saver)


# Each makes a PLAN, and then calls the tool.
GRAPHS: dict[str, Callable[[Any, Tool], Any]] = {
    "nodes": lambda saver, tool: chain(plan, lambda _: tool()).compile(saver),
    "subgraph": lambda saver, tool: chain(chain(plan, lambda _: tool()).compile()).compile(saver),
    "after a subgraph": lambda saver, tool: chain(
        lambda state: chain(plan).compile().invoke(state) and tool()
    ).compile(saver),
    "tasks": in_tasks,
    "after a task": lambda saver, tool: entrypoint(saver)(
        lambda _: (task(plan)(0).result(), tool())
    ),
    "fan-out": in_a_fan_out,
    "error handler": in_an_error_handler,
    "prebuilt": in_a_prebuilt_agent,
}


class Slow(RoostSaver):
    """Holds back each save of a PLAN, and then passes it on or fails it."""

    fails = False
    has_saved = False

    def put(self, config: Any, checkpoint: Any, *args: Any, **kwargs: Any) -> Any:
        with self._holding(checkpoint):
            return super().put(config, checkpoint, *args, **kwargs)

    def put_writes(self, config: Any, writes: Any, *args: Any, **kwargs: Any) -> None:
        with self._holding(writes):
            super().put_writes(config, writes, *args, **kwargs)

    async def aput(self, *args: Any, **kwargs: Any) -> Any:
        return await asyncio.to_thread(self.put, *args, **kwargs)

    async def aput_writes(self, *args: Any, **kwargs: Any) -> None:
        await asyncio.to_thread(self.put_writes, *args, **kwargs)

    @contextlib.contextmanager
    def _holding(self, saved: object) -> Any:
        if is_a_plan := "PLAN" in str(saved):
            time.sleep(0.03)
            if self.fails:
                raise ConnectionError
        yield
        self.has_saved |= is_a_plan


async def check_that_the_tool_waits(
    client: roost.Client, name: str, build: Any, call: str, given: Any, **options: Any
) -> None:
    saver, calls = Slow(client), list[bool]()

    def tool() -> None:
        calls.append(saver.has_saved)

    saver.fails = True
    with pytest.raises(ConnectionError):
        await run(build(saver, tool), call, given, thread(f"{name}-failed"), **options)
    assert calls == []
    saver.fails = False
    await run(build(saver, tool), call, given, thread(name), **options)
    assert set(calls) == {True}


@pytest.mark.parametrize(
    ("graph", "call"),
    [*((graph, call) for graph in GRAPHS for call in CALLS[:2])]
    + [(graph, call) for graph in ("subgraph", "tasks") for call in CALLS[2:]],
)
async def test_a_tool_runs_only_once_its_plan_is_saved(
    client: roost.Client, name: str, graph: str, call: str
) -> None:
    given = {"log": [], "messages": ["Pay."]}
    await check_that_the_tool_waits(client, name, GRAPHS[graph], call, given)


@pytest.mark.parametrize("call", CALLS[:2])
@pytest.mark.parametrize("durability", [None, "sync"])
async def test_an_entrypoint_runs_only_once_its_input_is_saved(
    client: roost.Client, name: str, call: str, durability: str | None
) -> None:
    def build(saver: Any, tool: Tool) -> Any:
        return entrypoint(saver)(lambda _: tool())

    await check_that_the_tool_waits(client, name, build, call, "PLAN", durability=durability)


@pytest.mark.parametrize("call", CALLS[:2])
async def test_a_tool_also_waits_for_a_result_that_came_from_a_cache(
    client: roost.Client, name: str, call: str
) -> None:
    cached: Any = task(cache_policy=CachePolicy())
    cache, cached_plan = InMemoryCache[Any](), cached(plan)
    entrypoint(cache=cache)(lambda _: cached_plan(0).result()).invoke(0)

    def build(saver: Any, tool: Tool) -> Any:
        return entrypoint(saver, cache=cache)(lambda _: (cached_plan(0).result(), tool()))

    await check_that_the_tool_waits(client, name, build, call, 0)


async def test_a_tool_also_waits_behind_a_saver_that_wraps_ours(
    client: roost.Client, name: str
) -> None:
    def build(saver: Any, tool: Tool) -> Any:
        wrapper = BaseCheckpointSaver[str]()
        for method in ("get_tuple", "put", "put_writes", "get_next_version"):
            setattr(wrapper, method, getattr(saver, method))
        return GRAPHS["nodes"](wrapper, tool)

    await check_that_the_tool_waits(client, name, build, "invoke", {"log": []})


def test_a_run_of_another_saver_does_not_wait(name: str) -> None:
    has_run = threading.Event()
    saver: Any = InMemorySaver()
    put = saver.put

    def put_after_the_tool(*args: Any) -> Any:
        assert has_run.wait(30)
        return put(*args)

    saver.put = put_after_the_tool
    graph = GRAPHS["subgraph"](saver, has_run.set)
    graph.invoke({"log": []}, thread(name))


@pytest.mark.parametrize("call", CALLS[:2])
@pytest.mark.parametrize("shape", ["node", "subgraph", "entrypoint"])
@pytest.mark.parametrize("resume", ["an answer", "an answer by id", "a retry"])
async def test_of_two_workers_that_resume_from_one_read_only_one_runs_the_tool(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    call: str,
    shape: str,
    resume: str,
) -> None:
    payers = []

    def worker(client: roost.Client, payer: str) -> Any:
        def pay(_: Any) -> None:
            if resume != "a retry" or payer == "first":
                interrupt("pay?")
            payers.append(payer)

        if shape == "entrypoint":
            return entrypoint(RoostSaver(client))(pay)
        return chain(pay if shape == "node" else chain(pay).compile()).compile(RoostSaver(client))

    [asked] = worker(client, "first").invoke({"log": []}, thread(name))["__interrupt__"]
    answer = {asked.id: "yes"} if "id" in resume else "yes"
    given: Any = None if resume == "a retry" else Command(resume=answer)
    fast = worker(client, "fast")
    proxy.after_each = lambda: len(proxy.seen) == 1 and fast.invoke(given, thread(name))
    with pytest.raises(roost.Conflict):
        await run(worker(proxied, "slow"), call, given, thread(name))
    assert payers == ["fast"]


@pytest.mark.parametrize("call", CALLS[:2])
async def test_tasks_that_wait_for_their_saves_leave_room_for_those_and_are_saved_once(
    proxied: roost.Client, proxy: Proxy, name: str, call: str
) -> None:
    double = task(lambda n: 2 * n)
    graph: Any = entrypoint(RoostSaver(proxied))(
        lambda count: sum(it.result() for it in [double(n) for n in range(count)])
    )
    await run(graph, call, 8, {**thread(name), "max_concurrency": 2})
    assert len(proxy.seen) <= 1 + 2 + 9, "a read, two checkpoints and each task's writes"
    assert sum(it.body.count(b'"__return__"') for it in proxy.seen) == 8
    assert graph.get_state(thread(name)).values == 56


def cancelled_in_a_save(client: roost.Client, cancel: Callable[[], object]) -> Any:
    class Cancelling(RoostSaver):
        async def aput(self, config: Any, checkpoint: Any, *args: Any, **kwargs: Any) -> Any:
            if "PLAN" in str(checkpoint):
                cancel()
                await asyncio.sleep(0.05)
            return await super().aput(config, checkpoint, *args, **kwargs)

    return chain(plan).compile(Cancelling(client))


@pytest.mark.parametrize("durability", [None, "sync", "async"])
async def test_a_run_that_is_cancelled_in_a_save_finishes_the_save_and_stays_cancelled(
    client: roost.Client, name: str, durability: str | None
) -> None:
    graph = cancelled_in_a_save(client, lambda: running.cancel())
    running = asyncio.create_task(graph.ainvoke({"log": []}, thread(name), durability=durability))
    with pytest.raises(asyncio.CancelledError):
        await running
    assert graph.get_state(thread(name)).metadata["step"] == 1


async def test_so_does_one_whose_anyio_scope_is_cancelled(client: roost.Client, name: str) -> None:
    graph = cancelled_in_a_save(client, (scope := anyio.CancelScope()).cancel)
    with scope:
        await graph.ainvoke({"log": []}, thread(name))
    assert scope.cancelled_caught
    assert graph.get_state(thread(name)).metadata["step"] == 1
