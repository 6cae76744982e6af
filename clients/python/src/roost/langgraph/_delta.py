"""Gathers what a `DeltaChannel` is rebuilt from, and notices if some of it has gone. No I/O."""

from collections.abc import Sequence

from langgraph.checkpoint.base import DeltaChannelHistory
from langgraph.checkpoint.serde.base import SerializerProtocol

from ._stored import Checkpoints, Stored


def gather(
    start: Stored, among: Checkpoints, channels: Sequence[str], serde: SerializerProtocol
) -> dict[str, DeltaChannelHistory] | None:
    """Walks through the parents of `start` until each channel has a snapshot.

    Returns None if a parent that is needed is missing. LangGraph's own walk takes that for the
    start of the thread, and so gives a value that never was if the thread has been pruned.
    """
    histories: dict[str, DeltaChannelHistory] = {name: {"writes": []} for name in channels}
    unseeded, oldest = set(channels), start
    # The writes of `start` itself come after it.
    while unseeded and oldest.parent:
        if (parent := among.get((oldest.ns, oldest.parent))) is None:
            # A channel that had no version yet had never been written.
            versions = oldest.without_values(serde)["channel_versions"]
            return histories if unseeded.isdisjoint(versions) else None
        for name in unseeded:
            histories[name]["writes"][:0] = parent.pending_writes(serde, name)
            if name in parent.channels:
                histories[name]["seed"] = parent.values(serde)[0][name]
        unseeded -= parent.channels.keys()
        oldest = parent
    return histories
