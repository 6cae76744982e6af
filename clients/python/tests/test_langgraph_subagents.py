"""A subgraph under a thread id of its own. `subagents.test.ts` tries the same in TypeScript."""

import itertools
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from conversation import thread
from langchain_core.runnables import RunnableConfig
from langgraph._internal._constants import CONFIG_KEY_CHECKPOINTER
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.types import Command, interrupt
from shapes import take
from test_langgraph_durability import chain, run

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


async def test_its_answer_outlives_a_worker_and_is_not_replaced(
    client: roost.Client, name: str
) -> None:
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
    with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
        await take(graph, {"answer": "no"}, thread(name))
    graph.invoke(None, thread(name))
    assert heard == ["yes", "yes"]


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
async def test_one_that_begins_afresh_takes_an_answer_that_follows_an_invalid_one(
    client: roost.Client, name: str, is_saved: bool
) -> None:
    cashier = chain(lambda _: {"log": [str(interrupt("how much?", response_schema=int))]})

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


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
@pytest.mark.parametrize("saver", ["another saver", "none"])
@pytest.mark.parametrize("is_by_id", [False, True])
@pytest.mark.parametrize("then", [10, 1000])
async def test_one_that_roost_does_not_save_takes_an_answer_only_for_the_same_question(
    client: roost.Client, name: str, call: str, saver: str, is_by_id: bool, then: int
) -> None:
    amounts, paid, memory, clock = [10], list[Any](), InMemorySaver(), itertools.count()

    def pay(_: Any) -> None:
        answer = interrupt({"pay": amounts[-1], "at": next(clock)})
        paid.append((amounts[-1], answer, interrupt({"pay": "a tip"})))

    def node(state: Any, config: RunnableConfig) -> Any:
        own = {**config["configurable"], "thread_id": "other", CONFIG_KEY_CHECKPOINTER: memory}
        cashier = chain(pay).compile(False if saver == "none" else None)
        return cashier.invoke(state, {"configurable": own})

    async def answer(expected: Any, word: str) -> None:
        [shown] = graph.get_state(thread(name)).interrupts
        assert shown.value["pay"] == expected
        await run(graph, call, Command(resume={shown.id: word} if is_by_id else word), thread(name))

    graph = chain(node).compile(RoostSaver(client, question_key=lambda it: it["pay"]))
    await run(graph, call, {"log": []}, thread(name))
    amounts.append(then)
    if then != 10:
        with pytest.raises(roost.Rejected, match="QUESTION_CHANGED"):
            await answer(10, "yes to 10")
    await answer(then, f"yes to {then}")
    await answer("a tip", "no")
    assert paid == [(then, f"yes to {then}", "no")]
