"""Gathers what a `DeltaChannel` is rebuilt from, and notices if some of it has gone."""

from collections.abc import Sequence

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import CheckpointTuple, DeltaChannelHistory, get_checkpoint_id

from .._errors import Conflict
from ._sql import THREAD_CHANGED

EVEN_IF_PRUNED = "__roost_even_if_pruned"


def even_if_pruned(config: RunnableConfig) -> RunnableConfig:
    """For a read that may see what a prune has kept only as an ancestor."""
    return {"configurable": {**config["configurable"], EVEN_IF_PRUNED: True}}


class Ancestry:
    """A walk from a checkpoint through its parents, until each channel has a snapshot.

    LangGraph's own walk takes a parent that is missing for the start of the thread, and so gives
    a value that never was if the thread has been pruned or deleted.
    """

    def __init__(self, config: RunnableConfig, channels: Sequence[str]) -> None:
        self.next: RunnableConfig | None = config if channels else None
        self.histories: dict[str, DeltaChannelHistory] = {it: {"writes": []} for it in channels}
        self._unseeded = set(channels)
        self._oldest: CheckpointTuple | None = None

    def add(self, found: CheckpointTuple | None) -> None:
        """Takes what was read for `next`."""
        if found is None:
            self._check_nothing_is_missing()
            self.next = None
            return
        # The first checkpoint's own writes come after it.
        if self._oldest is not None:
            values, writes = found.checkpoint["channel_values"], found.pending_writes or []
            for channel in self._unseeded:
                self.histories[channel]["writes"][:0] = [it for it in writes if it[1] == channel]
                if channel in values:
                    self.histories[channel]["seed"] = values[channel]
            self._unseeded -= values.keys()
        self._oldest = found
        self.next = None
        if self._unseeded and found.parent_config:
            self.next = even_if_pruned(found.parent_config)

    def _check_nothing_is_missing(self) -> None:
        if self._oldest is None:
            is_missing = bool(self.next and get_checkpoint_id(self.next))
        else:
            # A channel that had no version yet had never been written.
            is_missing = not self._unseeded.isdisjoint(self._oldest.checkpoint["channel_versions"])
        if is_missing:
            message = "what this checkpoint is rebuilt from has been pruned or deleted"
            raise Conflict(THREAD_CHANGED, message)
