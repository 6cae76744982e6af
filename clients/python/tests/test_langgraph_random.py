"""Random nested graphs, whose turns are stopped by questions, breakpoints and errors.

Each turn must end as it does under LangGraph's own saver when nothing stops it. That saver is no
judge of a stopped turn: it offers an old answer to a new question, and an old result to a new call.
"""

import contextlib
import operator
import random
from dataclasses import dataclass, field
from typing import Annotated, Any

import pytest
from conversation import thread
from disturbed import Death, dying_after
from graphs import Turns
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt

import roost
from roost.langgraph import RoostSaver

MOST_CALLS = 200


@dataclass
class Builder:
    """Each node's result has all that came before it, so any wrong one shows at the end."""

    rng: random.Random
    stops: bool
    schema: Any = Turns
    """That of the root."""
    failed: set[str] = field(default_factory=set)

    def graph(self, prefix: str, saver: Any) -> Any:
        builder = StateGraph(Turns if prefix else self.schema)
        names = [prefix + it for it in "ab"[: self.rng.randint(1, 2)]]
        builder.add_sequence([(it, self.node(it)) for it in names]).add_edge(START, names[0])
        breakpoints = [it for it in names if self.rng.random() < 0.25]
        return builder.compile(saver, interrupt_before=breakpoints if self.stops else [])

    def node(self, name: str) -> Any:
        if self.rng.random() < (0.8, 0.3, 0)[len(name) - 1]:
            return self.caller(name)
        questions, fails = self.rng.randint(0, 2), self.rng.random() < 0.2

        def work(state: Turns) -> Turns:
            answers = [self.ask(f"{name}{it} of {state['log'][-1]}") for it in range(questions)]
            if fails and self.stops and name not in self.failed:
                self.failed.add(name)
                raise ConnectionError
            return {"log": [f"{state['log'][-1]} {name}{answers}"]}

        return work

    def caller(self, name: str) -> Any:
        saver = self.rng.choice([None, True, True, False])
        subgraph = self.unsaved(name) if saver is False else self.graph(name, saver)
        calls = self.rng.choice([0, 1, 2])

        def call(state: Turns) -> Turns:
            return {"log": subgraph.invoke({"log": state["log"][-1:]})["log"][-1:]}

        def in_tasks(state: Turns) -> Turns:
            for _ in range(calls):
                state = task(call)(state).result()
            return state

        return in_tasks if calls else call

    def unsaved(self, name: str) -> Any:
        def ask(state: Turns) -> Turns:
            before = state["log"][-1]
            return {"log": [f"{before} {name}={self.ask(f'{name} of {before}')}"]}

        return StateGraph(Turns).add_node(ask).add_edge(START, "ask").compile(False)

    def ask(self, question: str) -> Any:
        return interrupt(question) if self.stops else answer_to(question)


def answer_to(question: str) -> int:
    return random.Random(question).randrange(10**6)


def go_on(graph: Any, config: Any, rng: random.Random) -> bool:
    """Makes one call, or returns False if the turn has ended."""
    state = graph.get_state(config)
    given: Any = None
    if state.interrupts and rng.random() < 0.85:
        question = state.interrupts[0]
        given = Command(resume=answer_to(question.value))
        if rng.random() < 0.3:
            given = Command(resume={question.id: given.resume})
        if rng.random() < 0.3:
            config = state.config
    if state.tasks:
        with contextlib.suppress(ConnectionError):
            graph.invoke(given, config)
    return bool(state.tasks)


def play(seed: int, saver: Any, config: Any) -> None:
    rng = random.Random(seed)
    graph = Builder(random.Random(seed), stops=True).graph("", saver)
    unstopped = Builder(random.Random(seed), stops=False).graph("", InMemorySaver())
    for turn in ("abandoned", "finished"):
        with contextlib.suppress(ConnectionError):
            graph.invoke({"log": [turn]}, config)
        for _ in range(rng.randrange(6) if turn == "abandoned" else MOST_CALLS):
            if not go_on(graph, config, rng):
                break
    expected = unstopped.invoke({"log": ["finished"]}, config)["log"]
    assert graph.get_state(config).values["log"][-len(expected) :] == expected


@pytest.mark.parametrize("seed", range(24))
def test_a_turn_ends_as_if_nothing_had_stopped_it(
    client: roost.Client, name: str, seed: int
) -> None:
    play(seed, RoostSaver(client), thread(name))


class Noted(Turns):
    notes: Annotated[list[str], operator.add]


@pytest.mark.parametrize("seed", range(24))
def test_nor_do_workers_that_die_change_its_end_or_count_an_update_twice(
    client: roost.Client, name: str, seed: int
) -> None:
    rng, config = random.Random(seed), thread(name)
    builder = Builder(random.Random(seed), stops=True, schema=Noted)
    graph, notes = builder.graph("", RoostSaver(client)), list[str]()

    def send_until_it_is_taken(given: Any) -> None:
        """A client that gets no reply sends the same again."""
        for saves in [*(rng.randrange(8) for _ in range(rng.randrange(3))), MOST_CALLS]:
            with contextlib.suppress(Death, ConnectionError):
                graph.copy({"checkpointer": dying_after(client, saves)}).invoke(given, config)
                return

    with contextlib.suppress(ConnectionError):
        graph.invoke({"log": ["begun"]}, config)
    while (state := graph.get_state(config)).tasks:
        given: Any = None
        for question in state.interrupts[:1]:
            assert question.value not in notes
            notes.append(question.value)
            resume = {question.id: answer_to(question.value)}
            given = Command(resume=resume, update={"notes": [question.value]})
        send_until_it_is_taken(given)
    unstopped = Builder(random.Random(seed), stops=False).graph("", InMemorySaver())
    assert state.values == {**unstopped.invoke({"log": ["begun"]}, config), "notes": notes}
