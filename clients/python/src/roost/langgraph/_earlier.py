"""Reads what earlier releases stored for a step's `Command`s. Nothing writes these any more."""

import contextlib
from collections.abc import Collection, Sequence
from typing import Any

from langgraph._internal._constants import INPUT, NO_WRITES, NULL_TASK_ID
from langgraph.checkpoint.base import Checkpoint, PendingWrite
from langgraph.checkpoint.serde.types import RESUME
from langgraph.pregel._algo import PregelTaskWrites, apply_writes
from langgraph.pregel._io import map_command
from langgraph.pregel._loop import PregelLoop

from ._fingerprints import fingerprint, is_same
from ._rows import Row, Write, rows_in

# A write to this precedes each pending update, and names its `Command`.
MARK = NO_WRITES
# That of the row which stands for an earlier release's plain answer.
NUMBER = 0


def rows_of(writes: Sequence[PendingWrite]) -> dict[int, Row]:
    """The step's rows, or else one for its plain answer, which is saved with the first of them."""
    if (rows := rows_in(writes)) or not (note := _note(writes, "plain-answer")):
        return rows
    ids, answer = note
    # LangGraph's own copy was a separate save. If it differs, nobody knows which is the later.
    if not all(is_same(it[2], answer) for it in writes if it[:2] == (NULL_TASK_ID, RESUME)):
        return {}
    questions = [it for it in ids if it != "next"]
    places = filter(None, map(places_in(writes).get, questions))
    row = Row(questions, dict.fromkeys([*questions, *places], answer), [answer])
    row.reach = "edited" if "next" in ids else None if ids else "next"
    return {NUMBER: row}


def places_in(writes: Sequence[PendingWrite]) -> dict[str, str]:
    """By id, where each question of a subgraph that begins afresh in each run was asked."""
    notes = (it for it in writes if it[0].startswith("asked-at:"))
    return {key.removeprefix("asked-at:"): it for key, _, it in notes}


def answer_by_id(own: Sequence[PendingWrite]) -> list[Any] | None:
    """If a task had such an answer, the number of its question and the answer."""
    return next((it for key, _, it in own if key.startswith("answer:")), None)


def has_marked(
    loop: PregelLoop,
    pending: Sequence[Write],
    earlier_marks: Sequence[str],
    writes: Sequence[Write],
    named: Collection[str | None],
) -> bool:
    """Whether the update of a `Command` that is being sent again was stored under a mark."""
    marks = [it if isinstance(it, str) else it[0] for name, it in pending if name == MARK and it]
    if not (marks or earlier_marks):
        return False
    asked, stop = loop._pending_interrupts(), _note(loop.checkpoint_pending_writes, "latest-stop")
    command: Any = loop.input
    plain = [it[1:] for it in map_command(command)]
    forms = [[command.resume, writes], [[sorted(asked), [stop] if stop else []], plain]]
    names = {fingerprint(it, counts) for it in forms for counts in (named.__contains__, bool)}
    by_id = {it.removeprefix("by-id:") for it in earlier_marks if it.startswith("by-id:")}
    return not names.isdisjoint({*(str(it).removeprefix("by-id:") for it in marks), *by_id})


def apply_pending(
    checkpoint: Checkpoint, channels: dict[str, Any], pending: Sequence[Write], next_version: Any
) -> set[str]:
    """It passes over updates that their channel refuses, or else nothing could mend the thread."""
    updated: set[str] = set()
    for name in channels.keys() & {name for name, _ in pending}:
        with contextlib.suppress(Exception):
            changed = {name: channels[name].copy()}
            updated |= apply(
                checkpoint, changed, [it for it in pending if it[0] == name], next_version
            )
            channels.update(changed)
    return updated


def apply(
    checkpoint: Checkpoint, channels: Any, writes: Sequence[Write], next_version: Any
) -> set[str]:
    task = PregelTaskWrites((), INPUT, writes, [])
    return apply_writes(checkpoint, channels, [task], next_version, {})


def _note(writes: Sequence[PendingWrite], key: str) -> Any:
    return next((it[2] for it in writes if it[0] == key), None)
