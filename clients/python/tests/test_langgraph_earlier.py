"""Threads that an earlier release left in the middle of a step go on."""

from typing import Any

import pytest
from conversation import thread
from earlier_threads import SHAPES, build, file_of, last_command
from langgraph.graph import START
from langgraph.types import Command

import roost
from roost.langgraph import RoostSaver

pytestmark = pytest.mark.parametrize("shape", SHAPES)
PAID = {"log": [1, 2, 7, 5], "amount": 5}


def opened(client: roost.Client, name: str, shape: str, moment: str) -> tuple[Any, list[Any], str]:
    """The graph, what it does from now on, and the id of its last question."""
    saver, acts = RoostSaver(client), list[Any]()
    client.database(saver.database_name(name)).import_file(file_of(shape, moment))
    graph = build(shape, saver, acts)
    return graph, acts, next(graph.get_state_history(thread(name))).interrupts[0].id


def test_one_that_asks_takes_its_answer(client: roost.Client, name: str, shape: str) -> None:
    graph, acts, question = opened(client, name, shape, "asking")
    assert graph.get_state(thread(name)).values == {"log": [1], "amount": 70}
    assert graph.invoke(last_command(shape, question), thread(name)) == PAID
    assert (acts, graph.get_state(thread(name)).values) == ([["ann", "yes"]], PAID)


@pytest.mark.parametrize("is_sent_again", [False, True])
def test_one_that_has_failed_goes_on_with_its_answer_and_no_other(
    client: roost.Client, name: str, shape: str, is_sent_again: bool
) -> None:
    graph, acts, question = opened(client, name, shape, "failed")
    command = last_command(shape, question)
    with pytest.raises(roost.Rejected, match="ANSWER_IN_USE"):
        graph.invoke(Command(resume=last_command(shape, question, "no").resume), thread(name))
    assert graph.invoke(command if is_sent_again else None, thread(name)) == PAID
    if isinstance(command.resume, dict):
        graph.invoke(command, thread(name))
    assert (acts, graph.get_state(thread(name)).values) == ([["ann", "yes"]], PAID)


def test_an_edit_keeps_its_updates(client: roost.Client, name: str, shape: str) -> None:
    graph, _, _ = opened(client, name, shape, "failed")
    graph.update_state(thread(name), {"log": [3]}, START)
    assert graph.get_state(thread(name)).values == {"log": [1, 2, 3], "amount": 5}


def test_another_answer_saves_no_update(client: roost.Client, name: str, shape: str) -> None:
    graph, _, question = opened(client, name, shape, "failed")
    before, resume = (
        graph.get_state(thread(name)).values,
        last_command(shape, question, "no").resume,
    )
    with pytest.raises(roost.Rejected):
        graph.invoke(Command(resume=resume, update={"log": [3]}), thread(name))
    assert graph.get_state(thread(name)).values == before
