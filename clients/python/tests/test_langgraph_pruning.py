"""A prune changes no state that can still be read or resumed."""

import contextlib
import operator
from pathlib import Path
from typing import Annotated, Any, TypedDict

import pytest
from conversation import agent, question, thread
from graphs import Logged, Turns, counting, turns
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from proxy import Proxy

import roost
from roost.langgraph import RoostSaver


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
