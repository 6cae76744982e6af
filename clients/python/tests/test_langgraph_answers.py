"""An answer reaches only its own question, and outlives a worker that dies in the approved tool."""

import contextlib
import itertools
from typing import Any

import pytest
from conversation import thread
from disturbed import Death, dying_after
from earlier_threads import file_of
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shapes import build, state_of, take
from test_langgraph_durability import State, chain, run

import roost
from roost.langgraph import RoostSaver


@pytest.mark.parametrize(
    ("shape", "call", "then"),
    [
        *(
            (it, call, None)
            for it in ("node", "subgraph", "task")
            for call in ("invoke", "ainvoke")
        ),
        ("node", "invoke", "answers by id"),
        ("subgraph", "invoke", "answers plainly"),
    ],
)
async def test_the_next_worker_goes_on_with_an_answer_by_id_and_refuses_another(
    client: roost.Client, name: str, shape: str, call: str, then: str | None
) -> None:
    saver, heard = RoostSaver(client), list[str]()

    def pay(_: Any) -> None:
        heard.append(interrupt("pay?"))
        if len(heard) == 1:
            saver.copy_thread(name, f"{name}-died")
        heard.append(interrupt("pay again?"))

    graph: Any = chain(pay if shape == "node" else chain(pay).compile()).compile(saver)
    if shape == "task":
        graph = entrypoint(saver)(lambda _: task(pay)(0).result())
    [asked] = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    await run(graph, call, Command(resume={asked.id: "yes"}), thread(name))

    if then:
        other: Any = Command(resume={asked.id: "no"} if "id" in then else "no")
        with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
            await run(graph, call, other, thread(f"{name}-died"))
    for each in (f"{name}-died", name):
        await run(graph, call, None, thread(each))
    assert heard == ["yes"] * 3
    for each in (name, f"{name}-died"):
        assert [it.value for it in graph.get_state(thread(each)).interrupts] == ["pay again?"]


def test_an_answer_that_is_not_valid_is_not_kept(client: roost.Client, name: str) -> None:
    graph = chain(lambda _: {"log": [interrupt("how much?", response_schema=int)]})
    graph = graph.compile(RoostSaver(client))
    [asked] = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    with pytest.raises(ValueError, match="valid"):
        graph.invoke(Command(resume={asked.id: "lots"}), thread(name))
    assert graph.invoke(None, thread(name))["__interrupt__"] == [asked]
    assert graph.invoke(Command(resume={asked.id: 5}), thread(name)) == {"log": [5]}


@pytest.mark.parametrize("kind", ["two nodes ask", "a node asks twice", "a task asks"])
async def test_a_plain_answer_is_not_given_to_the_next_question_too(
    client: roost.Client, name: str, kind: str
) -> None:
    graph = build(kind, RoostSaver(client))
    for turn in ({"input": "one"}, {"answer": "yes"}):
        await take(graph, turn, thread(name))
    [second] = state_of(graph, thread(name))[2]
    graph.invoke(None, thread(name))
    assert state_of(graph, thread(name))[2] == [second]
    assert "no" in await take(graph, {"answer": "no"}, thread(name))


@pytest.mark.parametrize("kind", ["subgraph", "remembering"])
@pytest.mark.parametrize("edited", ["the root", "the subgraph"])
async def test_a_plain_answer_reaches_its_question_after_an_edit(
    client: roost.Client, name: str, kind: str, edited: str
) -> None:
    graph = build(kind, RoostSaver(client))
    await take(graph, {"input": "one"}, thread(name))
    state = graph.get_state(thread(name), subgraphs=True)
    state = state if edited == "the root" else state.tasks[0].state
    graph.update_state(state.config, {"log": ["edit"]})
    log = await take(graph, {"answer": "yes"}, thread(name))
    # An edit of the root begins the subgraph again, unless that remembers its call.
    of_root = "edit,one,did plan,edit" if kind == "subgraph" else "edit,one,did plan"
    between = f"{of_root},did plan" if edited == "the root" else "one,did plan,did plan,edit"
    assert ",".join(log) == f"one,did plan,{between},yes,did pay"


@pytest.mark.parametrize("call", ["invoke", "ainvoke"])
async def test_an_answer_that_langgraph_refuses_is_not_kept(
    client: roost.Client, name: str, call: str
) -> None:
    heard: list[str] = []
    builder = chain(lambda _: heard.append(interrupt("pay 5?")))
    builder.add_node("other", lambda _: heard.append(interrupt("pay 9000?")))
    graph = builder.add_edge(START, "other").compile(RoostSaver(client))
    first, _ = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    with pytest.raises(RuntimeError, match="interrupt id"):
        await run(graph, call, Command(resume="refused"), thread(name))
    await run(graph, call, Command(resume={first.id: "yes"}), thread(name))
    assert heard == ["yes"]


@pytest.mark.parametrize("is_nested", [False, True])
def test_an_answer_that_is_sent_twice_by_id_is_not_given_to_the_next_question(
    client: roost.Client, name: str, is_nested: bool
) -> None:
    asker = chain(lambda _: {"log": [interrupt("pay 5?"), interrupt("pay 9000?")]})
    graph = (chain(asker.compile()) if is_nested else asker).compile(RoostSaver(client))
    [first] = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    for _ in range(2):
        [second] = graph.invoke(Command(resume={first.id: "yes"}), thread(name))["__interrupt__"]
    assert graph.invoke(Command(resume={second.id: "no"}), thread(name)) == {"log": ["yes", "no"]}


def test_a_subgraph_that_is_never_saved_takes_no_earlier_answer(
    client: roost.Client, name: str
) -> None:
    asker = chain(lambda _: {"log": [interrupt("pay?")]})

    def both(state: Any) -> Any:
        return asker.compile(False).invoke(asker.compile().invoke(state))

    graph = chain(both).compile(RoostSaver(client))
    inputs: list[Any] = [{"log": []}, Command(resume="yes"), None]
    for given in inputs:
        assert "__interrupt__" in graph.invoke(given, thread(name))
    assert graph.invoke(Command(resume="no"), thread(name)) == {"log": ["yes", "no"]}


@pytest.mark.parametrize("is_nested", [False, True])
def test_an_answer_that_is_sent_twice_by_id_passes_no_breakpoint(
    client: roost.Client, name: str, is_nested: bool
) -> None:
    paid, saver = list[None](), RoostSaver(client)
    builder = chain(lambda _: {"log": [interrupt("draft it?")]}, lambda _: paid.append(None))
    graph = builder.compile(None if is_nested else saver, interrupt_before=["node1"])
    graph = chain(graph).compile(saver) if is_nested else graph
    [asked] = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    for _ in range(3):
        graph.invoke(Command(resume={asked.id: "yes"}), thread(name))
    assert paid == []
    assert (graph.invoke(None, thread(name)), paid) == ({"log": ["yes"]}, [None])


@pytest.mark.parametrize("is_by_id", [False, True])
def test_nor_does_one_that_names_its_checkpoint_replay_its_step(
    client: roost.Client, name: str, is_by_id: bool
) -> None:
    paid = list[str]()
    graph = chain(lambda _: paid.append(interrupt("pay?"))).compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    state = graph.get_state(thread(name))
    answer: Any = Command(resume={state.interrupts[0].id: "yes"} if is_by_id else "yes")
    graph.invoke(answer, state.config)
    with pytest.raises(roost.Conflict):
        graph.invoke(answer, state.config)
    assert paid == ["yes"]


def test_a_plain_answer_sent_again_does_not_reach_a_question_that_only_a_task_has_saved(
    client: roost.Client, name: str
) -> None:
    def ask(amount: int) -> Any:
        return lambda _: {"log": [task(lambda: interrupt(amount))().result()]}

    graph = chain(ask(5), ask(9000)).compile(RoostSaver(client))
    first: Any = Command(resume="yes")
    for saves in range(6):
        graph.invoke({"log": []}, config := thread(f"{name}-{saves}"))
        with contextlib.suppress(Death):
            graph.copy({"checkpointer": dying_after(client, saves)}).invoke(first, config)
        if [it.value for it in graph.get_state(config).interrupts] != [9000]:
            assert graph.invoke(first, config)["log"] == ["yes"]


def paying(client: roost.Client, shape: str, amounts: list[int], paid: list[int]) -> Any:
    """Each run of its node drafts the next amount."""

    def pay(_: Any) -> None:
        paid.append(interrupt(f"pay {(amount := amounts.pop(0))}?") and amount)

    nodes: dict[str, Any] = {
        "node": pay,
        "task": lambda _: task(pay)(0).result(),
        "subgraph": chain(pay).compile(),
        "unsaved subgraph": chain(pay).compile(False),
    }
    return chain(nodes[shape]).compile(RoostSaver(client))


@pytest.mark.parametrize("shape", ["node", "task", "subgraph", "unsaved subgraph"])
@pytest.mark.parametrize("is_by_id", [False, True])
def test_an_answer_does_not_reach_a_question_that_has_changed(
    client: roost.Client, name: str, shape: str, is_by_id: bool
) -> None:
    graph = paying(client, shape, [10, 1000, 1000], paid := list[int]())
    [asked] = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    with pytest.raises(roost.Rejected, match="QUESTION_CHANGED"):
        graph.invoke(Command(resume={asked.id: "yes"} if is_by_id else "yes"), thread(name))
    assert (paid, graph.get_state(thread(name)).interrupts[0].value) == ([], "pay 1000?")
    graph.invoke(Command(resume="yes"), thread(name))
    assert paid == [1000]


def test_nor_one_that_has_been_asked_in_its_place(client: roost.Client, name: str) -> None:
    graph = paying(client, "node", [10, 1000, 1000], paid := list[int]())
    [asked] = graph.invoke({"log": []}, thread(name))["__interrupt__"]
    graph.invoke(None, thread(name))
    with pytest.raises(roost.Rejected, match="QUESTION_CHANGED"):
        graph.invoke(Command(resume={asked.id: "yes"}), thread(name))
    assert paid == []


@pytest.mark.parametrize("shape", ["node", "task", "subgraph", "unsaved subgraph"])
@pytest.mark.parametrize("change", ["its update", "an edit"])
@pytest.mark.parametrize("amount", [10, 1000])
def test_neither_an_update_nor_an_edit_excuses_a_change(
    client: roost.Client, name: str, shape: str, change: str, amount: int
) -> None:
    graph = paying(client, shape, [10, amount, amount], paid := list[int]())
    graph.invoke({"log": []}, thread(name))
    if change == "an edit":
        graph.update_state(thread(name), {"log": ["a note"]}, START)
    answer: Any = Command(resume="yes", update={"log": ["a note"]} if "update" in change else None)
    if amount != 10:
        with pytest.raises(roost.Rejected, match="QUESTION_CHANGED"):
            graph.invoke(answer, thread(name))
        assert (paid, graph.get_state(thread(name)).interrupts[0].value) == ([], "pay 1000?")
        answer = Command(resume="yes")
    assert ({*graph.invoke(answer, thread(name))["log"]}, paid) == ({"a note"}, [amount])


@pytest.mark.parametrize("change", ["an edit", "a replay"])
@pytest.mark.parametrize("amount", [10, 1000])
def test_nor_does_an_edit_or_a_replay_of_a_subgraph(
    client: roost.Client, name: str, change: str, amount: int
) -> None:
    graph = paying(client, "subgraph", [10, amount], paid := list[int]())
    graph.invoke({"log": []}, config := thread(name))
    inner = graph.get_state(config, subgraphs=True).tasks[0].state.config
    if change == "an edit":
        graph.update_state(inner, {"log": ["a note"]}, START)
    with contextlib.suppress(roost.Rejected):
        graph.invoke(Command(resume="yes"), config if change == "an edit" else inner)
    assert paid == [10] * (amount == 10)


def test_after_an_edit_a_nodes_first_question_gets_no_later_ones_answer(
    client: roost.Client, name: str
) -> None:
    heard = list[Any]()
    graph = chain(lambda _: heard.extend(interrupt("sure?") for _ in "ab"))
    graph = graph.compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    graph.invoke(Command(resume="first"), thread(name))
    graph.update_state(thread(name), {"log": ["edit"]}, START)
    with pytest.raises(roost.Rejected, match="QUESTION_CHANGED"):
        graph.invoke(Command(resume="second"), thread(name))
    assert heard == ["first"]


@pytest.mark.parametrize("way_on", ["question_key", "a task"])
def test_a_question_that_holds_the_time_is_refused_until_its_program_takes_a_way_on(
    client: roost.Client, name: str, way_on: str
) -> None:
    def program(now: Any, **options: Any) -> Any:
        graph = chain(lambda _: {"log": [interrupt({"pay": 10, "at": now()})]})
        return graph.compile(RoostSaver(client, **options))

    graph = program(clock := itertools.count().__next__)
    graph.invoke({"log": []}, thread(name))
    for _ in range(2):
        with pytest.raises(roost.Rejected, match=r"QUESTION_CHANGED.*in a task.*question_key"):
            graph.invoke(Command(resume="yes"), thread(name))
    if way_on == "a task":
        graph = program(lambda: task(lambda: clock())().result())
    else:
        graph = program(clock, question_key=lambda it: it["pay"])
    graph.invoke(None, thread(name))
    assert graph.invoke(Command(resume="yes"), thread(name)) == {"log": ["yes"]}


@pytest.mark.parametrize("has_key", [False, True])
def test_an_earlier_releases_question_is_compared_even_after_the_next(
    client: roost.Client, name: str, has_key: bool
) -> None:
    saver = RoostSaver(client, question_key=(lambda it: it % 100) if has_key else None)
    client.database(saver.database_name(name)).import_file(file_of("node", "first-question"))
    firsts = iter([100 * has_key, 200])

    def ask(state: Any) -> Any:
        return {"log": [interrupt(next(firsts)), interrupt(1)]}

    graph: Any = StateGraph(State).add_node(ask).add_edge(START, "ask").compile(saver)
    assert graph.invoke(Command(resume="yes"), thread(name))["__interrupt__"][0].value == 1
    if has_key:
        assert graph.invoke(Command(resume="no"), thread(name)) == {"log": ["yes", "no"]}
    else:
        with pytest.raises(roost.Rejected, match="QUESTION_CHANGED"):
            graph.invoke(Command(resume="no"), thread(name))


def test_questions_that_come_in_another_order_keep_their_answers(
    client: roost.Client, name: str
) -> None:
    orders = ["ab", "ba", "ab"]
    graph = chain(lambda _: {"log": [{it: interrupt(it) for it in orders.pop(0)}]})
    graph = graph.compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    with contextlib.suppress(roost.Rejected):
        graph.invoke(Command(resume="for a"), thread(name))
    assert graph.invoke(Command(resume="for b"), thread(name)) == {
        "log": [{"a": "for a", "b": "for b"}]
    }


def asking_in_turn(client: roost.Client, name: str, heard: list[Any]) -> Any:
    """Its subgraph is at its second question."""
    nodes = [lambda _, it=it: heard.append((it, interrupt(it))) for it in ("first", "second")]
    graph = chain(chain(*nodes).compile()).compile(RoostSaver(client))
    graph.invoke({"log": []}, thread(name))
    graph.invoke(Command(resume="yes"), thread(name))
    heard.clear()
    return graph


def test_after_an_edit_of_its_parent_a_subgraphs_first_question_gets_no_later_ones_answer(
    client: roost.Client, name: str
) -> None:
    graph = asking_in_turn(client, name, heard := list[Any]())
    graph.update_state(thread(name), {"log": ["edit"]}, START)
    with pytest.raises(roost.Rejected, match="QUESTION_CHANGED"):
        graph.invoke(Command(resume="for the second"), thread(name))
    assert (heard, graph.get_state(thread(name)).interrupts[0].value) == ([], "first")


def test_after_an_edit_of_a_subgraph_an_answer_by_the_id_that_is_shown_reaches_its_question(
    client: roost.Client, name: str
) -> None:
    graph = asking_in_turn(client, name, heard := list[Any]())
    state = graph.get_state(thread(name), subgraphs=True)
    graph.update_state(state.tasks[0].state.config, {"log": ["edit"]})
    graph.invoke(Command(resume={state.interrupts[0].id: "no"}), thread(name))
    assert heard == [("second", "no")]
