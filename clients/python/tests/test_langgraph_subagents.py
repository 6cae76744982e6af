"""A subgraph under a thread id of its own. `subagents.test.ts` tries the same in TypeScript."""

import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from conversation import thread
from langchain_core.runnables import RunnableConfig
from langgraph.types import interrupt
from shapes import take
from test_langgraph_durability import chain

import roost
from roost.langgraph import RoostSaver


def calling(subagent: Any, thread_id: str, before: Any = lambda _: None) -> Any:
    def call(state: Any, config: RunnableConfig) -> Any:
        before(state["log"])
        own = {**config["configurable"], "thread_id": thread_id}
        return subagent.invoke(state, {"configurable": own})

    return chain(call)


def test_a_call_hides_no_turn_of_a_conversation_that_began_later(
    client: roost.Client, name: str
) -> None:
    def turn(word: str) -> Any:
        return graph.invoke({"log": [word]}, thread(f"{name}-{word}"))["log"]

    def let_b_overtake(log: list[str]) -> None:
        if log == ["a"]:
            with ThreadPoolExecutor() as elsewhere:
                elsewhere.submit(turn, "b").result()

    memory = chain(lambda _: None).compile(True)
    graph = calling(memory, name, let_b_overtake).compile(RoostSaver(client))
    turn("first")
    assert turn("a") == ["a", "first", "b", "a"]


async def test_a_new_answer_replaces_the_one_that_was_kept(client: roost.Client, name: str) -> None:
    saver, heard, txids = RoostSaver(client), list[str](), list[Any]()
    databases = [client.database(saver.database_name(it)) for it in (name, f"{name}-cashier")]

    def pay(_: Any) -> None:
        heard.append(interrupt("pay?"))
        txids[:] = [it.execute("SELECT 1").txid for it in databases]

    graph = calling(chain(pay).compile(), f"{name}-cashier").compile(saver)
    for turn in ({"input": "one"}, {"answerById": "yes"}):
        await take(graph, turn, thread(name))
    # As if the worker had died in the node.
    for database, txid in zip(databases, txids, strict=True):
        database.restore(txid)
    await take(graph, {"answer": "no"}, thread(name))
    assert heard == ["yes", "no"]


async def test_one_that_has_a_new_thread_each_time_can_be_answered(
    client: roost.Client, name: str
) -> None:
    def call(state: Any, config: RunnableConfig) -> Any:
        own = {**config["configurable"], "thread_id": uuid.uuid4().hex}
        return (
            chain(lambda _: {"log": [interrupt("pay?")]})
            .compile()
            .invoke(state, {"configurable": own})
        )

    graph = chain(call).compile(RoostSaver(client))
    await take(graph, {"input": "one"}, thread(name))
    assert "yes" in await take(graph, {"answer": "yes"}, thread(name))


@pytest.mark.parametrize("is_saved", [True, False])
async def test_one_that_begins_afresh_takes_an_answer_that_follows_an_error(
    client: roost.Client, name: str, is_saved: bool
) -> None:
    cashier = chain(lambda _: {"log": [str(int(interrupt("how much?")))]})

    def call(state: Any, config: RunnableConfig) -> Any:
        if not is_saved:
            return cashier.compile(False).invoke(state)
        own = {**config["configurable"], "thread_id": uuid.uuid4().hex}
        return cashier.compile().invoke(state, {"configurable": own})

    graph = chain(call).compile(RoostSaver(client))
    await take(graph, {"input": "one"}, thread(name))
    with pytest.raises(ValueError, match="five"):
        await take(graph, {"answer": "five"}, thread(name))
    assert "5" in await take(graph, {"answer": "5"}, thread(name))
