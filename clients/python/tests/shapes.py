"""The graphs and turns that `saver-cases.json` names."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

from graphs import Logged, Turns
from langgraph.func import entrypoint, task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, StateUpdate, interrupt

CASES = json.loads((Path(__file__).parents[2] / "saver-cases.json").read_text())

Act = Callable[[str, list[str]], object]
"""Is told of each side effect, and of the state that it rests on."""


def build(kind: str, saver: Any, act: Act = lambda *_: None, words: str = "May I? ({} {})") -> Any:
    def step(name: str, asks: int = 0) -> Any:
        def node(state: Any) -> Any:
            answers = [interrupt(words.format(name, number)) for number in range(asks)]
            act(name, state["log"] + answers)
            return {"log": [*answers, f"did {name}"]}

        return node

    def chain(second: Any) -> Any:
        steps = [("plan", step("plan")), ("pay", second)]
        return StateGraph(Turns).add_sequence(steps).add_edge(START, "plan")

    def in_tasks(given: Any, *, previous: Any = None) -> Any:
        log = (previous or {"log": []})["log"] + given["log"]
        for name in ("plan", "pay"):
            log = log + task(step(name))({"log": log}).result()["log"]
            act("the entrypoint's own code", log)
        return {"log": log}

    def after_a_task(given: Any) -> Any:
        return step("pay", 1)(task(step("check", 1))(given).result())

    if kind == "a task asks":
        return chain(after_a_task).compile(saver)
    if kind == "a node asks twice":
        return chain(chain(step("pay", 2)).compile()).compile(saver)
    if kind == "two nodes ask":
        both = chain(step("pay", 1)).add_node("tip", step("tip", 1)).add_edge("pay", "tip")
        return chain(both.compile()).compile(saver)
    if kind == "tasks":
        return entrypoint(saver)(in_tasks)
    if kind == "parallel":
        builder = StateGraph(Logged).add_edge(START, "plan").add_edge(START, "check")
        for name in ("plan", "check", "pay"):
            builder.add_node(name, step(name))
        return builder.add_edge(["plan", "check"], "pay").compile(saver)
    inner = chain(step("pay", asks=kind != "chain"))
    if kind in ("chain", "approval"):
        return inner.compile(saver)
    return chain(inner.compile(kind == "remembering" or None)).compile(saver)


async def take(
    graph: Any, turn: dict[str, str], config: Any, durability: Any = None, is_async: bool = False
) -> Any:
    """Gives the state that the turn returned."""
    [(kind, word)] = turn.items()
    if kind == "update":
        steps = [[StateUpdate({"log": [word]}, "plan")]] * 2
        if is_async:
            await graph.abulk_update_state(config, steps)
        else:
            graph.bulk_update_state(config, steps)
        return None
    given: Any = {"log": [word]} if kind == "input" else Command(resume=word)
    if kind == "answerById":
        given = Command(resume={graph.get_state(config).interrupts[0].id: word})
    if is_async:
        return (await graph.ainvoke(given, config, durability=durability))["log"]
    return graph.invoke(given, config, durability=durability)["log"]


def state_of(graph: Any, config: Any) -> Any:
    state = graph.get_state(config)
    return (state.values or {}).get("log", []), state.next, [it.value for it in state.interrupts]
