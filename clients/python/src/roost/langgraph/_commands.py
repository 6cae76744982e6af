"""Merges the updates of all the `Command`s that one step is given. No I/O.

LangGraph appends them to one list, which it applies as one step. So a `Command` that is sent again,
after an error or a crash, would count twice, and two values for a field that has no reducer would
make the thread unreadable. Here an update that sets a whole value replaces the earlier ones of its
channel. One that adds to a value counts once for each distinct `Command` and set of questions.

A run can succeed and leave the thread showing the same questions, or none, as when it goes from one
breakpoint of a subgraph to the next. It saves a note of that, and an equal `Command` is then new.

A `Command` that answers by id may come again after the thread has gone past its questions. It then
changes nothing, if this step or an earlier one has its mark.
"""

import contextlib
import copy
import secrets
from collections.abc import Sequence
from typing import Any, NamedTuple

from langgraph._internal._constants import NO_WRITES, NULL_TASK_ID
from langgraph._internal._typing import MISSING
from langgraph.channels import (
    AnyValue,
    BaseChannel,
    BinaryOperatorAggregate,
    EphemeralValue,
    LastValue,
    LastValueAfterFinish,
)
from langgraph.channels.binop import _get_overwrite
from langgraph.checkpoint.serde.types import RESUME
from langgraph.pregel._loop import PregelLoop
from langgraph.pregel._messages import ensure_message_ids
from langgraph.pregel._utils import is_xxh3_128_hexdigest
from langgraph.types import Command, Overwrite

from ._fingerprints import fingerprint, first_fingerprint, named_messages

Write = tuple[str, Any]

# A write to this precedes each update, and names its `Command`. LangGraph passes over it.
MARK = NO_WRITES
# With its name, this marks a `Command` by id for good, since its updates may be replaced.
_BY_ID = "by-id:"
# The mark of an update that stands for several: see `_marked`.
_SUM = "sum"
# In the config of a graph's read: the ids that its `Command` answers, if that writes anything else.
ANSWERED_IDS_KEY = "__pregel_roost_answered_ids"
# The id of the write that has a random name for the latest such stop.
LATEST_STOP = "latest-stop"
_WHOLE_VALUES = (AnyValue, EphemeralValue, LastValue, LastValueAfterFinish)


class _Update(NamedTuple):
    command: str | None
    """None if an earlier release stored it."""
    channel: str
    value: Any


def answered_ids(given: object) -> set[str]:
    """The value for `ANSWERED_IDS_KEY`."""
    if (
        isinstance(given, Command)
        and is_by_id(given.resume)
        and (given.update is not None or given.goto)
    ):
        return {*(given.resume or ())}
    return set()


def is_late_copy(loop: PregelLoop, answer: Any, writes: Sequence[Write]) -> bool:
    if not (is_by_id(answer) and answer and loop._pending_interrupts().isdisjoint(answer)):
        return False
    # The second is for a removal or an edit, whose message may by now be gone or changed.
    names = _name(loop, answer, writes), fingerprint([answer, writes], lambda _: True)
    marks = {*_marks(loop), *getattr(loop.checkpoint["id"], "earlier_marks", ())}
    return any(it in marks or _BY_ID + it in marks for it in names)


def merged(loop: PregelLoop, answer: Any, writes: Sequence[Write]) -> list[Write]:
    """All that the step's `Command`s have written, once `writes` are among them."""
    command = _name(loop, answer, writes)
    copies = {command, *_name_in_earlier_release(loop, answer, writes)}
    # LangGraph would not find the messages of an update that is kept inside a mark.
    ensure_message_ids(loop.specs, writes := [*writes])
    added = [_Update(command, *it) for it in writes if it[0] != RESUME]
    # A repeat is the latest word.
    stored, kept = [it for it in _stored(loop) if it.command not in copies], list[_Update]()
    # Earlier releases stored values that cannot stand together, so the stored ones are merged too.
    for updates in [*([it] for it in stored), added]:
        replaced = {it.channel for it in updates if _is_whole(loop, it)}
        kept = [*(it for it in kept if it.channel not in replaced), *updates]
    marked = _marked(loop, kept)
    by_id = {it for it in _marks(loop) if it.startswith(_BY_ID)}
    by_id.update([_BY_ID + command] * is_by_id(answer))
    return [
        *marked,
        *((MARK, it) for it in sorted(by_id)),
        *(it for it in writes if it[0] == RESUME),
    ]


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


def is_by_id(answer: Any) -> bool:
    return isinstance(answer, dict) and all(map(is_xxh3_128_hexdigest, answer))


def _name(loop: PregelLoop, answer: Any, writes: Sequence[Write]) -> str:
    state = [it.get() for it in loop.channels.values() if it.is_available()]
    named = named_messages([*state, *(it.value for it in _stored(loop))], [it[1] for it in writes])
    return fingerprint([_addressed(loop, answer), writes], named.__contains__)


def _name_in_earlier_release(loop: PregelLoop, answer: Any, writes: Sequence[Write]) -> list[str]:
    """Such a name may be another `Command`'s too, so the updates under it must be the same."""
    name = first_fingerprint([_addressed(loop, answer), writes])
    stored = [(it.channel, it.value) for it in _stored(loop) if it.command == name]
    given = [it for it in writes if it[0] != RESUME]
    return [name] if stored and _name(loop, answer, stored) == _name(loop, answer, given) else []


def _addressed(loop: PregelLoop, answer: Any) -> object:
    if is_by_id(answer):
        return answer
    if answer is None and loop._pending_interrupts():
        # It leaves the question open, and its caller may close the stream before a stop is noted.
        return secrets.token_hex(16)
    stop = [it for key, _, it in loop.checkpoint_pending_writes if key == LATEST_STOP]
    return [sorted(loop._pending_interrupts()), stop]


def _marks(loop: PregelLoop) -> list[str]:
    writes = loop.checkpoint_pending_writes
    return [it[2] for it in writes if it[:2] == (NULL_TASK_ID, MARK) and isinstance(it[2], str)]


def _stored(loop: PregelLoop) -> list[_Update]:
    updates, command = [], None
    for task, channel, value in loop.checkpoint_pending_writes:
        if task != NULL_TASK_ID or channel == RESUME:
            continue
        if channel != MARK:
            # An earlier release keeps a sum, and drops its terms.
            if command != _SUM or all(it.channel != channel for it in updates):
                updates.append(_Update(command, channel, value))
            command = None
        elif isinstance(value, list):
            updates.append(_Update(*value))
        else:
            command = value
    return updates


def _marked(loop: PregelLoop, updates: list[_Update]) -> list[Write]:
    """A channel ignores what follows an `Overwrite` in one step, so it is given their sum.

    The updates themselves are then kept inside marks, since a repeat may yet replace one.
    """
    overwriters = {it.channel: it.command for it in updates if _get_overwrite(it.value)[0]}
    summed = {it.channel for it in updates if overwriters.get(it.channel, it.command) != it.command}
    writes: list[Write] = []
    for it in updates:
        plain = [(MARK, it.command), (it.channel, it.value)]
        writes += [(MARK, [*it])] if it.channel in summed else plain
    for name in sorted(summed & loop.channels.keys()):
        terms = [it.value for it in updates if it.channel == name]
        writes += [(MARK, _SUM), (name, _sum(loop.channels[name], copy.deepcopy(terms)))]
    return writes


def _sum(channel: BaseChannel[Any, Any, Any], terms: list[Any]) -> Any:
    # While one of these has no value it takes a write as it is, even an `Overwrite`.
    is_literal = isinstance(channel, BinaryOperatorAggregate)
    total = channel.from_checkpoint(MISSING)
    for term in terms:
        is_overwrite, value = _get_overwrite(term)
        if is_overwrite and is_literal:
            total = channel.from_checkpoint(value)
        else:
            total.update([term])
    return total.get() if is_literal and not channel.is_available() else Overwrite(total.get())


def _is_whole(loop: PregelLoop, update: _Update) -> bool:
    is_plain = isinstance(loop.channels.get(update.channel), _WHOLE_VALUES)
    return is_plain or _get_overwrite(update.value)[0]
