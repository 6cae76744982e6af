"""The checkpointer, under LangGraph's conformance suite and real graphs."""

import asyncio
import contextlib
import functools
import itertools
import operator
import os
import threading
import time
from collections.abc import AsyncGenerator, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Annotated, Any, TypedDict, cast

import pytest
from conversation import agent, question, thread
from langchain_core.messages import AIMessage, RemoveMessage
from langgraph.channels import DeltaChannel
from langgraph.checkpoint.base import empty_checkpoint
from langgraph.checkpoint.conformance import checkpointer_test, validate
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.errors import GraphInterrupt
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.pregel._loop import SyncPregelLoop
from langgraph.types import Command, Durability, RetryPolicy, StateUpdate, interrupt
from proxy import FORBIDDEN, Proxy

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


def test_a_turn_sends_what_it_adds_even_from_a_new_process(
    proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    sent = []
    for _ in range(12):
        proxy.seen.clear()
        state = (
            agent().compile(RoostSaver(proxied)).invoke(question(), thread(name), durability="sync")
        )
        assert len(proxy.seen) == 10, "one read and nine saves"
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


def test_pruning_frees_what_the_latest_state_does_not_need(client: roost.Client, name: str) -> None:
    saver = RoostSaver(client)
    graph, db = agent().compile(saver), client.database(saver.database_name(name))
    state = [graph.invoke(question(), thread(name)) for _ in range(5)][-1]
    count = "SELECT (SELECT count(*) FROM pieces), (SELECT count(*) FROM channels)"
    [before] = db.execute(count).rows
    saver.prune([name])
    [after] = db.execute(count).rows
    assert after[0] < before[0]
    assert after[1] == 1
    assert [snapshot.values for snapshot in graph.get_state_history(thread(name))] == [state]


def _extend(log: list[int], writes: Sequence[list[int]]) -> list[int]:
    return [*log, *itertools.chain(*writes)]


class Logged(TypedDict):
    log: Annotated[list[int], DeltaChannel(_extend, snapshot_frequency=7)]


def test_pruning_keeps_what_a_delta_channel_is_rebuilt_from(
    client: roost.Client, name: str
) -> None:
    saver = RoostSaver(client)
    builder = StateGraph(Logged).add_node("count", lambda state: {"log": [len(state["log"])]})
    graph = builder.add_edge(START, "count").compile(saver)
    for turn in range(1, 11):
        graph.invoke({"log": []}, thread(name))
        saver.prune([name])
        assert graph.get_state(thread(name)).values == {"log": list(range(turn))}
    assert len(list(saver.list(thread(name)))) < 15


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


class Turns(TypedDict):
    log: Annotated[list[Any], operator.add]


def turns(saver: Any, meanwhile: Callable[[], object] = lambda: None) -> Any:
    def model(state: Turns) -> Turns:
        meanwhile()
        return {"log": ["answer"]}

    return StateGraph(Turns).add_node(model).add_edge(START, "model").compile(saver)


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("is_new", [True, False])
@pytest.mark.parametrize("moment", ["after the read", "in the model"])
def test_a_run_that_another_has_overtaken_is_refused(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    durability: Durability,
    is_new: bool,
    moment: str,
) -> None:
    other, acknowledged = turns(RoostSaver(client)), list[object]()

    def overtake(now: str) -> None:
        if now == moment and not acknowledged:
            # With saves in the background, this may be the run that is refused.
            while not acknowledged:
                with contextlib.suppress(roost.Conflict):
                    acknowledged.append(other.invoke({"log": ["fast"]}, thread(name)))

    if not is_new:
        other.invoke({"log": ["first"]}, thread(name))
    proxy.after_each = lambda: overtake("after the read")
    slow = turns(RoostSaver(proxied), lambda: overtake("in the model"))
    with pytest.raises(roost.Conflict):
        slow.invoke({"log": ["slow"]}, thread(name), durability=durability)
    assert [other.get_state(thread(name)).values] == acknowledged


@pytest.mark.parametrize("is_new", [True, False])
def test_an_edit_that_a_run_has_overtaken_is_refused(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, is_new: bool
) -> None:
    other = turns(RoostSaver(client))
    if not is_new:
        other.invoke({"log": ["first"]}, thread(name))
    proxy.after_each = lambda: (
        len(proxy.seen) == 1 and other.invoke({"log": ["fast"]}, thread(name))
    )
    with pytest.raises(roost.Conflict):
        turns(RoostSaver(proxied)).update_state(thread(name), {"log": ["edit"]}, as_node="model")
    assert other.get_state(thread(name)).values["log"][-2:] == ["fast", "answer"]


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


def logging(client: roost.Client, model: Callable[[Logged], Logged]) -> Any:
    builder = StateGraph(Logged).add_node("model", lambda state: model(state))
    return builder.add_edge(START, "model").compile(RoostSaver(client))


def test_an_overtaken_run_adds_nothing_to_a_delta_channel(client: roost.Client, name: str) -> None:
    fast, acknowledged = logging(client, lambda _: {"log": [2]}), []

    def overtaken(_: Logged) -> Logged:
        acknowledged.append(fast.invoke({"log": [1]}, thread(name), durability="sync"))
        return {"log": [3]}

    with pytest.raises(roost.Conflict):
        logging(client, overtaken).invoke({"log": [0]}, thread(name), durability="sync")
    assert [fast.get_state(thread(name)).values] == acknowledged


def test_a_write_between_a_runs_read_and_its_first_save_stays_out_of_a_delta_channel(
    client: roost.Client, name: str
) -> None:
    def model(state: Logged) -> Logged:
        if state["log"]:
            RoostSaver(client).put_writes(read, [("log", [9])], "a task of another run")
        return {"log": [1]}

    graph = logging(client, model)
    acknowledged = graph.invoke({"log": []}, thread(name))
    read = graph.get_state(thread(name)).config
    with contextlib.suppress(roost.Conflict):
        acknowledged = graph.invoke({"log": []}, thread(name), durability="exit")
    assert graph.get_state(thread(name)).values == acknowledged


class Dying(RoostSaver):
    """Its worker dies after it has stored its writes, and before it saves a checkpoint."""

    def put(self, *_: Any, **__: Any) -> Any:
        raise InterruptedError


@pytest.mark.parametrize("durability", ["sync", "exit"])
def test_a_delta_channel_holds_what_was_acknowledged_whenever_another_worker_stores_a_write(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, durability: Durability
) -> None:
    graph, witness = (logging(it, lambda _: {"log": [2]}) for it in (proxied, client))
    rival = witness.copy({"checkpointer": Dying(client)})

    def run_with_a_rival_after(requests: int) -> bool:
        """Whether the rival came before the run had ended."""
        config = thread(f"{name}-{requests}")

        def interfere() -> None:
            if len(proxy.seen) == requests:
                with contextlib.suppress(InterruptedError, roost.Conflict):
                    rival.update_state(config, {"log": [9]}, as_node="model")

        witness.invoke({"log": [0]}, config)
        proxy.seen.clear()
        proxy.after_each = interfere
        with contextlib.suppress(roost.Conflict):
            assert graph.invoke({"log": [1]}, config, durability=durability)["log"] == [0, 2, 1, 2]
            assert witness.get_state(config).values == {"log": [0, 2, 1, 2]}
        assert 9 not in witness.invoke({"log": []}, config)["log"]
        assert 9 not in witness.get_state(config).values["log"]
        return len(proxy.seen) >= requests

    requests = 1
    while run_with_a_rival_after(requests):
        requests += 1
    assert requests > 3


def asking(client: roost.Client, schema: Any, meanwhile: Callable[[], object] = int) -> Any:
    def ask(state: Any) -> Any:
        meanwhile()
        return {"log": [interrupt("first?"), interrupt("second?")]}

    return StateGraph(schema).add_node(ask).add_edge(START, "ask").compile(RoostSaver(client))


def test_an_earlier_interrupt_can_be_answered_anew_beside_a_delta_channel(
    client: roost.Client, name: str
) -> None:
    graph = asking(client, Logged)
    graph.invoke({"log": [0]}, thread(name))
    graph.invoke(Command(resume=1), thread(name))
    asked = graph.get_state(thread(name)).config
    first = graph.invoke(Command(resume=2), thread(name))
    answered = graph.get_state(thread(name)).config
    assert graph.invoke(Command(resume=3), asked) == graph.get_state(thread(name)).values
    assert graph.get_state(answered).values == first


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("rivals_step", [Command(resume="fast"), {"log": ["fast"]}])
def test_an_overtaken_run_is_refused_though_it_ends_in_an_interrupt_and_saves_no_checkpoint(
    client: roost.Client, name: str, durability: Durability, rivals_step: object
) -> None:
    fast = asking(client, Turns)
    slow = asking(client, Turns, lambda: fast.invoke(rivals_step, thread(name)))
    fast.invoke({"log": []}, thread(name))
    with pytest.raises(roost.Conflict):
        slow.invoke(Command(resume="slow"), thread(name), durability=durability)
    assert "slow" not in fast.invoke(Command(resume="last"), thread(name))["log"]


def test_a_prune_is_refused_if_a_branch_has_begun_from_what_it_would_drop(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    graph, acknowledged = turns(RoostSaver(client)), []
    graph.invoke({"log": ["first"]}, thread(name))
    earlier = graph.get_state(thread(name)).config
    graph.invoke({"log": ["second"]}, thread(name))

    def branch() -> None:
        if len(proxy.seen) == 1:
            graph.invoke({"log": ["branch"]}, earlier)
            acknowledged.extend(graph.get_state_history(thread(name)))

    proxy.after_each = branch
    with pytest.raises(roost.Conflict):
        RoostSaver(proxied).prune([name])
    assert [*graph.get_state_history(thread(name))] == acknowledged


@pytest.mark.parametrize("by", ["a backup", "a copy"])
def test_a_prune_is_refused_if_an_older_thread_has_taken_the_place_of_what_it_read(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, by: str, tmp_path: Path
) -> None:
    saver, older = RoostSaver(client), f"{name}-older"
    graph, db = turns(saver), client.database(saver.database_name(name))
    restored = graph.invoke({"log": ["older"]}, thread(older))
    client.database(saver.database_name(older)).export_file(tmp_path / "backup")
    graph.invoke({"log": ["newer"]}, thread(name))

    def replace() -> None:
        if len(proxy.seen) == 1 and by == "a backup":
            db.import_file(tmp_path / "backup")
        elif len(proxy.seen) == 1:
            saver.delete_thread(name)
            saver.copy_thread(older, name)

    proxy.after_each = replace
    with contextlib.suppress(roost.Conflict):
        RoostSaver(proxied).prune([name])
    assert graph.get_state(thread(name)).values == restored


def two_questions(client: roost.Client) -> Any:
    def first(state: Turns) -> Turns:
        return {"log": [interrupt("first?")]}

    builder = StateGraph(Turns).add_node(first).add_edge(START, "first")
    builder.add_node("second", lambda _: {"log": [interrupt("second?")]}).add_edge(START, "second")
    return builder.compile(RoostSaver(client))


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("kind", ["an answer", "an update"])
def test_of_two_runs_that_stop_at_the_same_interrupt_none_loses_a_result_that_it_showed(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    durability: Durability,
    kind: str,
) -> None:
    fast, acknowledged = two_questions(client), []
    asked = {it.value: it.id for it in fast.invoke({"log": []}, thread(name))["__interrupt__"]}

    def say(graph: Any, word: str) -> None:
        answer: Command[Any] = Command(resume={asked["first?"]: word})
        command = answer if kind == "an answer" else Command(update={"log": [word]})
        with contextlib.suppress(roost.Conflict):
            assert word in graph.invoke(command, thread(name), durability=durability)["log"]
            acknowledged.append(word)

    proxy.after_each = lambda: say(fast, "fast") if len(proxy.seen) == 1 else None
    say(two_questions(proxied), "slow")
    assert fast.get_state(thread(name)).values["log"] == acknowledged != []


def remembering(client: roost.Client) -> Any:
    """Its subgraph keeps a memory of its own from run to run."""

    class Memory(Turns):
        memory: Annotated[list[Any], operator.add]

    def model(state: Memory) -> dict[str, Any]:
        return {"memory": state["log"][-1:], "log": [[*state["memory"], state["log"][-1]]]}

    inner = StateGraph(Memory).add_node(model).add_edge(START, "model").compile(checkpointer=True)
    return StateGraph(Turns).add_node("in", inner).add_edge(START, "in").compile(RoostSaver(client))


@pytest.mark.parametrize("durability", ["sync", "exit"])
@pytest.mark.parametrize("is_new", [True, False])
def test_an_overtaken_run_hides_nothing_that_a_subgraph_remembers(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    durability: Durability,
    is_new: bool,
) -> None:
    fast = remembering(client)

    def run_with_a_rival_after(requests: int) -> bool:
        """Whether the rival came before the run had ended."""
        config, acknowledged = thread(f"{name}-{requests}"), set()

        def turn(graph: Any, word: str) -> None:
            with contextlib.suppress(roost.Conflict):
                graph.invoke({"log": [word]}, config, durability=durability)
                acknowledged.add(word)

        if not is_new:
            turn(fast, "first")
        proxy.seen.clear()
        proxy.after_each = lambda: turn(fast, "fast") if len(proxy.seen) == requests else None
        turn(remembering(proxied), "slow")
        assert acknowledged <= set(fast.invoke({"log": ["last"]}, config)["log"][-1])
        return len(proxy.seen) >= requests

    requests = 1
    while run_with_a_rival_after(requests):
        requests += 1
    assert requests > 3


@pytest.mark.parametrize(
    ("durability", "is_new"), [("sync", True), ("sync", False), ("exit", False)]
)
def test_a_run_whose_thread_is_deleted_is_refused_though_it_ends_in_an_interrupt(
    client: roost.Client, name: str, durability: Durability, is_new: bool
) -> None:
    if not is_new:
        asking(client, Turns).invoke({"log": []}, thread(name))
    graph = asking(client, Turns, lambda: RoostSaver(client).delete_thread(name))
    with pytest.raises(roost.Conflict):
        graph.invoke({"log": ["question"]}, thread(name), durability=durability)


def test_a_subgraph_can_be_edited_after_its_parent_has_moved_on(
    client: roost.Client, name: str
) -> None:
    builder = StateGraph(Turns).add_node("in", asking(client, Turns).builder.compile())
    graph: Any = builder.add_edge(START, "in").compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    inner = graph.get_state(thread(name), subgraphs=True).tasks[0].state.config
    graph.invoke({"log": []}, thread(name))
    graph.update_state(inner, {"log": ["edit"]}, as_node="ask")


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("is_update_slow", [True, False])
def test_an_update_that_saves_no_checkpoint_is_not_hidden_by_a_run_that_has_not_seen_it(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    durability: Durability,
    is_update_slow: bool,
) -> None:
    fast, slow = (turns(RoostSaver(it)) for it in (client, proxied))
    fast.invoke({"log": []}, thread(name))
    acknowledged: set[str] = set()

    def say(graph: Any, is_update: bool) -> None:
        word = {"log": ["update" if is_update else "input"]}
        with contextlib.suppress(roost.Conflict):
            graph.invoke(
                Command(update=word) if is_update else word, thread(name), durability=durability
            )
            acknowledged.update(word["log"])

    proxy.after_each = lambda: say(fast, not is_update_slow) if len(proxy.seen) == 1 else None
    say(slow, is_update_slow)
    assert set() < acknowledged <= set(fast.get_state(thread(name)).values["log"])


@pytest.mark.parametrize("kind", ["two steps", "a copy", "an edited copy"])
@pytest.mark.parametrize("is_async", [False, True])
async def test_no_step_of_an_update_hides_a_turn_that_came_after_its_first_read(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, kind: str, is_async: bool
) -> None:
    fast, slow = (turns(RoostSaver(it)) for it in (client, proxied))
    update: Any = functools.partial(asyncio.to_thread, slow.bulk_update_state)
    edit = StateUpdate({"log": ["edit"]}, "model")
    copy = StateUpdate(None if kind == "a copy" else cast(Any, [edit]), "__copy__")
    steps = [[edit], [edit]] if kind == "two steps" else [[copy]]

    async def update_with_a_rival_after(requests: int) -> bool:
        """Whether the rival came before the update had ended."""
        config = thread(f"{name}-{requests}")

        def interfere() -> None:
            if len(proxy.seen) == requests:
                fast.invoke({"log": ["rival"]}, config)

        fast.invoke({"log": []}, config)
        proxy.seen.clear()
        proxy.after_each = interfere
        try:
            await (slow.abulk_update_state if is_async else update)(config, steps)
        except roost.Conflict:
            assert len(proxy.seen) > requests
        has_come = len(proxy.seen) >= requests
        assert ("rival" in fast.get_state(config).values["log"]) == has_come
        return has_come

    requests = 1
    while await update_with_a_rival_after(requests):
        requests += 1
    assert requests > 2


def test_nor_does_an_input_to_a_thread_that_was_empty(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    def interfere() -> None:
        if len(proxy.seen) == 1:
            fast.invoke({"log": ["rival"]}, thread(name))

    fast, slow = (turns(RoostSaver(it)) for it in (client, proxied))
    proxy.after_each = interfere
    with pytest.raises(roost.Conflict):
        slow.update_state(thread(name), {"log": ["edit"]}, as_node="__input__")
    assert fast.get_state(thread(name)).values["log"] == ["rival", "answer"]
    slow.update_state(thread(f"{name}-alone"), {"log": ["edit"]}, as_node="__input__")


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
        if len(proxy.seen) == 2:
            fast.invoke(Command(resume={asked.id: "fast"}), thread(name))

    proxy.after_each = overtake
    with pytest.raises(roost.Conflict):
        slow.invoke(Command(resume={asked.id: "slow"}), thread(name), durability=durability)
    assert slow.invoke(Command(resume="next"), thread(name))["log"] == ["fast", "next"]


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
        if len(proxy.seen) == 2:
            fast.invoke(Command(resume={asked.id: "fast"}), thread(name))

    outer = StateGraph(Turns).add_node(call, error_handler=handle).add_edge(START, "call")
    fast: Any = outer.compile(RoostSaver(client))
    slow: Any = outer.compile(RoostSaver(proxied))
    [asked] = fast.invoke({"log": []}, thread(name))["__interrupt__"]
    proxy.after_each = overtake
    invoke: Any = slow.ainvoke if is_async else functools.partial(asyncio.to_thread, slow.invoke)
    with pytest.raises(roost.Conflict):
        await invoke(Command(resume={asked.id: "slow"}), thread(name), durability=durability)
    assert slow.invoke(Command(resume="next"), thread(name))["log"] == ["fast", "next"]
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


def test_a_stream_that_is_closed_at_its_interrupt_raises_the_error_of_its_last_save(
    client: roost.Client, name: str
) -> None:
    fast = asking(client, Turns)
    slow = asking(client, Turns, lambda: fast.invoke(Command(resume="fast"), thread(name)))
    fast.invoke({"log": []}, thread(name))
    chunks = slow.stream(Command(resume="slow"), thread(name), durability="exit")
    assert "__interrupt__" in next(chunks)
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


@pytest.mark.parametrize("is_async", [False, True])
async def test_an_update_that_is_refused_leaves_nothing(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, is_async: bool
) -> None:
    graph = two_questions(client)
    asked = {it.value: it.id for it in graph.invoke({"log": []}, thread(name))["__interrupt__"]}

    def answer(question: str, word: str) -> Any:
        return graph.invoke(Command(resume={asked[question]: word}), thread(name))

    proxy.after_each = lambda: len(proxy.seen) == 1 and answer("first?", "yes")
    late, update = two_questions(proxied), (thread(name), {"log": ["refused"]}, "second")
    with pytest.raises(roost.Conflict):
        await late.aupdate_state(*update) if is_async else late.update_state(*update)
    assert answer("second?", "no") == {"log": ["yes", "no"]}


def test_a_run_that_an_updates_router_begins_is_saved_by_itself(
    client: roost.Client, name: str
) -> None:
    other, others = two_questions(client), thread(f"{name}-other")
    asked = {it.value: it.id for it in other.invoke({"log": []}, others)["__interrupt__"]}

    def route(_: Turns) -> str:
        other.invoke(Command(resume={asked["first?"]: "yes"}), others)
        return "__end__"

    builder = StateGraph(Turns).add_node("model", lambda _: {}).add_edge(START, "model")
    graph = builder.add_conditional_edges("model", route).compile(RoostSaver(client))
    graph.update_state(thread(name), {"log": []}, "model")
    assert other.get_state(others).values == {"log": ["yes"]}


class LoggedTwice(TypedDict, total=False):
    log: Annotated[list[int], DeltaChannel(_extend, snapshot_frequency=5)]
    notes: Annotated[list[int], DeltaChannel(_extend, snapshot_frequency=4)]


def counting(saver: RoostSaver, state: Any = LoggedTwice) -> Any:
    builder = StateGraph(state).add_node("count", lambda state: {"log": [len(state["log"])]})
    return builder.add_edge(START, "count").compile(saver)


def test_no_checkpoint_has_another_value_after_a_prune(client: roost.Client, name: str) -> None:
    saver = RoostSaver(client)
    graph = counting(saver)
    for turn in range(6):
        graph.invoke({"log": [turn], "notes": [turn]}, thread(name))
    history = [*graph.get_state_history(thread(name))]
    saver.prune([name])
    assert [it.values for it in graph.get_state_history(thread(name))] == [history[0].values]
    for earlier in history:
        with contextlib.suppress(roost.Conflict):
            assert graph.get_state(earlier.config).values in (earlier.values, {})


def test_a_delta_channel_can_be_added_after_a_prune(client: roost.Client, name: str) -> None:
    saver = RoostSaver(client)
    for _ in range(10):
        counting(saver, Logged).invoke({"log": []}, thread(name))
    saver.prune([name])
    expected = counting(saver).invoke({"log": [], "notes": [1]}, thread(name))
    assert counting(saver).get_state(thread(name)).values == expected


@pytest.mark.parametrize("strategy", ["keep_latest", "delete"])
@pytest.mark.parametrize("reads", [1, 2])
def test_a_delta_channel_that_is_pruned_while_it_is_read_is_not_cut_short(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, strategy: str, reads: int
) -> None:
    saver = RoostSaver(client)

    def take_turns() -> None:
        for turn in range(7):
            counting(saver).invoke({"log": [turn], "notes": [turn]}, thread(name))

    def prune() -> None:
        if len(proxy.seen) == reads:
            take_turns()
            saver.prune([name], strategy=strategy)

    take_turns()
    whole = counting(saver).get_state(thread(name)).values
    proxy.after_each = prune
    # The first request reads the checkpoint, and the second all its ancestors.
    with pytest.raises(roost.Conflict) if reads == 1 else contextlib.nullcontext():
        assert counting(RoostSaver(proxied)).get_state(thread(name)).values == whole
    assert len(proxy.seen) == 2


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("command", [Command(resume="late"), Command(update={"log": ["late"]})])
def test_a_command_that_is_overtaken_before_it_has_saved_leaves_nothing(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    durability: Durability,
    command: Command[Any],
) -> None:
    def asking(client: roost.Client) -> Any:
        builder = StateGraph(Turns).add_edge(START, "ask")
        builder.add_node("ask", lambda _: {"log": [interrupt("look?"), interrupt("delete?")]})
        return builder.compile(RoostSaver(client))

    graph = asking(client)
    [asked] = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    answer: Command[Any] = Command(resume={asked.id: "yes"})
    proxy.after_each = lambda: len(proxy.seen) == 1 and graph.invoke(answer, thread(name))
    with pytest.raises(roost.Conflict):
        asking(proxied).invoke(command, thread(name), durability=durability)
    after = graph.invoke(None, thread(name))
    assert (after["log"], [it.value for it in after["__interrupt__"]]) == ([], ["delete?"])


class Said(TypedDict):
    said: str
    reply: list[str]


class Remembered(Said):
    memory: Annotated[list[str], operator.add]


@pytest.mark.parametrize("as_node", [None, START, "__copy__"])
def test_a_subgraph_keeps_its_state_when_a_pruned_thread_goes_on_from_its_latest_id(
    client: roost.Client, name: str, as_node: str | None
) -> None:
    failures = ["two"]

    def remember(state: Remembered) -> dict[str, Any]:
        if state["said"] in failures:
            raise TimeoutError(failures.pop())
        return {"memory": [state["said"]], "reply": [*state["memory"], state["said"]]}

    saver = RoostSaver(client)
    inner = StateGraph(Remembered).add_node(remember).add_edge(START, "remember").compile(True)
    graph: Any = StateGraph(Said).add_node("in", inner).add_edge(START, "in").compile(saver)
    graph.invoke({"said": "one"}, thread(name))
    with pytest.raises(TimeoutError):
        graph.invoke({"said": "two"}, thread(name))
    saver.prune([name])
    if as_node:
        graph.update_state(thread(name), {"said": "two"} if as_node == START else None, as_node)
    assert graph.invoke(None, graph.get_state(thread(name)).config)["reply"] == ["one", "two"]


@pytest.mark.filterwarnings("ignore:.*(v3|astream_log)")
@pytest.mark.parametrize("kind", ["v2", "v3", "v3, sync", "log"])
@pytest.mark.parametrize("is_overtaken", [False, True])
async def test_closing_a_stream_of_events_waits_for_its_saves_and_raises_their_failure(
    client: roost.Client,
    proxied: roost.Client,
    proxy: Proxy,
    name: str,
    kind: str,
    is_overtaken: bool,
) -> None:
    def asking(client: roost.Client) -> Any:
        builder = StateGraph(Turns).add_edge(START, "ask")
        builder.add_node("ask", lambda _: {"log": [interrupt("look?"), interrupt("delete?")]})
        return builder.compile(RoostSaver(client))

    async def answer_and_close(graph: Any, *args: Any) -> None:
        if kind == "v2":
            async with contextlib.aclosing(graph.astream_events(*args, version="v2")) as events:
                async for event in events:
                    if "__interrupt__" in event["data"].get("chunk", ()):
                        await asyncio.sleep(0.05)
                        return
        elif kind == "log":
            async with contextlib.aclosing(graph.astream_log(*args)) as patches:
                async for patch in patches:
                    if "__interrupt__" in str(patch):
                        return
        elif kind == "v3":
            async with await graph.astream_events(*args, version="v3") as events:
                async for event in events:
                    if event["params"].get("interrupts"):
                        return
        else:
            with graph.stream_events(*args, version="v3") as events:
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
        if "__interrupt__" in event["data"].get("chunk", ()):
            break
    await is_held.wait()
    # Until the run is waiting for its saves.
    for _ in range(200):
        await asyncio.sleep(0.001)
    closing = asyncio.ensure_future(events.aclose())
    has_closed_early, _ = await asyncio.wait([closing], timeout=2)
    may_pass.set()
    await closing
    assert not has_closed_early
    assert is_saved.is_set()


def test_nor_does_a_command_that_is_overtaken_by_the_run_that_made_its_checkpoint(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    has_begun, may_end = threading.Event(), threading.Event()

    def slow(state: Turns) -> Turns:
        has_begun.set()
        may_end.wait()
        return {"log": ["slow"]}

    def build(client: roost.Client) -> Any:
        builder = StateGraph(Turns).add_node(slow).add_node("ask", lambda _: interrupt("look?"))
        return builder.add_edge(START, "slow").add_edge(START, "ask").compile(RoostSaver(client))

    graph = build(client)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(graph.invoke, {"log": []}, thread(name), durability="sync")
        has_begun.wait()
        proxy.after_each = lambda: [step() for step in (may_end.set, first.result)]
        with pytest.raises(roost.Conflict):
            build(proxied).invoke(Command(update={"log": ["late"]}), thread(name))
    assert graph.invoke(None, thread(name))["log"] == ["slow"]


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


def test_turns_with_a_subgraph_may_go_on_beside_a_prune(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    builder = StateGraph(Turns).add_node("in", turns(True)).add_edge(START, "in")
    graph: Any = builder.compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    proxy.after_each = lambda: [
        graph.invoke({"log": []}, thread(name)) for _ in range(2) if len(proxy.seen) == 1
    ]
    RoostSaver(proxied).prune([name])


def test_no_run_starts_from_a_checkpoint_that_a_prune_has_kept_only_as_an_ancestor(
    client: roost.Client, name: str
) -> None:
    saver = RoostSaver(client)
    graph = counting(saver, Logged)
    graph.invoke({"log": []}, thread(name))
    earlier = graph.get_state(thread(name)).parent_config
    saver.prune([name])
    with pytest.raises(roost.Conflict):
        graph.invoke(None, earlier)


def test_a_listing_goes_on_beside_a_prune(client: roost.Client, name: str) -> None:
    saver = RoostSaver(client)
    counting(saver, Logged).invoke({"log": []}, thread(name))
    listing = saver.list(thread(name))
    next(listing)
    saver.prune([name])
    assert len([*listing]) == 2


def paying(saver: RoostSaver, payments: list[None]) -> Any:
    """Its subgraph pays, and then asks two questions."""
    inner: Any = StateGraph(Turns).add_edge(START, "pay").add_edge("pay", "a").add_edge("a", "b")
    inner.add_node("pay", lambda _: payments.append(None))
    inner.add_node("a", lambda _: {"log": [interrupt("a?")]})
    inner.add_node("b", lambda _: {"log": [interrupt("b?")]})
    builder = StateGraph(Turns).add_node("in", inner.compile(True)).add_edge(START, "in")
    return builder.compile(saver)


def test_a_prune_keeps_the_checkpoint_of_a_subgraph_that_the_roots_latest_names(
    client: roost.Client, name: str
) -> None:
    saver, payments = RoostSaver(client), list[None]()
    graph = paying(saver, payments)
    graph.invoke({"log": []}, thread(name))
    graph.invoke(None, graph.get_state(thread(name), subgraphs=True).tasks[0].state.config)
    graph.invoke(Command(resume="yes"), thread(name))
    saver.prune([name])
    graph.invoke(Command(resume="yes"), graph.get_state(thread(name)).config)
    assert len(payments) == 1


def test_a_subgraph_does_not_start_again_for_an_answer_to_a_checkpoint_that_is_gone(
    client: roost.Client, name: str
) -> None:
    saver, payments = RoostSaver(client), list[None]()
    graph = paying(saver, payments)
    graph.invoke({"log": []}, thread(name))
    asking = graph.get_state(thread(name), subgraphs=True).tasks[0].state.config
    graph.invoke(Command(resume="yes"), thread(name))
    saver.prune([name])
    with contextlib.suppress(roost.Conflict):
        graph.invoke(Command(resume="yes"), asking, durability="exit")
    assert len(payments) == 1


def test_a_late_answer_to_a_subgraph_does_not_empty_a_pruned_thread(
    client: roost.Client, name: str
) -> None:
    saver = RoostSaver(client)
    inner = StateGraph(Turns).add_node("ask", lambda _: {"log": [interrupt("look?")]})
    builder = StateGraph(Turns).add_node("in", inner.add_edge(START, "ask").compile())
    graph: Any = builder.add_edge(START, "in").compile(saver)
    graph.invoke({"log": []}, thread(name))
    asking = graph.get_state(thread(name), subgraphs=True).tasks[0].state.config
    answered = graph.invoke(Command(resume="yes"), thread(name))
    saver.prune([name])
    with contextlib.suppress(roost.Conflict):
        graph.invoke(Command(resume="yes"), asking, durability="sync")
    assert graph.get_state(thread(name)).values == answered


def test_nor_does_an_update_of_a_checkpoint_that_is_gone(client: roost.Client, name: str) -> None:
    saver = RoostSaver(client)
    graph = turns(saver)
    answered = graph.invoke({"log": ["question"]}, thread(name))
    earlier = graph.get_state(thread(name)).parent_config
    saver.prune([name])
    with contextlib.suppress(roost.Conflict):
        graph.update_state(earlier, {"log": []}, "model")
    assert graph.get_state(thread(name)).values == answered
