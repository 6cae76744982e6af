"""A run whose save fails raises that error, however the run ends."""

import asyncio
import contextlib
import functools
import threading
import time
from typing import Any

import pytest
from conversation import thread
from graphs import Turns, asking, turns
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.config import get_stream_writer
from langgraph.errors import GraphInterrupt
from langgraph.graph import START, StateGraph
from langgraph.pregel._loop import SyncPregelLoop
from langgraph.types import Command, Durability, RetryPolicy, interrupt
from proxy import FORBIDDEN, Proxy

import roost
from roost.langgraph import RoostSaver

pytestmark = pytest.mark.usefixtures("lapsing_leases")


def with_a_subgraph(client: roost.Client, retry: RetryPolicy | None = None, **options: Any) -> Any:
    def ask(state: Turns) -> Turns:
        return {"log": [] if options else [interrupt("first?"), interrupt("second?")]}

    inner = StateGraph(Turns).add_node(ask).add_edge(START, "ask").compile(**options)
    outer = StateGraph(Turns).add_node("in", inner, retry_policy=retry)
    return outer.add_edge(START, "in").compile(RoostSaver(client))


@pytest.mark.parametrize("retry", [None, RetryPolicy(initial_interval=0, jitter=False)])
@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
def test_a_run_whose_subgraph_could_not_save_its_answer_does_not_show_the_next_question(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    durability: Durability,
    retry: RetryPolicy | None,
) -> None:
    fast, slow = with_a_subgraph(client), with_a_subgraph(proxied, retry)
    [asked] = fast.invoke({"log": []}, thread(name))["__interrupt__"]

    def overtake() -> None:
        # The subgraph has been read, and has saved nothing yet.
        if len(proxy.seen) == 3:
            fast.invoke(None, thread(name))

    proxy.after_each = overtake
    with pytest.raises(roost.Conflict):
        slow.invoke(Command(resume={asked.id: "slow"}), thread(name), durability=durability)
    assert slow.invoke(Command(resume="next"), thread(name))["log"] == ["slow", "next"]


@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_a_run_whose_subgraph_could_not_save_does_not_stop_quietly_at_its_breakpoint(
    proxied: roost.Client, proxy: Proxy, name: str, durability: Durability
) -> None:
    graph = with_a_subgraph(proxied, interrupt_after=["ask"])
    graph.invoke({"log": []}, thread(name), interrupt_before=["in"])
    proxy.seen.clear()

    def refuse_the_subgraphs_saves() -> None:
        if len(proxy.seen) == 2:
            proxy.faults = [FORBIDDEN] * (1 if durability == "exit" else 99)

    proxy.after_each = refuse_the_subgraphs_saves
    with pytest.raises(roost.Rejected):
        graph.invoke(None, thread(name), durability=durability)


class Unlucky(RoostSaver):
    """Loses the innermost graph's save after its first node."""

    def _thread_of(self, config: Any) -> Any:
        thread = super()._thread_of(config)
        put = thread.put

        def fail(config: Any, checkpoint: Any, metadata: Any, versions: Any) -> Any:
            if "|" in config["configurable"]["checkpoint_ns"] and metadata["step"] == 1:
                raise roost.Rejected("TOKEN_EXPIRED", "the token has expired")
            return put(config, checkpoint, metadata, versions)

        thread.put = fail  # type: ignore[method-assign, assignment]
        return thread


def test_no_error_handler_takes_the_error_of_a_subgraphs_save(
    client: roost.Client, name: str
) -> None:
    def work(state: Turns) -> Turns:
        return {"log": ["done"]}

    inner = StateGraph(Turns).add_node(work).add_edge(START, "work").compile()
    middle = StateGraph(Turns).add_node("in", inner).add_edge(START, "in").compile()
    outer = StateGraph(Turns).add_node("in", middle, error_handler=work).add_edge(START, "in")
    with pytest.raises(roost.Rejected):
        outer.compile(Unlucky(client)).invoke({"log": []}, thread(name), durability="sync")


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("stop", ["interrupt_after", "interrupt_before", "command"])
async def test_no_way_out_of_a_nested_subgraph_drops_the_error_of_its_last_save(
    client: roost.Client, name: str, durability: Durability, stop: str
) -> None:
    inner = StateGraph(Turns).add_node("first", lambda _: {"log": ["first"]})
    inner.add_node("second", lambda _: Command(graph=Command.PARENT, update={"log": ["second"]}))
    options: dict[str, Any] = {stop: ["first" if stop == "interrupt_after" else "second"]}
    inner.add_edge(START, "first").add_edge("first", "second")
    graph: Any = inner.compile() if stop == "command" else inner.compile(**options)
    for saver in (None, Unlucky(client)):
        graph = StateGraph(Turns).add_node("in", graph).add_edge(START, "in").compile(saver)
    with pytest.raises(roost.Rejected):
        graph.invoke({"log": []}, thread(name), durability=durability)
    with pytest.raises(roost.Rejected):
        await graph.ainvoke({"log": []}, thread(f"{name}-async"), durability=durability)


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
async def test_nor_the_error_of_a_state_that_cannot_be_serialized(
    client: roost.Client, name: str, durability: Durability
) -> None:
    inner = StateGraph(Turns).add_node("first", lambda _: {"log": [object()]})
    stopping = inner.add_edge(START, "first").compile(interrupt_after=["first"])
    outer = StateGraph(Turns).add_node("in", stopping).add_edge(START, "in")
    graph: Any = outer.compile(RoostSaver(client))
    with pytest.raises(TypeError):
        graph.invoke({"log": []}, thread(name), durability=durability)
    with pytest.raises(TypeError):
        await graph.ainvoke({"log": []}, thread(f"{name}-async"), durability=durability)


@pytest.mark.parametrize("taker", ["handler", "except"])
@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("is_async", [False, True])
async def test_a_node_that_takes_its_subgraphs_conflict_does_not_hide_the_other_workers_answer(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    taker: str,
    durability: Durability,
    is_async: bool,
) -> None:
    inner, handled = asking(client, Turns).builder.compile(), []

    def handle(state: Turns) -> Turns:
        handled.append(state)
        return {"log": ["gave up"]}

    def call(state: Turns) -> Any:
        try:
            return inner.invoke(state)
        except GraphInterrupt:
            raise
        except Exception:
            if taker == "handler":
                raise
            return {"log": ["gave up"]}

    def overtake() -> None:
        # The subgraph has been read, and has saved nothing yet.
        if len(proxy.seen) == 3:
            fast.invoke(None, thread(name))

    outer = StateGraph(Turns).add_node(call, error_handler=handle).add_edge(START, "call")
    fast: Any = outer.compile(RoostSaver(client))
    slow: Any = outer.compile(RoostSaver(proxied))
    [asked] = fast.invoke({"log": []}, thread(name))["__interrupt__"]
    proxy.after_each = overtake
    invoke: Any = slow.ainvoke if is_async else functools.partial(asyncio.to_thread, slow.invoke)
    with pytest.raises(roost.Conflict):
        await invoke(Command(resume={asked.id: "slow"}), thread(name), durability=durability)
    assert slow.invoke(Command(resume="next"), thread(name))["log"] == ["slow", "next"]
    assert handled == []


def test_a_subgraph_that_could_not_be_read_is_not_begun_again_by_a_retry(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    def refuse_the_subgraphs_read() -> None:
        if len(proxy.seen) == 1:
            proxy.faults = [FORBIDDEN]

    graph = with_a_subgraph(proxied, RetryPolicy(initial_interval=0, jitter=False))
    graph.invoke({"log": []}, thread(name))
    [second] = graph.invoke(Command(resume="one"), thread(name))["__interrupt__"]
    proxy.seen.clear()
    proxy.after_each = refuse_the_subgraphs_read
    with pytest.raises(roost.Rejected):
        graph.invoke(Command(resume={second.id: "two"}), thread(name), durability="exit")
    assert graph.invoke(Command(resume={second.id: "two"}), thread(name))["log"] == ["one", "two"]


def test_a_stream_does_not_show_a_question_that_it_could_not_save(
    client: roost.Client, name: str
) -> None:
    fast = asking(client, Turns)
    slow = asking(client, Turns, lambda: fast.invoke(None, thread(name)))
    fast.invoke({"log": []}, thread(name))
    chunks = slow.stream(Command(resume="slow"), thread(name), durability="exit")
    with pytest.raises(roost.Conflict):
        next(chunks)


def test_a_stream_that_is_closed_raises_the_error_of_its_last_save(
    client: roost.Client, name: str
) -> None:
    saver, is_read = RoostSaver(client), threading.Event()

    def model() -> None:
        get_stream_writer()("thinking")
        assert is_read.wait(30)
        saver.delete_thread(name)

    chunks = turns(saver, model).stream({"log": []}, thread(name), stream_mode="custom")
    assert next(chunks) == "thinking"
    is_read.set()
    with pytest.raises(roost.Conflict):
        chunks.close()


def test_a_node_may_handle_the_failure_of_a_graph_that_has_a_thread_of_its_own(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    def call(state: Turns) -> Any:
        proxy.faults = [FORBIDDEN]
        with pytest.raises(roost.Rejected):
            child.invoke({"log": []}, thread(f"{name}-child"))
        return child.invoke({"log": []}, thread(f"{name}-child"))

    child = turns(RoostSaver(proxied))
    graph = StateGraph(Turns).add_node(call).add_edge(START, "call").compile(RoostSaver(client))
    assert (
        graph.invoke({"log": []}, thread(name)) == child.get_state(thread(f"{name}-child")).values
    )


def test_a_run_that_nothing_watches_is_refused(
    client: roost.Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("langgraph.pregel.main.SyncPregelLoop", SyncPregelLoop)
    with pytest.raises(RuntimeError, match="does not support this version"):
        turns(RoostSaver(client)).invoke({"log": []}, thread(name))


def test_a_graph_of_another_saver_still_says_that_it_needs_a_thread() -> None:
    with pytest.raises(ValueError, match="Checkpointer requires"):
        turns(InMemorySaver()).invoke({"log": []})


def test_a_stream_that_is_left_open_ends_quietly_with_its_event_loop(
    caplog: pytest.LogCaptureFixture,
) -> None:
    async def begin() -> None:
        await anext(chunks)

    chunks = turns(InMemorySaver()).astream({"log": []}, thread("left open"))
    asyncio.run(begin())
    assert caplog.text == ""


@pytest.mark.filterwarnings("ignore:.*(v3|astream_log)")
@pytest.mark.parametrize("kind", ["v2", "v3", "v3, sync", "v3, while read", "log"])
@pytest.mark.parametrize("durability", [None, "async", "exit"])
@pytest.mark.parametrize("is_overtaken", [False, True])
async def test_closing_a_stream_of_events_waits_for_its_saves_and_raises_their_failure(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    kind: str,
    durability: Durability | None,
    is_overtaken: bool,
) -> None:
    def asking(client: roost.Client) -> Any:
        builder = StateGraph(Turns).add_edge(START, "ask")
        builder.add_node("ask", lambda _: {"log": [interrupt("look?"), interrupt("delete?")]})
        return builder.compile(RoostSaver(client))

    async def answer_and_close(graph: Any, *args: Any) -> None:
        options = {"durability": durability}
        if kind == "v2":
            async with contextlib.aclosing(
                graph.astream_events(*args, version="v2", **options)
            ) as events:
                async for event in events:
                    if "__interrupt__" in event["data"].get("chunk", ()):
                        await asyncio.sleep(0.05)
                        return
        elif kind == "log":
            async with contextlib.aclosing(graph.astream_log(*args, **options)) as patches:
                async for patch in patches:
                    if "__interrupt__" in str(patch):
                        return
        elif kind == "v3":
            async with await graph.astream_events(*args, version="v3", **options) as events:
                async for event in events:
                    if event["params"].get("interrupts"):
                        return
        elif kind == "v3, while read":
            async with await graph.astream_events(*args, version="v3", **options) as events:
                reading = asyncio.gather(events.output(), return_exceptions=True)
                while len(proxy.seen) < 2:
                    await asyncio.sleep(0.001)
            await reading
        else:
            with graph.stream_events(*args, version="v3", **options) as events:
                next(event for event in events if event["params"].get("interrupts"))

    def delay() -> None:
        if len(proxy.seen) == 1 and is_overtaken:
            graph.invoke({"log": []}, thread(name))
        elif len(proxy.seen) > 1:
            time.sleep(0.3)
            answered.append(None)

    graph, answered = asking(client), list[None]()
    [asked] = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    proxy.after_each = delay
    with pytest.raises(roost.Conflict) if is_overtaken else contextlib.nullcontext():
        await answer_and_close(asking(proxied), Command(resume={asked.id: "yes"}), thread(name))
    assert len(answered) == len(proxy.seen) - 1 > 0


async def test_closing_a_stream_of_events_waits_for_a_save_that_a_subclass_holds_back(
    client: roost.Client, name: str
) -> None:
    is_held, may_pass, is_saved = asyncio.Event(), asyncio.Event(), asyncio.Event()

    class Waiting(RoostSaver):
        async def aput_writes(self, config: Any, writes: Any, *args: Any, **kwargs: Any) -> None:
            is_question = any(channel == "__interrupt__" for channel, _ in writes)
            if is_question:
                is_held.set()
                await may_pass.wait()
            await super().aput_writes(config, writes, *args, **kwargs)
            if is_question:
                is_saved.set()

    builder = StateGraph(Turns).add_edge(START, "ask")
    builder.add_node("ask", lambda _: {"log": [interrupt("look?")]})
    graph: Any = builder.compile(Waiting(client))
    events = graph.astream_events({"log": []}, thread(name), version="v2")
    async for event in events:
        # The question itself would be shown only after its save.
        if event["name"] == "ask":
            break
    await is_held.wait()
    # Until the run is waiting for its saves.
    for _ in range(200):
        await asyncio.sleep(0.001)
    closing = asyncio.ensure_future(events.aclose())
    has_closed_early, _ = await asyncio.wait([closing], timeout=30)
    may_pass.set()
    await closing
    assert not has_closed_early
    assert is_saved.is_set()


async def test_closing_a_stream_waits_for_the_saves_of_its_subgraphs(
    proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    inner = StateGraph(Turns).add_edge(START, "ask")
    inner.add_node("ask", lambda _: {"log": [interrupt("look?"), interrupt("delete?")]})
    builder = StateGraph(Turns).add_node("in", inner.compile()).add_edge(START, "in")
    graph: Any = builder.compile(RoostSaver(proxied))
    await graph.ainvoke({"log": []}, thread(name))
    answered = list[None]()
    proxy.seen.clear()

    def delay() -> None:
        time.sleep(0.2)
        answered.append(None)

    proxy.after_each = delay
    stream = graph.astream(Command(resume="yes"), thread(name), subgraphs=True)
    async with contextlib.aclosing(stream):
        async for _, chunk in stream:
            if "__interrupt__" in chunk:
                await asyncio.sleep(0.05)
                break
    assert len(answered) == len(proxy.seen)
