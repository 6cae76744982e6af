"""Plays random LangGraph histories on Roost and in memory, and says how many differ.

    python tests/differential.py FIRST_SEED COUNT

A node that fails races with its neighbours, so two plays of one history may differ on any saver.
Each is therefore also played with both savers side by side, where every read must agree.
"""

import asyncio
import copy
import logging
import operator
import random
import sys
import threading
import time
import uuid
from collections import Counter
from typing import Annotated, Any, TypedDict

from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import task
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, Send, interrupt

import roost
from roost.langgraph import RoostSaver
from roost.testing import local_fleet


class State(TypedDict):
    log: Annotated[list[str], operator.add]


class FlakyError(Exception):
    pass


class SlowMemory(InMemorySaver):
    def get_tuple(self, config: Any) -> Any:
        time.sleep(random.uniform(0, 0.01))
        return super().get_tuple(config)

    def put(self, *args: Any) -> Any:
        time.sleep(random.uniform(0, 0.02))
        return super().put(*args)

    def put_writes(self, config: Any, writes: Any, task_id: str, task_path: str = "") -> None:
        time.sleep(random.uniform(0, 0.02))
        super().put_writes(config, writes, task_id, task_path)

    async def aget_tuple(self, config: Any) -> Any:
        return await asyncio.to_thread(self.get_tuple, config)

    async def aput(self, *args: Any) -> Any:
        return await asyncio.to_thread(self.put, *args)

    async def aput_writes(
        self, config: Any, writes: Any, task_id: str, task_path: str = ""
    ) -> None:
        await asyncio.to_thread(self.put_writes, config, writes, task_id, task_path)


class SideBySide(SlowMemory):
    """Gives each call to both savers, in one order, and notes the reads on which they disagree."""

    def __init__(self, saver: RoostSaver) -> None:
        super().__init__()
        self.saver, self.memory, self.lock = saver, InMemorySaver(), threading.Lock()
        self.disagreements: list[Any] = []

    def get_tuple(self, config: Any) -> Any:
        with self.lock:
            ours, theirs = self.saver.get_tuple(config), self.memory.get_tuple(config)
        self.compare([ours], [theirs])
        return ours

    def list(self, config: Any, **options: Any) -> Any:
        with self.lock:
            ours, theirs = ([*it.list(config, **options)] for it in (self.saver, self.memory))
        self.compare(ours, theirs)
        return iter(ours)

    def put(self, *args: Any) -> Any:
        with self.lock:
            self.saver.put(*args)
            return self.memory.put(*args)

    def put_writes(self, config: Any, writes: Any, task_id: str, task_path: str = "") -> None:
        with self.lock:
            self.saver.put_writes(config, writes, task_id, task_path)
            self.memory.put_writes(config, writes, task_id, task_path)

    def compare(self, ours: Any, theirs: Any) -> None:
        def gist(it: Any) -> Any:
            by_task = sorted(it.pending_writes, key=lambda write: write[0])
            parent = it.parent_config and it.parent_config["configurable"]["checkpoint_id"]
            return copy.deepcopy(it.checkpoint), it.metadata, parent, repr(by_task)

        both = [[it and gist(it) for it in found] for found in (ours, theirs)]
        if both[0] != both[1]:
            self.disagreements.append(both)


def node(rng: random.Random, name: str, depth: int) -> Any:
    calls = Counter[str]()

    def flaky(_: Any) -> State:
        calls[name] += 1
        if calls[name] % 2:
            raise FlakyError
        return {"log": [name]}

    def with_tasks(state: Any) -> State:
        futures = [task(flaky)(state), task(plain)(state)]
        return {"log": [word for it in futures for word in it.result()["log"]]}

    def plain(_: Any) -> State:
        return {"log": [name]}

    def ask(_: Any) -> State:
        return {"log": [f"{name}={interrupt(name)}"]}

    if depth < 2 and rng.random() < 0.3:
        return build(rng, name, depth + 1).compile()
    return rng.choice([plain, plain, ask, flaky, flaky, with_tasks])


def build(rng: random.Random, prefix: str, depth: int) -> Any:
    graph, names = StateGraph(State), [START]
    for number in range(rng.randint(2, 4 - depth // 2)):
        name, source = f"{prefix}{number}", rng.choice(names)
        retry = RetryPolicy(initial_interval=0.001, jitter=False, retry_on=FlakyError)
        work = node(rng, name, depth)
        graph.add_node(name, work, retry_policy=retry if rng.random() < 0.2 else None)
        if rng.random() < 0.15 and source != START and not graph.branches[source]:
            graph.add_conditional_edges(source, lambda _, to=name: [Send(to, {"log": []})] * 2)
        else:
            graph.add_edge(source, name)
        names.append(name)
    return graph


def play(seed: int, saver: Any) -> list[Any]:
    rng = random.Random(seed)
    graph = build(rng, "n", 0).compile(saver)
    thread = {"configurable": {"thread_id": uuid.uuid4().hex}}
    durability = rng.choice(["sync", "async", "exit"])
    if durability == "exit" and isinstance(saver, InMemorySaver):
        # RoostSaver saves each step under any durability.
        durability = "async"
    seen: list[Any] = []
    for step in range(8):
        state, past = graph.get_state(thread), [*graph.get_state_history(thread)]
        seen.append((state.values, state.next, [it.value for it in state.interrupts], len(past)))
        dice, place = rng.random(), rng.random()
        is_back = past and rng.random() < 0.15
        config = past[int(place * len(past))].config if is_back else thread
        given: Any = None
        if not past or dice < 0.1 or not state.next:
            given = {"log": [f"input {step}"]}
        elif dice < 0.2:
            graph.update_state(config, {"log": [f"edit {step}"]}, as_node="n0")
            continue
        elif state.interrupts and not is_back and dice < 0.9:
            given = Command(resume={it.id: step for it in state.interrupts})
        try:
            seen.append(graph.invoke(given, config, durability=durability).get("log"))
        except (FlakyError, roost.Error) as error:
            seen.append(type(error).__name__)
    return seen


def main(first: int, count: int) -> None:
    tally = Counter[str]()
    # LangGraph logs each result that it drops because a neighbour failed first.
    logging.getLogger("concurrent.futures").disabled = True
    with local_fleet() as fleet, roost.Client(fleet.urls) as client:
        for seed in range(first, first + count):
            ours, both = play(seed, RoostSaver(client)), SideBySide(RoostSaver(client))
            findings = ["refused"] * ("Conflict" in [*ours, *play(seed, both)])
            findings += ["a read disagrees"] * bool(both.disagreements)
            if ours != (in_memory := play(seed, InMemorySaver())):
                slowly = (play(seed, SlowMemory()) for _ in range(20))
                is_racy = any(it != in_memory for it in slowly)
                findings.append("differs, as memory does from itself" if is_racy else "differs")
            tally.update(findings)
            if findings:
                print(seed, findings, flush=True)
    print(count, "histories:", dict(tally))


if __name__ == "__main__":
    main(int(sys.argv[1]), int(sys.argv[2]))
