"""An answer that comes late, or again, approves nothing else, even after an edit or a prune."""

import contextlib
from typing import Any

import pytest
from conversation import thread
from langgraph.graph import START
from langgraph.types import Command, interrupt
from test_langgraph_durability import chain

import roost
from roost.langgraph import RoostSaver


@pytest.mark.parametrize("stop", ["interrupt_before", "interrupt_after", "in a subgraph"])
@pytest.mark.parametrize("left_by", ["a new turn", "its answer and a prune"])
def test_an_answer_to_a_question_that_was_left_passes_no_breakpoint(
    client: roost.Client, name: str, stop: str, left_by: str
) -> None:
    paid, saver, config = list[None](), RoostSaver(client), thread(name)
    nodes = [lambda it: None if it["log"] else interrupt("tip?") and None, lambda _: None]
    pay = chain(lambda _: paid.append(None))
    graph: Any
    if stop == "in a subgraph":
        graph = chain(*nodes, pay.compile(interrupt_before=["node0"])).compile(saver)
    else:
        stops: Any = {stop: ["node2" if stop == "interrupt_before" else "node1"]}
        graph = chain(*nodes, pay.compile()).compile(saver, **stops)
    [asked] = graph.invoke({"log": []}, config)["__interrupt__"]
    answer: Any = Command(resume={asked.id: "no"})
    if left_by == "a new turn":
        graph.invoke({"log": ["never mind"]}, config)
    else:
        graph.invoke(answer, config)
        saver.prune([name])
    for _ in range(2):
        graph.invoke(answer, config)
    assert paid == []
    graph.invoke(None, config)
    assert paid == [None]


def test_nor_one_that_an_edit_has_led_to(client: roost.Client, name: str) -> None:
    paid, config = list[None](), thread(name)
    builder = chain(lambda _: interrupt("tip?"), lambda _: paid.append(None))
    graph = builder.compile(RoostSaver(client), interrupt_before=["node1"])
    [asked] = graph.invoke({"log": []}, config)["__interrupt__"]
    graph.update_state(config, {"log": ["never mind"]}, "node0")
    for _ in range(2):
        graph.invoke(Command(resume={asked.id: "no"}), config)
    assert paid == []
    graph.invoke(None, config)
    assert paid == [None]


@pytest.mark.parametrize(
    "between",
    [
        "edit",
        "edit edit",
        "edit run",
        "prune",
        "prune prune",
        "prune edit",
        "edit prune",
        "edit prune prune",
    ],
)
@pytest.mark.parametrize("is_by_id", [False, True])
def test_a_command_that_is_sent_again_after_a_later_error_counts_once(
    client: roost.Client, name: str, between: str, is_by_id: bool
) -> None:
    def pay(_: Any) -> Any:
        if is_down:
            raise ConnectionError
        return {"log": [interrupt("pay?")]}

    is_down, saver, config = True, RoostSaver(client), thread(name)
    graph = chain(lambda _: interrupt("quote?") and None, lambda _: None, pay).compile(saver)
    [asked] = graph.invoke({"log": []}, config)["__interrupt__"]
    answer: Any = Command(resume={asked.id: "yes"} if is_by_id else "yes", update={"log": ["note"]})
    with pytest.raises(ConnectionError):
        graph.invoke(answer, config)
    for action in between.split():
        if action == "prune":
            saver.prune([name])
        elif action == "edit":
            graph.update_state(config, {"log": []}, "node0")
        else:
            with contextlib.suppress(ConnectionError):
                graph.invoke(None, config)
    is_down = False
    state = graph.invoke(answer, config)
    assert (state["log"], [it.value for it in state["__interrupt__"]]) == (["note"], ["pay?"])


@pytest.mark.parametrize("edits", [1, 2])
@pytest.mark.parametrize("added", [[], ["1000"]])
def test_after_an_edit_and_a_prune_an_answer_goes_only_to_an_equal_question(
    client: roost.Client, name: str, edits: int, added: list[str]
) -> None:
    saver, config = RoostSaver(client), thread(name)
    graph = chain(lambda it: {"log": [interrupt(it["log"][-1])]}).compile(saver)
    graph.invoke({"log": ["10"]}, config)
    for _ in range(edits):
        graph.update_state(config, {"log": added}, START)
    for _ in range(2):
        saver.prune([name])
    with (
        pytest.raises(roost.Rejected, match="QUESTION_CHANGED")
        if added
        else contextlib.nullcontext()
    ):
        assert graph.invoke(Command(resume="yes"), config) == {"log": ["10", "yes"]}


def test_a_prune_keeps_no_answer_of_an_earlier_turn(client: roost.Client, name: str) -> None:
    saver, config = RoostSaver(client), thread(name)
    graph = chain(lambda it: None if it["log"] else interrupt("PIN?") and None).compile(saver)
    graph.invoke({"log": []}, config)
    graph.invoke(Command(resume="1234"), config)
    saver.prune([name])
    graph.invoke({"log": ["next"]}, config)
    saver.prune([name])
    rows = client.database(saver.database_name(name)).execute("SELECT task FROM writes").rows
    assert [it for (it,) in rows if it.startswith("command:")] == []


@pytest.mark.parametrize("stop", ["interrupt_before", "interrupt_after"])
@pytest.mark.parametrize("neighbour", ["fails", "asks"])
def test_a_copy_passes_no_subgraphs_breakpoint_but_goes_on_beyond_it(
    client: roost.Client, name: str, stop: str, neighbour: str
) -> None:
    def pay(_: Any) -> None:
        tries.append(None)
        if len(tries) == 1:
            raise ConnectionError

    def other(_: Any) -> None:
        if neighbour == "fails":
            raise ConnectionError
        interrupt("which hotel?")

    def send(given: Any) -> int:
        with contextlib.suppress(ConnectionError):
            graph.invoke(given, config)
        return len(tries)

    tries, config = list[None](), thread(name)
    stops: Any = {stop: ["node1" if stop == "interrupt_before" else "node0"]}
    builder = chain(
        lambda _: interrupt("quote?") and None, chain(lambda _: None, pay).compile(**stops)
    )
    graph = builder.add_node(other).add_edge("node0", "other").compile(RoostSaver(client))
    [asked] = graph.invoke({"log": []}, config)["__interrupt__"]
    answer: Any = Command(resume={asked.id: "yes"})
    assert [send(it) for it in (answer, answer, answer, None, answer)] == [0, 0, 0, 1, 2]


@pytest.mark.parametrize("edit_after", [None, 0, 1])
def test_an_answer_that_comes_again_with_a_correction_counts_once_too(
    client: roost.Client, name: str, edit_after: int | None
) -> None:
    def pay(_: Any) -> Any:
        if click < 2:
            raise ConnectionError
        return {"log": [interrupt("pay?")]}

    graph = chain(lambda _: interrupt("quote?") and None, pay).compile(RoostSaver(client))
    graph.invoke({"log": []}, config := thread(name))
    for click in range(3):
        with contextlib.suppress(ConnectionError):
            graph.invoke(Command(resume="yes", update={"log": ["note"]} if click else None), config)
        if click == edit_after:
            graph.update_state(config, {"log": []}, "node0")
    state = graph.get_state(config)
    assert (state.values["log"], [it.value for it in state.interrupts]) == (["note"], ["pay?"])


def test_a_copy_that_a_prune_has_made_unknown_brings_no_update_after_an_edit(
    client: roost.Client, name: str
) -> None:
    saver, config = RoostSaver(client), thread(name)
    builder = chain(lambda _: interrupt("quote?") and None, lambda _: None)
    graph = builder.compile(saver, interrupt_before=["node1"])
    [asked] = graph.invoke({"log": []}, config)["__interrupt__"]
    answer: Any = Command(resume={asked.id: "yes"}, update={"log": ["note"]})
    graph.invoke(answer, config)
    graph.update_state(config, {"log": ["edit"]}, "node0")
    saver.prune([name])
    with pytest.raises(roost.Conflict, match="THREAD_CHANGED"):
        graph.invoke(answer, config)
    assert graph.get_state(config).values["log"] == ["note", "edit"]


@pytest.mark.parametrize("beside", ["nothing", "plain", "by id"])
@pytest.mark.parametrize(
    "then",
    ["", "edit", "prune", "edit prune", "step", "step edit", "step prune", "step edit prune"],
)
def test_an_update_hides_no_answer_from_its_repeat(
    client: roost.Client, name: str, beside: str, then: str
) -> None:
    def load(_: Any) -> None:
        if click < (1 if "step" in then else 2):
            raise ConnectionError

    def pay(_: Any) -> Any:
        if click < 2:
            raise ConnectionError
        return {"log": [interrupt("pay?")]}

    saver, config = RoostSaver(client), thread(name)
    graph = chain(lambda _: interrupt("quote?") and None, load, pay).compile(saver)
    [asked] = graph.invoke({"log": []}, config)["__interrupt__"]
    yes: Any = Command(resume="yes", update={"log": ["note"]})
    answer = {"plain": "yes", "by id": {asked.id: "yes"}}.get(beside)
    mend: Any = Command(resume=answer, update={"log": ["mend"]})
    for click, given in enumerate([yes, mend, yes]):
        with contextlib.suppress(ConnectionError):
            graph.invoke(given, config)
        if click == 1 and "edit" in then:
            graph.update_state(config, {"log": []}, "node1" if "step" in then else "node0")
        if click == 1 and "prune" in then:
            saver.prune([name])
    state = graph.get_state(config)
    assert state.values["log"] == ["note", "mend"]
    assert [it.value for it in state.interrupts] == ["pay?"]


@pytest.mark.parametrize("prunes", ["at the end", "after each"])
def test_nor_do_many_steps_with_many_updates_before_a_prune(
    client: roost.Client, name: str, prunes: str
) -> None:
    def work(state: Any) -> Any:
        steps.append(state)
        if len(steps) % 60 == 0 or is_stuck:
            raise ConnectionError
        return Command(goto="node1" if len(steps) < 200 else "pay")

    saver, config, steps, is_stuck = RoostSaver(client), thread(name), list[Any](), False
    config["recursion_limit"] = 1000
    builder = chain(lambda _: interrupt("quote?") and None, work)
    graph = builder.add_node("pay", lambda _: {"log": [interrupt("pay?")]}).compile(saver)
    [asked] = graph.invoke({"log": []}, config)["__interrupt__"]
    yes: Any = Command(resume="yes", update={"log": ["note"]})
    mends: list[Any] = [
        Command(resume=[None, "yes", {asked.id: "yes"}][at % 3], update={"log": [f"mend {at}"]})
        for at in range(13)
    ]
    for at, given in enumerate([yes, *mends]):
        is_stuck = at > 2
        with pytest.raises(ConnectionError):
            graph.invoke(given, config)
        if prunes == "after each" or given is mends[-1]:
            saver.prune([name])
    with pytest.raises(ConnectionError):
        graph.invoke(mends[1], config)
    is_stuck = False
    graph.invoke(yes, config)
    state = graph.get_state(config)
    assert state.values["log"] == ["note", *(f"mend {at}" for at in range(13))]
    assert [it.value for it in state.interrupts] == ["pay?"]
