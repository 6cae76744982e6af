"""What the table of cases leaves out. `guards.test.ts` tries the same in TypeScript."""

import contextlib
import itertools
import os
import threading
import time
from typing import Any, TypedDict

import pytest
from conversation import thread
from disturbed import Disturbed
from graphs import Logged, Turns, asking, turns
from langchain_core.messages import AIMessage
from langchain_core.tools import StructuredTool
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.runtime import get_runtime
from langgraph.types import Command, Send, interrupt
from proxy import FORBIDDEN, Proxy
from shapes import build, take
from test_langgraph_durability import chain, run

import roost
from roost.langgraph import RoostSaver


async def chunks_of(graph: Any, is_async: bool, *args: Any, **options: Any) -> Any:
    if is_async:
        async for chunk in graph.astream(*args, **options):
            yield chunk
    else:
        for chunk in graph.stream(*args, **options):
            yield chunk


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("kind", ["parallel", "subgraph", "tasks"])
async def test_a_stream_shows_only_what_is_saved(
    client: roost.Client, name: str, kind: str, is_async: bool
) -> None:
    saver, shown = Disturbed(client, lambda _: time.sleep(0.02)), set()
    options = {"stream_mode": ["values", "updates"], "subgraphs": kind == "subgraph"}
    graph = build(kind, saver)
    async for chunk in chunks_of(graph, is_async, {"log": []}, thread(name), **options):
        shown |= {word for word in ("did plan", "did pay", "May I?") if word in str(chunk)}
        assert all(word in saver.durable for word in shown)
    assert len(shown) == 2


@pytest.mark.parametrize("is_async", [False, True])
@pytest.mark.parametrize("is_nested", [False, True])
async def test_a_nodes_messages_are_streamed_once_saved_and_in_langgraphs_order(
    client: roost.Client, name: str, is_nested: bool, is_async: bool
) -> None:
    def of(*nodes: Any) -> Any:
        named = [*zip("ab", nodes, strict=True)]
        return StateGraph(MessagesState).add_sequence(named).add_edge(START, "a")

    def say(word: str) -> Any:
        return lambda _: {"messages": [AIMessage(word)]}

    async def shown(saver: Any) -> list[Any]:
        last = of(say("Booked"), say("Paid")).compile() if is_nested else say("Booked")
        graph, seen = of(say("Planned"), last).compile(saver), []
        options = {"stream_mode": ["messages", "updates"], "subgraphs": True}
        async for _, mode, it in chunks_of(
            graph, is_async, {"messages": []}, thread(name), **options
        ):
            seen.append(it[0].content if mode == "messages" else [*it])
            assert saver is not slow or mode != "messages" or seen[-1] in slow.durable
        return seen

    slow = Disturbed(client, lambda _: time.sleep(0.02))
    assert await shown(slow) == await shown(InMemorySaver())


@pytest.mark.parametrize("is_async", [False, True])
async def test_a_nodes_chunk_does_not_wait_for_a_slower_node(
    client: roost.Client, name: str, is_async: bool
) -> None:
    is_shown = threading.Event()
    builder = StateGraph(Turns).add_edge(START, "quick").add_edge(START, "slow")
    builder.add_node("quick", lambda _: time.sleep(0.01))
    builder.add_node("slow", lambda _: {"log": [is_shown.wait(30)]})
    graph = builder.compile(RoostSaver(client))
    async for _ in chunks_of(graph, is_async, {"log": []}, thread(name)):
        is_shown.set()
    assert graph.get_state(thread(name)).values == {"log": [True]}


def test_a_node_that_swallows_a_conflict_starts_no_tool(client: roost.Client, name: str) -> None:
    saver, paid = RoostSaver(client), list[None]()
    pay = StructuredTool.from_function(lambda: paid.append(None), name="pay", description="Pays.")

    def node(state: Any) -> None:
        saver.delete_thread(name)
        with contextlib.suppress(Exception):
            turns(None).invoke(state)
        pay.invoke({})

    with pytest.raises(roost.Conflict):
        chain(node).compile(saver).invoke({"log": []}, thread(name))
    assert paid == []


@pytest.mark.parametrize("then", ["", "edit", "prune", "edit and prune"])
def test_an_answer_goes_to_the_question_shown_though_a_dead_runs_subgraph_saved_another(
    client: roost.Client, name: str, then: str
) -> None:
    class Dying(RoostSaver):
        """Stores what an earlier release did under `durability="exit"`, if its worker died."""

        def put(self, config: Any, *args: Any, **kwargs: Any) -> Any:
            return config["configurable"]["checkpoint_ns"] and super().put(config, *args, **kwargs)

        def put_writes(self, config: Any, *args: Any, **kwargs: Any) -> None:
            if config["configurable"]["checkpoint_ns"]:
                super().put_writes(config, *args, **kwargs)

    class Order(TypedDict):
        amount: int

    def of(node: Any) -> Any:
        return StateGraph(Order).add_node("node", node).add_edge(START, "node")

    cashier = of(lambda state: interrupt(state["amount"]) and state).compile(True)
    graph = of(cashier).compile(RoostSaver(client))
    graph.invoke({"amount": 5}, thread(name))
    of(cashier).compile(Dying(client)).invoke({"amount": 9000}, thread(name))
    assert [it.value for it in graph.get_state(thread(name)).interrupts] == [5]
    if "edit" in then:
        graph.update_state(thread(name), {"amount": 5}, START)
    if "prune" in then:
        RoostSaver(client).prune([name])
    assert graph.invoke(Command(resume="yes"), thread(name)) == {"amount": 5}


def test_what_would_change_a_saved_state_is_rejected_and_is_no_conflict(
    client: roost.Client, name: str
) -> None:
    graph = asking(client, Logged)
    graph.invoke({"log": [0]}, thread(name))
    asked = graph.get_state(thread(name)).config
    graph.invoke({"log": [7]}, thread(name))
    graph.invoke(Command(resume=1), thread(name))
    finished = graph.invoke(Command(resume=2), thread(name))
    with pytest.raises(roost.Rejected, match="BRANCH_NEEDED"):
        graph.invoke(Command(resume=2, update={"log": [9]}), asked)
    assert graph.get_state(thread(name)).values == finished


def test_nor_are_two_calls_at_once_of_a_subgraph_that_remembers(
    client: roost.Client, name: str
) -> None:
    both = threading.Barrier(2, timeout=30)

    class Meeting(RoostSaver):
        def get_tuple(self, config: Any) -> Any:
            found = super().get_tuple(config)
            if config["configurable"].get("checkpoint_ns"):
                both.wait()
            return found

    builder: Any = StateGraph(Turns).add_node("in", turns(True))
    builder.add_conditional_edges(START, lambda state: [Send("in", state)] * 2)
    with pytest.raises(roost.Rejected, match="PARALLEL_SUBGRAPH"):
        builder.compile(Meeting(client)).invoke({"log": []}, thread(name))


def test_one_value_may_have_50_mb(client: roost.Client, name: str) -> None:
    class File(TypedDict):
        data: bytes

    data, saver = os.urandom(50_000_000), RoostSaver(client)
    builder = StateGraph(File).add_edge(START, "make").add_edge(START, "ask")
    builder.add_node("make", lambda _: {"data": data}).add_node("ask", lambda _: interrupt("?"))
    graph: Any = builder.compile(saver)
    graph.invoke({"data": b""}, thread(name))
    # The first run has saved it as a task's write, and the second saves it as a channel's value.
    saver.prune([name])
    graph.invoke(Command(resume={"other": 1}), thread(name))
    is_whole = graph.get_state(thread(name)).values == {"data": data}
    saver.delete_thread(name)
    assert is_whole


def test_checkpoints_can_be_copied_in_newest_first(client: roost.Client, name: str) -> None:
    source, saver = build("parallel", InMemorySaver()), RoostSaver(client)
    state = source.invoke({"log": ["one"]}, thread(name))
    for it in source.checkpointer.list(thread(name)):
        versions = it.checkpoint["channel_versions"]
        saved = saver.put(it.parent_config or thread(name), it.checkpoint, it.metadata, versions)
        for task, writes in itertools.groupby(it.pending_writes, lambda write: write[0]):
            saver.put_writes(saved, [write[1:] for write in writes], task)
    copied = build("parallel", saver).get_state(thread(name)).values
    assert sorted(copied["log"]) == sorted(state["log"])


def test_a_prune_that_stops_midway_does_not_say_that_nothing_applied(
    proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    proxy.after_each = lambda: proxy.faults.append(FORBIDDEN)
    with pytest.raises(roost.OutcomeUnknown, match="only the first 1"):
        RoostSaver(proxied).prune([name, f"{name}-2"], strategy="delete")


def tasks_that_pay_in_a_takeover(client: roost.Client, name: str) -> list[str]:
    def pay() -> None:
        info: Any = get_runtime().execution_info
        tasks.append(info.task_id)
        if len(tasks) == 1:
            with contextlib.suppress(roost.Conflict):
                graph.invoke(None, thread(name))

    graph, tasks = turns(RoostSaver(client), pay), list[str]()
    with contextlib.suppress(roost.Conflict):
        graph.invoke({"log": []}, thread(name))
    return tasks


def test_a_worker_that_resumes_does_not_run_the_node_that_another_is_in(
    client: roost.Client, name: str
) -> None:
    assert len(tasks_that_pay_in_a_takeover(client, name)) == 1


@pytest.mark.usefixtures("lapsing_leases")
def test_both_runs_of_a_node_that_is_taken_over_have_one_task_id(
    client: roost.Client, name: str
) -> None:
    first, second = tasks_that_pay_in_a_takeover(client, name)
    assert first == second


async def test_a_subgraph_that_was_replayed_does_not_begin_again(
    client: roost.Client, name: str
) -> None:
    acts = list[str]()
    graph = build("subgraph", RoostSaver(client), lambda act, _: acts.append(act))
    await take(graph, {"input": "one"}, thread(name))
    graph.invoke(None, graph.get_state(thread(name), subgraphs=True).tasks[0].state.config)
    acts.clear()
    graph.invoke(None, thread(name))
    assert acts == []


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("edits", [1, 2])
@pytest.mark.parametrize("prunes", [False, True])
async def test_after_edits_a_subgraph_that_remembers_runs_once_for_each_call(
    client: roost.Client, name: str, call: str, edits: int, prunes: bool
) -> None:
    paid = list[str]()
    cashier = chain(lambda state: paid.append(state["log"][-1])).compile(True)

    def pay(state: Any) -> None:
        interrupt(cashier.invoke(state))

    async def apay(state: Any) -> None:
        interrupt(await cashier.ainvoke(state))

    builder = chain(pay if call == "invoke" else apay)
    graph = builder.compile(RoostSaver(client), interrupt_before="*")
    for amount in ("9000", "5"):
        await run(graph, call, {"log": ["7"]}, thread(name))
        for answer in (None, "thanks"):
            for _ in range(edits):
                graph.update_state(thread(name), {"log": [amount]}, "__start__")
                if prunes:
                    RoostSaver(client).prune([name])
            await run(graph, call, answer and Command(resume=answer), thread(name))
    assert paid == ["9000", "5"]
