"""Applies a `Command`'s update to a graph's channels, for a new revision of its checkpoint. No I/O.

LangGraph keeps an update among the pending writes until its step ends, where an edit drops it and
each read applies it anew. A new checkpoint would not do either, since it would rename the tasks.
"""

from collections.abc import Mapping
from typing import Any

from langgraph._internal._constants import NULL_TASK_ID, TASKS
from langgraph.channels import (
    AnyValue,
    BinaryOperatorAggregate,
    DeltaChannel,
    EphemeralValue,
    LastValue,
    LastValueAfterFinish,
    UntrackedValue,
)
from langgraph.channels.binop import _get_overwrite
from langgraph.checkpoint.base import ChannelVersions, Checkpoint, copy_checkpoint
from langgraph.pregel._algo import sanitize_untracked_values_in_send
from langgraph.pregel._checkpoint import create_checkpoint
from langgraph.pregel._loop import PregelLoop
from langgraph.pregel._messages import ensure_message_ids
from langgraph.pregel._utils import get_new_channel_versions

from ._earlier import apply, apply_pending
from ._rows import Write

_WHOLE_VALUES = (AnyValue, EphemeralValue, LastValue, LastValueAfterFinish, UntrackedValue)


class Revision:
    def __init__(self, loop: PregelLoop) -> None:
        self._loop = loop
        self.pending = [it[1:] for it in loop.checkpoint_pending_writes if it[0] == NULL_TASK_ID]
        """The updates that an earlier release has stored. The revision's save deletes them."""
        self.updated: set[str] = set()

    def apply_pending(self) -> None:
        loop = self._loop
        loop.checkpoint_pending_writes[:] = [
            it for it in loop.checkpoint_pending_writes if it[0] != NULL_TASK_ID
        ]
        loop.channels = channels = {**loop.channels}
        version = loop.checkpointer_get_next_version
        self.updated |= apply_pending(loop.checkpoint, channels, self.pending, version)

    def apply(self, writes: list[Write], keeps_sends: bool) -> None:
        """A `Send` replaces those that are due, unless a `Command` of this step has sent them."""
        loop = self._loop
        if (keeps_sends or TASKS in self.updated) and TASKS in dict(writes):
            writes = [*((TASKS, it) for it in loop.channels[TASKS].get()), *writes]
        ensure_message_ids(loop.specs, writes)
        for at, (name, value) in enumerate(writes):
            # While a reducer's field has no value it takes a write as it is, even an `Overwrite`.
            channel, (is_overwrite, inner) = loop.channels.get(name), _get_overwrite(value)
            if is_overwrite and isinstance(channel, BinaryOperatorAggregate):
                writes[at] = name, value if channel.is_available() else inner
        version = loop.checkpointer_get_next_version
        self.updated |= apply(loop.checkpoint, loop.channels, writes, version)

    def is_changed(self) -> bool:
        return bool(self._new_versions())

    def deltas(self) -> set[str]:
        """These must be stored whole, since no pending write says how they have changed."""
        specs = self._loop.specs
        return {it for it in self._new_versions() if isinstance(specs.get(it), DeltaChannel)}

    def checkpoint(self, updated: set[str] | None) -> tuple[Checkpoint, ChannelVersions]:
        loop = self._loop
        revised = create_checkpoint(
            copy_checkpoint(loop.checkpoint),
            loop.channels,
            loop.step,
            id=str(loop.checkpoint["id"]),
            updated_channels=updated,
            channels_to_snapshot=self.deltas(),
        )
        revised["ts"], values = loop.checkpoint["ts"], revised["channel_values"]
        if TASKS in values:
            sends = values[TASKS]
            values[TASKS] = [sanitize_untracked_values_in_send(it, loop.channels) for it in sends]
        return revised, self._new_versions()

    def _new_versions(self) -> ChannelVersions:
        stored, now = self._loop.checkpoint_previous_versions, self._loop.checkpoint
        return get_new_channel_versions(stored, now["channel_versions"])


def is_whole(channels: Mapping[str, Any], write: Write) -> bool:
    """Whether it sets a value, so that applying it twice does no harm."""
    return isinstance(channels.get(write[0]), _WHOLE_VALUES) or _get_overwrite(write[1])[0]
