"""A run makes one commit between two nodes, and none before a node that has no side effects."""

import asyncio
import contextlib
import itertools
import threading
from typing import Any

import pytest
from approval import TURN, agent
from conversation import thread
from graphs import Turns
from langgraph.func import task
from langgraph.graph import START, StateGraph
from proxy import FORBIDDEN, LOST_REPLY, Proxy
from test_langgraph_durability import chain, run

import roost
from roost.langgraph import RoostSaver

MARKS = pytest.mark.parametrize("marked", [[], ["model"]])


@pytest.mark.usefixtures("long_linger")
@pytest.mark.parametrize("call", ["invoke", "ainvoke", "astream"])
@pytest.mark.parametrize(("marked", "waits"), [([], 8), (["model"], 5)])
async def test_a_turn_waits_for_the_bucket_this_often(
    proxied: roost.Client, proxy: Proxy, name: str, call: str, marked: list[str], waits: int
) -> None:
    graph = agent(RoostSaver(proxied, no_side_effects=marked))
    for _ in range(2):
        proxy.seen.clear()
        for given in TURN:
            await run(graph, call, given, thread(name))
        reads = [it for it in proxy.seen if it.headers.get("Roost-Read") == "quick"]
        assert (len(reads), len(proxy.seen) - len(reads)) == (2, waits)


@MARKS
@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("fault", [FORBIDDEN, LOST_REPLY], ids=["refused", "a lost reply"])
async def test_all_that_a_tool_or_a_stream_sees_is_durable_whichever_request_fails(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    marked: list[str],
    is_async: bool,
    fault: Any,
) -> None:
    other = agent(RoostSaver(client))

    async def disturb(at: int) -> bool:
        config, acts, early = thread(f"{name}-{at}"), list[str](), list[Any]()

        def see(log: list[str]) -> None:
            stored = other.get_state(config).values.get("log", [])
            early.extend([log] * (stored[: len(log)] != log))

        def act(node: str, log: list[str]) -> None:
            if node == "tools":
                see(log)
                acts.append(log[-1])

        graph = agent(RoostSaver(proxied, no_side_effects=marked), act)
        faults: list[Any] = [*[None] * at, fault]
        proxy.faults, modes = faults, ["values", "custom"]
        with contextlib.suppress(roost.Error):
            for given in TURN:
                if is_async:
                    async for _, chunk in graph.astream(given, config, stream_mode=modes):
                        see(chunk["log"])
                else:
                    for _, chunk in graph.stream(given, config, stream_mode=modes):
                        see(chunk["log"])
        assert not early, at
        if fault is LOST_REPLY:
            assert (acts, other.get_state(config).values["log"][-1]) == (["search", "pay"], "reply")
        return not faults

    for at in itertools.count():
        if not await disturb(at):
            break
    assert at >= 7


@pytest.mark.parametrize("inner", ["a task", "a subgraph", "a subgraph that is never saved"])
@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_a_marked_node_starts_ahead_of_its_input_and_what_it_calls_does_not(
    proxied: roost.Client, proxy: Proxy, name: str, inner: str, call: str
) -> None:
    has_begun, acts = threading.Event(), list[Any]()

    class Held(RoostSaver):
        def put(self, *args: Any, **options: Any) -> Any:
            assert has_begun.wait(60)
            raise ConnectionError

        async def aput(self, *args: Any, **options: Any) -> Any:
            return await asyncio.to_thread(self.put)

    def model(state: Any) -> None:
        has_begun.set()
        if inner == "a task":
            task(lambda: acts.append(None))().result()
        else:
            chain(acts.append).compile(None if inner == "a subgraph" else False).invoke(state)

    graph = chain(model).compile(Held(proxied, no_side_effects=["node0"]))
    with pytest.raises(ConnectionError):
        await run(graph, call, {"log": []}, thread(name))
    assert (has_begun.is_set(), acts) == (True, [])


def test_a_router_at_the_start_waits_for_the_input(client: roost.Client, name: str) -> None:
    def route(_: Any) -> str:
        assert saver.get_tuple(thread(name))
        return "model"

    builder: Any = StateGraph(Turns).add_node("model", lambda _: None)
    graph = builder.add_conditional_edges(START, route).compile(saver := RoostSaver(client))
    graph.invoke({"log": []}, thread(name))


def test_a_refusal_that_rests_on_a_stale_read_is_a_conflict(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    def fail(node: str, log: list[str]) -> None:
        if log[-1] == "pay":
            raise ConnectionError

    fast = agent(RoostSaver(client), fail)
    with contextlib.suppress(ConnectionError):
        for given in TURN:
            fast.invoke(given, thread(name))
    proxy.after_each = lambda: len(proxy.seen) == 1 and fast.invoke(TURN[0], thread(name))
    with pytest.raises(roost.Conflict):
        agent(RoostSaver(proxied)).invoke(type(TURN[1])(resume="no"), thread(name))
    assert "Roost-Read" not in proxy.seen[-1].headers
