"""No run or update hides what another worker has saved."""

import asyncio
import contextlib
import functools
import operator
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, Any, cast

import pytest
from conversation import thread
from disturbed import Disturbed
from graphs import Logged, Turns, asking, turns, two_questions
from langgraph.graph import START, StateGraph
from langgraph.types import Command, Durability, StateUpdate, interrupt
from proxy import Proxy

import roost
from roost.langgraph import RoostSaver

pytestmark = pytest.mark.usefixtures("lapsing_leases")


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
    def before(save: int) -> None:
        if save == 0:
            RoostSaver(client).put_writes(read, [("log", [9])], "a task of another run")

    graph = logging(client, lambda _: {"log": [1]})
    overtaken = graph.copy({"checkpointer": Disturbed(client, before)})
    acknowledged = graph.invoke({"log": []}, thread(name))
    read = graph.get_state(thread(name)).config
    with contextlib.suppress(roost.Conflict):
        acknowledged = overtaken.invoke({"log": []}, thread(name), durability="exit")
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


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("rivals_step", [None, {"log": ["fast"]}])
def test_an_overtaken_run_is_refused_though_it_ends_in_an_interrupt_and_saves_no_checkpoint(
    client: roost.Client, name: str, durability: Durability, rivals_step: object
) -> None:
    fast = asking(client, Turns)
    slow = asking(client, Turns, lambda: fast.invoke(rivals_step, thread(name)))
    fast.invoke({"log": []}, thread(name))
    with pytest.raises(roost.Conflict):
        slow.invoke(Command(resume="slow"), thread(name), durability=durability)
    log = fast.invoke(Command(resume="last"), thread(name))["log"]
    assert log == (["fast"] if rivals_step else ["slow", "last"])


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
