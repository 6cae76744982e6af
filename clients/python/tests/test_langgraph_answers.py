"""An answer reaches only its own question, and outlives a worker that dies in the approved tool."""

from typing import Any

import pytest
from conversation import thread
from langgraph.func import entrypoint, task
from langgraph.graph import START
from langgraph.types import Command, interrupt
from shapes import build, state_of, take
from test_langgraph_durability import chain, run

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
async def test_the_next_worker_goes_on_with_an_answer_by_id_unless_it_brings_another(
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

    given: Any = then and Command(resume={asked.id: "no"} if "id" in then else "no")
    await run(graph, call, given, thread(f"{name}-died"))
    await run(graph, call, None, thread(name))
    assert heard == ["yes", "no" if then else "yes", "yes"]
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
    assert {"edit", "yes"} <= {*await take(graph, {"answer": "yes"}, thread(name))}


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
