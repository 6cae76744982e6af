"""Checkpoints as they are stored: reads the rows of any number at once, and decodes each later."""

import zlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from langgraph.checkpoint.base import Checkpoint, PendingWrite
from langgraph.checkpoint.serde.base import SerializerProtocol

from .._hrana import Row
from ._pieces import Tip, Tips, join
from ._rows import Row as CommandRow
from ._sql import IN_PIECES


@dataclass
class Past:
    """The `Command`s that a checkpoint's ancestors were given, the latest first."""

    edited: list[CommandRow] = field(default_factory=list)
    """Those that only edits have followed."""
    asked: set[str] = field(default_factory=set)
    """The last questions of the steps that those edits have begun again."""
    finished: list[CommandRow] = field(default_factory=list)
    last: CommandRow | None = None
    """The latest of the turn that is not only an update, unless edits have begun a step again that
    had one or had asked."""
    marks: list[str] = field(default_factory=list)
    """Those of an earlier release."""


class ReadId(str):
    """A checkpoint's id as a read gave it, which knows what else that read saw.

    LangGraph hands it back as the parent of a graph's first checkpoint.
    """

    latest: str | None
    """The latest checkpoint of its namespace."""
    pruned_step: str | None = None
    """The checkpoint that had ended its graph's last step, as a prune noted it."""
    caller: str | None = None
    """The task that called its subgraph. Earlier releases did not store it."""
    past: Past | None = None
    """It is read only if the run's `Command` may be one of those, sent again."""
    listed_with: "Checkpoints | None" = None
    """What its listing has read, from which a `DeltaChannel` can be rebuilt with no request."""


@dataclass
class Stored:
    """One checkpoint's rows. The fields from `ns` to `caller` are the first query's columns."""

    pieces: Mapping[bytes, tuple[bytes | None, bytes]]
    """Shared by the checkpoints of one read."""
    ns: str
    id: str
    parent: str | None
    metadata_type: str
    metadata: bytes
    type: str
    data: bytes
    latest: str
    is_listed: bool
    pruned_step: str | None
    caller: str | None
    channels: dict[str, Row] = field(default_factory=dict)
    writes: list[Row] = field(default_factory=list)

    def read_id(self) -> ReadId:
        found = ReadId(self.id)
        found.latest, found.pruned_step, found.caller = self.latest, self.pruned_step, self.caller
        return found

    def without_values(self, serde: SerializerProtocol) -> Checkpoint:
        checkpoint: Checkpoint = unpack(serde, self.type, self.data)
        return checkpoint

    def values(self, serde: SerializerProtocol) -> tuple[dict[str, Any], Tips]:
        values, tips = {}, {}
        for name, (kind, head, digest) in self.channels.items():
            body = b""
            if digest is not None:
                body = join(digest, self.pieces)
                tips[self.ns, name] = Tip(digest, len(body))
            values[name] = serde.loads_typed((kind, head + body))
        return values, tips

    def pending_writes(
        self, serde: SerializerProtocol, only: str | None = None
    ) -> list[PendingWrite]:
        return [
            (task, name, self._written(serde, kind, packed))
            for task, name, kind, packed in self.writes
            if only in (None, name)
        ]

    def _written(self, serde: SerializerProtocol, kind: str, data: bytes) -> Any:
        if kind.startswith(IN_PIECES):
            return serde.loads_typed((kind.removeprefix(IN_PIECES), join(data, self.pieces)))
        return unpack(serde, kind, data)


class Checkpoints(dict[tuple[str, str], Stored]):
    """By namespace and id."""

    database: str | None = None

    @classmethod
    def from_rows(cls, results: list[list[Row]]) -> "Checkpoints":
        """Takes the results of the four queries of a read, or none if the thread has no tables."""
        rows, channels, pieces, writes = results or ([], [], [], [])
        by_digest = {digest: (base, packed) for digest, base, packed in pieces}
        found = cls({row[:2]: Stored(by_digest, *row) for row in rows})
        for row in channels:
            found[row[:2]].channels[row[2]] = row[3:]
        for row in writes:
            found[row[:2]].writes.append(row[2:])
        return found

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy or a pickle of a `ReadId` does not take a whole history along."""
        return Checkpoints, ()


def unpack(serde: SerializerProtocol, kind: str, packed: bytes) -> Any:
    return serde.loads_typed((kind, zlib.decompress(packed)))
