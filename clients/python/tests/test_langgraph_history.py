"""A thread's history is read in a few requests, and equals its checkpoints read one by one."""

import os
import pickle
from typing import Any

import pytest
from conversation import agent, question, thread
from graphs import counting
from langgraph.checkpoint.base import empty_checkpoint
from proxy import Proxy

import roost
from roost.langgraph import RoostSaver


@pytest.mark.parametrize("has_delta_channels", [False, True])
async def test_a_history_takes_two_requests(
    client: roost.Client, proxied: roost.Client, proxy: Proxy, name: str, has_delta_channels: bool
) -> None:
    build: Any = counting if has_delta_channels else agent().compile
    writer, reader = build(RoostSaver(client)), build(RoostSaver(proxied))
    given = {"log": [7], "notes": [8]} if has_delta_channels else None
    results = [writer.invoke(given or question(), thread(name)) for _ in range(6)]
    history = [*reader.get_state_history(thread(name))]
    assert len(proxy.seen) == 2
    assert [it async for it in reader.aget_state_history(thread(name))] == history
    assert len(proxy.seen) == 4
    assert [it.values for it in history[::-1] if not it.next] == results
    for state in history:
        by_id = thread(name)
        by_id["configurable"]["checkpoint_id"] = str(state.config["configurable"]["checkpoint_id"])
        assert writer.get_state(by_id)[:2] == state[:2]
        assert len(pickle.dumps(state.config)) < 1000
    assert [*reader.get_state_history(thread(name), before=history[2].config, limit=2)] == history[
        3:5
    ]


def test_a_history_of_several_pages_has_every_namespace_in_order(
    client: roost.Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("roost.langgraph._reader._PAGE_ROWS", 4)
    saver, saved = RoostSaver(client), []
    for step in range(9):
        place: Any = {"configurable": {"thread_id": name, "checkpoint_ns": "in" * (step % 2)}}
        saved.append(saver.put(place, empty_checkpoint(), {"step": step}, {}))
        saver.put_writes(saved[-1], [("a", step)], "task")
    listed = [(it.config, it.pending_writes) for it in saver.list(thread(name))]
    assert listed[::-1] == [(it, [("task", "a", step)]) for step, it in enumerate(saved)]


def test_a_history_that_is_larger_than_a_reply_is_read(client: roost.Client, name: str) -> None:
    saver, values = RoostSaver(client), [os.urandom(4_000_000) for _ in range(9)]
    for version, value in enumerate(values):
        checkpoint = empty_checkpoint()
        checkpoint["channel_values"], checkpoint["channel_versions"] = {"a": value}, {"a": version}
        saver.put(thread(name), checkpoint, {}, {"a": version})
    listed = [it.checkpoint["channel_values"]["a"] for it in saver.list(thread(name))]
    assert listed[::-1] == values
