"""Merges the updates of all the `Command`s that one step is given. No I/O.

LangGraph appends them to one list, which it applies as one step. So a `Command` that is sent again,
after an error or a crash, would count twice, and two values for a field that has no reducer would
make the thread unreadable. Here an update that sets a whole value replaces the earlier ones of its
channel. One that adds to a value counts once for each distinct `Command` and set of questions.

A run can succeed and leave the thread showing the same questions, or none, as when it goes from one
breakpoint of a subgraph to the next. It saves a note of that, and an equal `Command` is then new.
"""

import contextlib
import copy
import hashlib
import re
import secrets
from collections.abc import Sequence
from typing import Any, NamedTuple

from langgraph._internal._constants import NO_WRITES, NULL_TASK_ID
from langgraph.channels import AnyValue, EphemeralValue, LastValue, LastValueAfterFinish
from langgraph.channels.binop import _get_overwrite
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.checkpoint.serde.types import RESUME
from langgraph.pregel._loop import PregelLoop
from langgraph.pregel._utils import is_xxh3_128_hexdigest

Write = tuple[str, Any]

# A write to this precedes each update, and names its `Command`. LangGraph passes over it.
MARK = NO_WRITES
# The id of the write that has a random name for the latest such stop.
LATEST_STOP = "latest-stop"
# LangChain gives one to each message that is made without an id, so a repeat may have another.
_GENERATED_ID = re.compile(rb"lc_[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
_WHOLE_VALUES = (AnyValue, EphemeralValue, LastValue, LastValueAfterFinish)


class _Update(NamedTuple):
    command: str | None
    """None if an earlier release stored it."""
    channel: str
    value: Any


def merged(loop: PregelLoop, answer: Any, writes: Sequence[Write]) -> list[Write]:
    """All that the step's `Command`s have written, once `writes` are among them."""
    command = fingerprint([_addressed(loop, answer), writes])
    added = [_Update(command, *it) for it in writes if it[0] != RESUME]
    stored, kept = _stored(loop), list[_Update]()
    if not (is_by_id(answer) and loop._pending_interrupts().isdisjoint(answer)):
        # A repeat is the latest word, unless the thread has gone past its questions.
        stored = [it for it in stored if it.command != command]
    # Earlier releases stored values that cannot stand together, so the stored ones are merged too.
    for updates in [*([it] for it in stored), added]:
        replaced = {it.channel for it in updates if _is_whole(loop, it)}
        kept = [it for it in kept if it.channel not in replaced]
        counted = {it.channel for it in kept if updates is added and it.command == command}
        kept += [it for it in updates if it.channel not in counted]
    marked = [write for it in kept for write in ((MARK, it.command), (it.channel, it.value))]
    return [*marked, *(it for it in writes if it[0] == RESUME)]


def as_given(loop: PregelLoop) -> list[Write]:
    """Copies of what the step's `Command`s have written, since a reducer may work in place."""
    writes = [it[1:] for it in loop.checkpoint_pending_writes if it[0] == NULL_TASK_ID]
    for at, (channel, value) in enumerate(writes):
        # What cannot be copied is untracked, or is left for the serializer to refuse.
        with contextlib.suppress(Exception):
            writes[at] = channel, value if channel == RESUME else copy.deepcopy(value)
    return writes


def note_of_stop(loop: PregelLoop, shown_before: set[str]) -> list[Write]:
    """What a run that has stopped must save under `LATEST_STOP`, if anything."""
    is_needed = _stored(loop) and loop._pending_interrupts() == shown_before
    return [(RESUME, secrets.token_hex(8))] if is_needed else []


def fingerprint(value: Any) -> str:
    """Equal for equal data. The saver's own serializer will not do, since it may encrypt."""
    try:
        _, data = JsonPlusSerializer(pickle_fallback=True).dumps_typed([value])
    except Exception:
        return secrets.token_hex(16)
    return hashlib.sha256(_GENERATED_ID.sub(b"", data)).hexdigest()[:32]


def is_by_id(answer: Any) -> bool:
    return isinstance(answer, dict) and all(map(is_xxh3_128_hexdigest, answer))


def _addressed(loop: PregelLoop, answer: Any) -> object:
    if is_by_id(answer):
        return answer
    if answer is None and loop._pending_interrupts():
        # It leaves the question open, and its caller may close the stream before a stop is noted.
        return secrets.token_hex(16)
    stop = [it for key, _, it in loop.checkpoint_pending_writes if key == LATEST_STOP]
    return [sorted(loop._pending_interrupts()), stop]


def _stored(loop: PregelLoop) -> list[_Update]:
    updates, command = [], None
    for task, channel, value in loop.checkpoint_pending_writes:
        if task == NULL_TASK_ID and channel == MARK:
            command = value
        elif task == NULL_TASK_ID and channel != RESUME:
            updates.append(_Update(command, channel, value))
            command = None
    return updates


def _is_whole(loop: PregelLoop, update: _Update) -> bool:
    is_plain = isinstance(loop.channels.get(update.channel), _WHOLE_VALUES)
    return is_plain or _get_overwrite(update.value)[0]
