"""The checkpointer, under LangGraph's conformance suite and real graphs."""

import os
from collections.abc import AsyncGenerator
from typing import Any

import pytest
from conversation import agent, question, thread
from graphs import Logged, Turns, asking, turns
from langchain_core.messages import AIMessage, RemoveMessage
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.conformance import checkpointer_test, validate
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.types import Command, Durability, interrupt
from proxy import Proxy

import roost
from roost.langgraph import RoostSaver


@pytest.mark.parametrize("kind", ["sync", "async"])
async def test_it_conforms(
    client: roost.Client, async_client: roost.AsyncClient, kind: str
) -> None:
    async def saver() -> AsyncGenerator[RoostSaver]:
        yield RoostSaver(client if kind == "sync" else async_client)

    report = await validate(checkpointer_test(name="Roost")(saver))
    assert [failure for result in report.results.values() for failure in result.failures] == []
    assert report.passed_all_base()
    # Nothing knows which threads a run touched.
    assert [name for name, result in report.results.items() if not result.passed] == [
        "delete_for_runs"
    ]


def test_each_save_is_one_request_and_only_the_first_has_the_schema(
    proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    saver = RoostSaver(proxied)
    saved = saver.put(thread(name), empty_checkpoint(), {}, {})
    saver.put_writes(saved, [("a", n) for n in range(1000)], "task")
    saver.put(saved, empty_checkpoint(), {}, {})
    assert [b"CREATE" in seen.body for seen in proxy.seen] == [True, False, False]
    found = saver.get_tuple(saved)
    assert found is not None
    assert found.pending_writes == [("task", "a", n) for n in range(1000)]


@pytest.mark.usefixtures("long_linger")
def test_a_turn_sends_what_it_adds_even_from_a_new_process(
    proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    sent = []
    for _ in range(12):
        proxy.seen.clear()
        state = (
            agent().compile(RoostSaver(proxied)).invoke(question(), thread(name), durability="sync")
        )
        assert len(proxy.seen) == 5, "one read, and a commit before and after each node"
        sent.append(sum(len(seen.body) for seen in proxy.seen))
    assert sent[-1] < 1.2 * sent[1]
    assert agent().compile(RoostSaver(proxied)).get_state(thread(name)).values == state


def test_edits_and_branches_leave_every_earlier_state_as_it_was(
    client: roost.Client, name: str
) -> None:
    graph = agent().compile(RoostSaver(client))
    first = graph.invoke(question(), thread(name))["messages"]
    fork = graph.get_state(thread(name)).config
    graph.invoke(question(), thread(name))
    history = list(graph.get_state_history(thread(name)))
    edits = [RemoveMessage(first[0].id), AIMessage("edited", id=first[-1].id)]
    graph.update_state(thread(name), {"messages": edits})
    branch = graph.invoke(question(), fork)

    reader = agent().compile(RoostSaver(client))
    assert branch["messages"][:4] == first
    assert reader.get_state(thread(name)).values == branch
    assert list(reader.get_state_history(thread(name)))[-len(history) :] == history


@pytest.mark.parametrize("behind_its_back", ["delete", "prune", "replace"])
def test_a_save_is_whole_though_what_it_built_on_has_gone(
    client: roost.Client, name: str, behind_its_back: str
) -> None:
    def put(saver: RoostSaver, text: str) -> None:
        checkpoint, version = empty_checkpoint(), saver.get_next_version(None, None)
        checkpoint["channel_values"], checkpoint["channel_versions"] = {"a": text}, {"a": version}
        saver.put(thread(name), checkpoint, {}, {"a": version})

    saver, other = RoostSaver(client), RoostSaver(client)
    put(saver, "x" * 1000)
    if behind_its_back != "prune":
        other.delete_thread(name)
    if behind_its_back != "delete":
        put(other, "y" * 1000)
        other.prune([name])
    put(saver, "x" * 2000)
    found = other.get(thread(name))
    assert found is not None
    assert found["channel_values"] == {"a": "x" * 2000}


async def test_a_copy_resumes_from_an_interrupt_in_a_subgraph(
    async_client: roost.AsyncClient, name: str
) -> None:
    def ask(state: MessagesState) -> dict[str, Any]:
        return {"messages": [AIMessage(interrupt("may I?"))]}

    inner = StateGraph(MessagesState).add_node(ask).add_edge(START, "ask").compile()
    saver, copy = RoostSaver(async_client), f"{name} / copy"
    graph = StateGraph(MessagesState).add_node("in", inner).add_edge(START, "in").compile(saver)
    await graph.ainvoke(question(), thread(name))
    await saver.acopy_thread(name, copy)
    for thread_id, answer in [(name, "yes"), (copy, "no")]:
        resume: Command[Any] = Command(resume=answer)
        assert (await graph.ainvoke(resume, thread(thread_id)))["messages"][-1].content == answer


def test_a_copy_never_overwrites_a_thread(client: roost.Client, name: str) -> None:
    saver, target = RoostSaver(client), f"{name}-target"
    saver.put(thread(name), empty_checkpoint(), {}, {})
    kept = saver.put(thread(target), empty_checkpoint(), {}, {})
    with pytest.raises(roost.Rejected, match="DATABASE_EXISTS"):
        saver.copy_thread(name, target)
    assert [found.checkpoint["id"] for found in saver.list(thread(target))] == [
        kept["configurable"]["checkpoint_id"]
    ]


def test_a_copy_takes_a_target_that_has_only_been_read(client: roost.Client, name: str) -> None:
    saver, target = RoostSaver(client), f"{name}-target"
    graph = agent().compile(saver)
    graph.invoke(question(), thread(name))
    assert graph.get_state(thread(target)).values == {}
    saver.copy_thread(name, target)
    histories = [[it.values for it in graph.get_state_history(thread(t))] for t in (name, target)]
    assert histories[0] == histories[1] != []


def test_a_filter_looks_past_the_first_page(client: roost.Client, name: str) -> None:
    saver = RoostSaver(client)
    for step in range(260):
        saver.put(thread(name), empty_checkpoint(), {"step": step % 256}, {})
    assert len(list(saver.list(thread(name), filter={"step": 3}))) == 2


def test_pruning_copying_and_deleting_each_change_a_thread_in_one_request(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    witness, saver, copy = RoostSaver(client), RoostSaver(proxied), f"{name}-copy"
    for _ in range(3):
        agent().compile(witness).invoke(question(), thread(name))
    whole = len([*witness.list(thread(name))])
    sizes: list[int] = []
    proxy.after_each = lambda: sizes.append(len([*witness.list(thread(copy))]))
    saver.copy_thread(name, copy)
    saver.prune([copy])
    saver.delete_thread(copy)
    assert sizes == [whole, whole, 1, 0]


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("inner_saver", [None, True])
@pytest.mark.parametrize("schema", [Turns, Logged])
def test_every_earlier_checkpoint_can_be_replayed_edited_and_copied(
    client: roost.Client, name: str, durability: Durability, inner_saver: bool | None, schema: Any
) -> None:
    inner = StateGraph(schema).add_node("model", lambda state: {"log": ["answer"]})
    outer = StateGraph(schema).add_node("in", inner.add_edge(START, "model").compile(inner_saver))
    graph: Any = outer.add_edge(START, "in").compile(RoostSaver(client))
    for _ in range(2):
        graph.invoke({"log": []}, thread(name), durability="sync")
    for earlier in list(graph.get_state_history(thread(name))):
        graph.invoke(None, earlier.config, durability=durability)
        for config in (
            earlier.config,
            graph.update_state(earlier.config, {"log": ["edit"]}, as_node="in"),
            graph.update_state(earlier.config, None, as_node="__copy__"),
        ):
            state = graph.invoke({"log": ["again"]}, config, durability=durability)
            assert graph.get_state(thread(name)).values == state


def test_a_save_is_whole_though_a_channel_that_it_did_not_change_has_gone(
    client: roost.Client, name: str
) -> None:
    saver, checkpoint = RoostSaver(client), empty_checkpoint()
    checkpoint["channel_values"], checkpoint["channel_versions"] = {"a": "kept"}, {"a": "1"}
    saved = saver.put(thread(name), checkpoint, {}, {"a": "1"})
    RoostSaver(client).delete_thread(name)
    checkpoint["id"] = empty_checkpoint()["id"]
    found = saver.get(saver.put(saved, checkpoint, {}, {}))
    assert found is not None
    assert found["channel_values"] == {"a": "kept"}


def test_a_thread_that_is_larger_than_a_reply_is_read(client: roost.Client, name: str) -> None:
    graph, log = turns(RoostSaver(client)), []
    for _ in range(7):
        log += [os.urandom(4_000_000), "answer"]
        graph.invoke({"log": log[-2:-1]}, thread(name), durability="sync")
    assert turns(RoostSaver(client)).get_state(thread(name)).values == {"log": log}


def test_an_earlier_interrupt_is_answered_anew_only_after_a_replay_beside_a_delta_channel(
    client: roost.Client, name: str
) -> None:
    graph = asking(client, Logged)
    graph.invoke({"log": [0]}, thread(name))
    graph.invoke(Command(resume=1), thread(name))
    asked = graph.get_state(thread(name)).config
    first = graph.invoke(Command(resume=2), thread(name))
    answered = graph.get_state(thread(name)).config
    with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
        graph.invoke(Command(resume=3), asked)
    with pytest.raises(roost.Conflict):
        graph.invoke(Command(resume=2), asked)
    graph.invoke(None, asked)
    graph.invoke(Command(resume=1), thread(name))
    assert graph.invoke(Command(resume=3), thread(name)) == graph.get_state(thread(name)).values
    assert graph.get_state(answered).values == first


def test_a_subgraph_can_be_edited_after_its_parent_has_moved_on(
    client: roost.Client, name: str
) -> None:
    builder = StateGraph(Turns).add_node("in", asking(client, Turns).builder.compile())
    graph: Any = builder.add_edge(START, "in").compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    inner = graph.get_state(thread(name), subgraphs=True).tasks[0].state.config
    graph.invoke({"log": []}, thread(name))
    graph.update_state(inner, {"log": ["edit"]}, as_node="ask")


def test_a_table_may_have_the_name_of_a_function(client: roost.Client, name: str) -> None:
    saver = RoostSaver(client)
    client.database(saver.database_name(name)).execute("CREATE TABLE json_each(x)")
    saved = saver.put(thread(name), empty_checkpoint(), {}, {})
    saver.put_writes(saved, [("a", 1)], "task")
    found = saver.get_tuple(saved)
    assert found
    assert found.pending_writes == [("task", "a", 1)]
