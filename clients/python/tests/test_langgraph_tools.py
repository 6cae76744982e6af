"""A tool runs once, whatever becomes of those beside it. `tools.test.ts` is its twin."""

import asyncio
import threading
from typing import Any

import pytest
from conversation import thread
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.tools import tool
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode, ToolRuntime
from langgraph.types import Command, interrupt
from test_langgraph_calls import as_call
from test_langgraph_durability import State, run

import roost
from roost.langgraph import RoostSaver

CALLS = pytest.mark.parametrize("call", ["invoke", "ainvoke"])
YES: Any = Command(resume="yes")


def payer(client: roost.Client, work: Any) -> Any:
    @tool
    def pay(payee: str, runtime: ToolRuntime) -> Any:
        """Pays."""
        return work(payee, runtime.tool_call_id)

    builder: Any = StateGraph(MessagesState).add_node(ToolNode([pay])).add_edge(START, "tools")
    return builder.compile(RoostSaver(client))


def orders(*payees: str) -> Any:
    calls = [{"name": "pay", "args": {"payee": it}, "id": f"{at}"} for at, it in enumerate(payees)]
    return {"messages": [AIMessage("", tool_calls=calls)]}


@CALLS
@pytest.mark.parametrize("kind", ["a string", "a Command", "a task's result"])
async def test_each_call_of_a_tool_node_runs_once_and_only_if_it_is_approved(
    client: roost.Client, name: str, call: str, kind: str
) -> None:
    paid = list[str]()

    def send(payee: str, call_id: str) -> str:
        paid.append(call_id)
        return f"receipt {call_id}"

    def pay(payee: str, call_id: str) -> Any:
        if payee != "unasked":
            interrupt("pay?")
        content = task(send)(payee, call_id).result() if "task" in kind else send(payee, call_id)
        update = {"messages": [ToolMessage(content, tool_call_id=call_id)]}
        return Command(update=update) if kind == "a Command" else content

    graph = payer(client, pay)
    await run(graph, call, orders("unasked", "ann", "ann", "bob"), thread(name))
    for approvals in range(3):
        assert len(paid) == 1 + approvals
        await run(graph, call, YES, thread(name))
    assert sorted(paid) == [*"0123"]
    messages = graph.get_state(thread(name)).values["messages"][1:]
    assert [it.content for it in messages] == [f"receipt {it}" for it in "0123"]


@CALLS
async def test_nor_does_one_run_again_for_its_neighbours_error(
    client: roost.Client, name: str, call: str
) -> None:
    paid, has_paid, outages = list[str](), threading.Event(), [ConnectionError()]

    def pay(payee: str, _: str) -> None:
        if payee == "ann" and outages and has_paid.wait(60):
            raise outages.pop()
        paid.append(payee)
        has_paid.set()

    graph = payer(client, pay)
    with pytest.raises(ConnectionError):
        await run(graph, call, orders("ann", "bob"), thread(name))
    await run(graph, call, None, thread(name))
    assert paid == ["bob", "ann"]


def test_a_result_with_no_record_goes_to_no_other_tools_task(
    client: roost.Client, name: str
) -> None:
    paid, may_go = list[str](), {it: threading.Event() for it in ("ann", "unasked")}
    send = task(lambda payee: paid.append(payee))

    def pay(payee: str, _: str) -> None:
        may_go[payee].wait(60)
        try:
            if payee == "ann":
                interrupt(payee)
            send(payee).result()
        finally:
            for it in may_go.values():
                it.set()

    graph = payer(client, pay)
    may_go["unasked"].set()
    graph.invoke(orders("ann", "unasked"), thread(name))
    # The saver of `aa27ec44` wrote none of these rows.
    database = client.database(graph.checkpointer.database_name(name))
    database.execute("DELETE FROM writes WHERE task GLOB 'call:*' OR task GLOB 'tool:*'")
    may_go["unasked"].clear()
    graph.invoke(YES, thread(name))
    assert paid == ["unasked", "ann"]


@pytest.mark.parametrize("kind", ["a task", "a subgraph"])
def test_such_results_of_several_tools_are_refused(
    client: roost.Client, name: str, kind: str
) -> None:
    paid = list[str]()
    send = as_call(kind, lambda payee: paid.append(payee))
    graph = payer(client, lambda payee, _: interrupt(0) if payee == "asks" else send(payee))
    graph.invoke(orders("ann", "bob", "asks"), thread(name))
    database = client.database(graph.checkpointer.database_name(name))
    database.execute("DELETE FROM writes WHERE task GLOB 'call:*' OR task GLOB 'tool:*'")
    for given in (YES, None):
        with pytest.raises(roost.Rejected, match="CALL_IN_DOUBT"):
            graph.invoke(given, thread(name))
    assert sorted(paid) == ["ann", "bob"]


async def test_a_siblings_error_neither_frees_the_thread_nor_drops_a_nodes_work(
    client: roost.Client, name: str
) -> None:
    paid, has_begun, may_end = list[None](), threading.Event(), threading.Event()

    def pay() -> None:
        paid.append(None)
        has_begun.set()
        may_end.wait(60)

    async def slow(_: Any) -> None:
        await asyncio.to_thread(pay)

    async def bad(_: Any) -> None:
        await asyncio.to_thread(has_begun.wait, 60)
        if not may_end.is_set():
            raise ConnectionError

    builder: Any = StateGraph(State)
    builder.add_node(slow).add_node(bad)
    graph: Any = builder.add_edge(START, "slow").add_edge(START, "bad").compile(RoostSaver(client))
    running = asyncio.ensure_future(graph.ainvoke({"log": []}, thread(name)))
    while not any(it.error for it in (await graph.aget_state(thread(name))).tasks):
        await asyncio.sleep(0.02)
    assert graph.checkpointer.status(name) == "running"
    may_end.set()
    with pytest.raises(ConnectionError):
        await running
    await graph.ainvoke(None, thread(name))
    assert len(paid) == 1
