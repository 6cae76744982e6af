"""A run whose worker has died comes due by itself, and one other worker resumes it."""

import random
import time
from typing import Any

import pytest
from conversation import thread
from graphs import turns
from langgraph.graph import START
from langgraph.types import StateUpdate
from runners import SHAPES, agent
from test_langgraph_durability import chain
from test_langgraph_runners import SENT, worker

import roost
from roost.langgraph import RoostSaver
from roost.testing import LocalFleet


@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("ending", ["", " is hashed"])
def test_a_killed_workers_run_is_resumed_once(
    fleet: LocalFleet, client: roost.Client, name: str, shape: str, ending: str
) -> None:
    name, sent = name + ending, list[None]()
    graph = agent(saver := RoostSaver(client), lambda: sent.append(None), shape)
    graph.invoke({"log": []}, thread(name))
    with worker(fleet, name, shape, "draft"):
        pass
    saver.prune([name])
    due = next(client.due(saver.database_name(name)))
    assert RoostSaver(client, prefix="thr").recovery(due) is None
    config = saver.recovery(due)
    assert config is not None
    assert config["configurable"]["thread_id"] == name
    assert graph.invoke(None, config) == SENT
    with pytest.raises(roost.Conflict, match="already resumed"):
        graph.invoke(None, config)
    assert (len(sent), saver.status(name)) == (1, "idle")


@pytest.mark.parametrize("stop", [{"interrupt_before": ["node1"]}, {"interrupt_after": ["node0"]}])
@pytest.mark.parametrize("is_nested", [False, True])
async def test_a_recovery_passes_no_breakpoint(
    client: roost.Client, name: str, stop: Any, is_nested: bool
) -> None:
    paid, saver = list[None](), RoostSaver(client)
    builder = chain(lambda _: None, lambda _: paid.append(None))
    graph = builder.compile(None if is_nested else saver, **stop)
    graph = chain(graph).compile(saver) if is_nested else graph
    graph.invoke({"log": []}, thread(name))
    # As if its worker had died before it could release the thread.
    client.database(saver.database_name(name)).take_lease("run", 0.001)
    config = await saver.arecovery(next(client.due(saver.database_name(name))))
    await graph.ainvoke(None, config)
    assert (paid, saver.status(name)) == ([], "idle")
    graph.invoke(None, thread(name))
    assert paid == [None]


@pytest.mark.parametrize("size", [1, 17 << 20])
def test_an_edit_fences_a_dead_worker_and_leaves_its_run_to_be_resumed(
    client: roost.Client, name: str, size: int
) -> None:
    saver = RoostSaver(client)
    graph, database = turns(saver), client.database(saver.database_name(name))
    graph.invoke({"log": []}, thread(name), interrupt_before=["model"])
    fence = database.take_lease("run", 0.001)
    while saver.status(name) == "running":
        time.sleep(0.01)
    edits = [[StateUpdate({"log": [it]}, START)] for it in (random.randbytes(size), "second")]
    graph.bulk_update_state(thread(name), edits)
    assert saver.status(name) == "died"
    with pytest.raises(roost.Conflict, match="FENCED"):
        database.renew_lease("run", fence, 30)
    assert graph.invoke(None, thread(name))["log"][1:] == ["second", "answer"]
    assert saver.status(name) == "idle"
