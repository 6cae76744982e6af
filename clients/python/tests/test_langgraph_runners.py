"""A thread has one runner, on real nodes and in real processes."""

import asyncio
import contextlib
import math
import random
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
import runners
from conversation import thread
from graphs import turns, two_questions
from langgraph.config import get_stream_writer
from langgraph.graph import START
from langgraph.types import Command
from proxy import EXPIRED, LOST_REPLY, LOST_REQUEST, Proxy
from runners import SHAPES, agent
from test_langgraph_attempts import tool_of
from test_langgraph_durability import chain, run

import roost
from roost.langgraph import RoostSaver
from roost.langgraph._timeouts import Clock
from roost.testing import LocalFleet

YES: Any = Command(resume="yes")
SENT = {"log": ["sent on yes"]}


def stamp_of(database: roost.Database) -> object:
    """Every save changes it."""
    return database.execute("SELECT * FROM thread").rows


def elsewhere(work: Any, *args: Any) -> Any:
    """Outside the run's context, where a rival would pass for a subgraph."""
    with ThreadPoolExecutor() as pool:
        return pool.submit(work, *args).result()


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_nothing_comes_between_an_approved_tool_and_its_result(
    client: roost.Client, name: str, shape: str, call: str
) -> None:
    saver, config, sent = RoostSaver(client), thread(name), list[None]()
    database = client.database(saver.database_name(name))

    def click_again() -> None:
        stamp, by_id = stamp_of(database), {asked.id: "yes"}
        assert (saver.status(name), graph.get_state(config).interrupts) == ("running", ())
        clicks: list[Any] = [YES, Command(resume=by_id), None, {"log": ["a new message"]}]
        clicks.append(Command(update={"log": ["a note"]}))
        for click in clicks:
            with pytest.raises(roost.Conflict, match="LEASE_HELD"):
                graph.invoke(click, config)
        with pytest.raises(roost.Conflict, match="LEASE_HELD"):
            graph.update_state(config, {"log": ["an edit"]}, START)
        assert stamp_of(database) == stamp

    def send() -> None:
        sent.append(None)
        if len(sent) == 1:
            elsewhere(click_again)

    graph = agent(saver, send, shape)
    assert saver.status(name) == "idle"
    [asked] = graph.invoke({"log": []}, config)["__interrupt__"]
    assert saver.status(name) == "waiting"
    await run(graph, call, YES, config)
    assert await saver.astatus(name) == "idle"
    assert (graph.invoke(Command(resume={asked.id: "yes"}), config), len(sent)) == (SENT, 1)


@pytest.mark.parametrize("shape", SHAPES)
async def test_of_many_clicks_at_once_one_sends(
    client: roost.Client, name: str, shape: str
) -> None:
    sent = list[None]()
    graph = agent(RoostSaver(client), lambda: sent.append(None), shape)
    await graph.ainvoke({"log": []}, thread(name))

    async def click(after_s: float) -> None:
        await asyncio.sleep(after_s)
        with contextlib.suppress(roost.Conflict):
            await asyncio.get_running_loop().run_in_executor(pool, graph.invoke, YES, thread(name))

    with ThreadPoolExecutor(30) as pool:
        await asyncio.gather(*(click(it // 3 * 0.005) for it in range(30)))
    assert ((await graph.aget_state(thread(name))).values, len(sent)) == (SENT, 1)


@pytest.mark.usefixtures("long_linger")
@pytest.mark.parametrize("shape", SHAPES)
def test_the_lease_costs_no_request_and_outlives_any_lost_reply(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, shape: str
) -> None:
    sent = list[None]()
    graph = agent(RoostSaver(proxied), lambda: sent.append(None), shape)
    spoilt: list[Any] = [LOST_REPLY, LOST_REQUEST, None]
    for faults in ([], spoilt * 40):
        config = thread(key := f"{name}-{len(faults)}")
        proxy.faults = faults
        for given, status in (({"log": []}, "waiting"), (YES, "idle")):
            graph.invoke(given, config)
            assert RoostSaver(client).status(key) == status
        assert all(b'"requests"' in it.body for it in proxy.seen)
    assert len(sent) == 2


@contextlib.contextmanager
def worker(fleet: LocalFleet, name: str, shape: str, stops_in: str) -> Iterator[Any]:
    command = [sys.executable, runners.__file__, fleet.urls[0], name, shape, stops_in]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as it:
        try:
            assert stops_in in map(str.strip, it.stdout or ())
            yield it
        finally:
            it.kill()


def wait_for_death(saver: RoostSaver, name: str) -> None:
    while (status := saver.status(name)) == "running":
        time.sleep(0.05)
    assert status == "died"


@pytest.mark.parametrize("shape", SHAPES)
def test_a_killed_workers_thread_says_so_and_goes_on_with_its_answer(
    fleet: LocalFleet, client: roost.Client, name: str, shape: str
) -> None:
    graph = agent(saver := RoostSaver(client), int, shape)
    graph.invoke({"log": []}, thread(name))
    with worker(fleet, name, shape, "draft"):
        pass
    wait_for_death(saver, name)
    assert (graph.invoke(None, thread(name)), saver.status(name)) == (SENT, "idle")


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("stops_in", ["draft", "send"])
def test_a_paused_worker_that_was_replaced_starts_no_tool_and_saves_nothing(
    fleet: LocalFleet, client: roost.Client, name: str, shape: str, stops_in: str
) -> None:
    graph = agent(saver := RoostSaver(client), int, shape)
    graph.invoke({"log": []}, thread(name))
    with worker(fleet, name, shape, stops_in) as paused:
        paused.send_signal(signal.SIGSTOP)
        wait_for_death(saver, name)
        assert graph.invoke(None, thread(name)) == SENT
        database = client.database(saver.database_name(name))
        stamp = stamp_of(database)
        paused.send_signal(signal.SIGCONT)
        assert paused.communicate("\n")[0].split() == ["FENCED"]
    assert stamp_of(database) == stamp


def test_a_paused_worker_that_nobody_has_replaced_goes_on(
    fleet: LocalFleet, client: roost.Client, name: str
) -> None:
    graph = agent(saver := RoostSaver(client), int)
    graph.invoke({"log": []}, thread(name))
    with worker(fleet, name, "a node", "draft") as paused:
        paused.send_signal(signal.SIGSTOP)
        wait_for_death(saver, name)
        paused.send_signal(signal.SIGCONT)
        assert paused.communicate("\n")[0].split() == ["send"]
    assert (graph.get_state(thread(name)).values, saver.status(name)) == (SENT, "idle")


def test_a_run_keeps_its_thread_through_the_death_of_its_owner(
    own_fleet: LocalFleet, name: str
) -> None:
    def send() -> None:
        own_fleet.owner(database).kill()
        with pytest.raises(roost.Conflict, match="LEASE_HELD"):
            elsewhere(graph.invoke, YES, thread(name))

    with roost.Client(own_fleet.urls) as client:
        graph = agent(saver := RoostSaver(client), send)
        database = client.database(saver.database_name(name))
        graph.invoke({"log": []}, thread(name))
        assert graph.invoke(YES, thread(name)) == SENT


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("end", ["an error", "a breakpoint"])
async def test_a_run_releases_its_thread_however_it_ends(
    client: roost.Client, name: str, call: str, end: str
) -> None:
    graph = chain(lambda _: 1 // 0).compile(
        saver := RoostSaver(client), interrupt_before=["node0"] * (end == "a breakpoint")
    )
    with contextlib.suppress(ZeroDivisionError):
        await run(graph, call, {"log": []}, thread(name))
    assert saver.status(name) == ("idle" if end == "a breakpoint" else "failed")
    assert client.database(saver.database_name(name)).lease_state("run") == "free"


def test_the_lease_is_held_until_a_result_that_was_held_back_is_saved(
    client: roost.Client, name: str
) -> None:
    class Slow(RoostSaver):
        def put_writes(self, config: Any, writes: Any, task_id: str, task_path: str = "") -> None:
            if ("log", ["answer"]) in writes:
                time.sleep(0.3)
                with pytest.raises(roost.Conflict, match="LEASE_HELD"):
                    database.take_lease("run")
            super().put_writes(config, writes, task_id, task_path)

    database = client.database(Slow(client).database_name(name))
    assert turns(Slow(client)).invoke({"log": []}, thread(name)) == {"log": ["answer"]}


def test_a_resume_with_nothing_to_do_ends_the_lease_of_a_worker_that_has_died(
    client: roost.Client, name: str
) -> None:
    graph = turns(saver := RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    client.database(saver.database_name(name)).take_lease("run", 0.001)
    wait_for_death(saver, name)
    graph.invoke(None, thread(name))
    assert saver.status(name) == "idle"


def test_only_a_resume_with_no_input_runs_a_dead_workers_tool_again(
    fleet: LocalFleet, client: roost.Client, name: str
) -> None:
    sent = list[None]()
    graph = agent(saver := RoostSaver(client), lambda: sent.append(None))
    graph.invoke({"log": []}, thread(name))
    with worker(fleet, name, "a node", "send"):
        pass
    wait_for_death(saver, name)
    with pytest.raises(roost.Rejected, match="WORKER_DIED"):
        graph.invoke(YES, thread(name))
    assert sent == []
    assert graph.invoke(None, thread(name)) == SENT


def test_a_streams_reader_can_answer_its_last_question_at_once(
    client: roost.Client, name: str
) -> None:
    graph, states = agent(RoostSaver(client), int), []
    for chunk in graph.stream({"log": []}, thread(name)):
        if "__interrupt__" in chunk:
            states.append(graph.invoke(YES, thread(name)))
    assert states == [SENT]


def test_parallel_questions_are_all_saved_before_the_thread_is_free(
    proxied: roost.Client, proxy: Proxy, client: roost.Client, name: str
) -> None:
    saver, graph, seen = RoostSaver(client), two_questions(client), set()

    def look() -> None:
        if saver.status(name) == "waiting":
            seen.add(len(graph.get_state(thread(name)).interrupts))

    proxy.after_each = look
    two_questions(proxied).invoke({"log": []}, thread(name))
    assert seen == {2}


async def test_a_turn_may_follow_a_stream_that_was_dropped(
    async_client: roost.AsyncClient, name: str
) -> None:
    has_begun = threading.Event()

    async def model(state: Any) -> None:
        if not has_begun.is_set():
            has_begun.set()
            get_stream_writer()("thinking")
            await asyncio.sleep(60)

    graph = chain(model).compile(RoostSaver(async_client))
    async for _ in graph.astream({"log": ["one"]}, thread(name), stream_mode="custom"):
        break
    assert await graph.ainvoke({"log": ["two"]}, thread(name)) == {"log": ["one", "two"]}


def test_a_save_of_several_requests_is_fenced_too(client: roost.Client, name: str) -> None:
    graph = turns(saver := RoostSaver(client))
    large = random.Random(0).randbytes(17 << 20)
    graph.update_state(thread(name), {"log": [large]}, "model")
    assert saver.status(name) == "idle"
    assert graph.invoke({"log": [large[::-1]]}, thread(name))["log"][-1] == "answer"
    assert saver.status(name) == "idle"


@pytest.mark.parametrize("is_tool", [False, True])
async def test_a_run_that_has_timed_out_keeps_its_thread_while_a_node_goes_on(
    client: roost.Client, name: str, is_tool: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    has_begun, may_end = threading.Event(), threading.Event()

    def send() -> None:
        has_begun.set()
        may_end.wait(60)

    async def call_tool(_: Any) -> None:
        await tool_of(send).ainvoke({})

    graph = chain(call_tool if is_tool else lambda _: send()).compile(saver := RoostSaver(client))
    # The step's clock stands until its node has begun, and then jumps past its time.
    monkeypatch.setattr(Clock, "since", lambda *_: 2.0 * has_begun.is_set())
    monkeypatch.setattr("roost.langgraph._step_timeouts._OTHER_WAITS_S", math.inf)
    graph.step_timeout = 1
    with pytest.raises(TimeoutError):
        await graph.ainvoke({"log": []}, thread(name))
    assert has_begun.is_set()
    graph.step_timeout = None
    with pytest.raises(roost.Conflict, match="LEASE_HELD"):
        graph.invoke(None, thread(name))
    may_end.set()
    while (status := await saver.astatus(name)) == "running":
        await asyncio.sleep(0.02)
    assert status == "failed"


def test_a_run_whose_result_was_not_answered_leaves_its_lease_to_lapse(
    proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    def send() -> None:
        sent.append(None)
        proxy.faults = [LOST_REQUEST, EXPIRED]

    saver, sent = RoostSaver(proxied, lease_s=600), list[None]()
    graph = agent(saver, send)
    graph.invoke({"log": []}, thread(name))
    with pytest.raises(roost.OutcomeUnknown):
        graph.invoke(YES, thread(name))
    with pytest.raises(roost.Conflict, match="LEASE_HELD"):
        graph.invoke(YES, thread(name))
    assert (saver.status(name), sent) == ("running", [None])
