"""Large values, stored so that one which has only grown costs only its growth. No I/O.

A serialized value is a head and a body. MessagePack puts the length of a list, string or map in
the head, so appending to the value only appends to the body. A body is named by its hash, and
stored as a piece: the bytes to add to another body, its base.
"""

import hashlib
import threading
import zlib
from collections import OrderedDict
from collections.abc import Mapping
from typing import NamedTuple, TypeAlias

# The longest header in MessagePack. Any other format is stored correctly, but may share nothing.
HEAD_BYTES = 5
# Up to here, a value is all head.
INLINE_BYTES = 256
_REMEMBERED_THREADS = 4096
_REMEMBERED_CHANNELS = 64
_REMEMBERED_SAVES = 16384


class Tip(NamedTuple):
    """A body that a database is believed to hold."""

    digest: bytes
    size: int


class Piece(NamedTuple):
    tip: Tip
    base: Tip | None
    packed: bytes


Tips: TypeAlias = Mapping[tuple[str, str], Tip]
"""By namespace and channel."""


def cut(body: bytes, previous: Tip | None) -> Piece:
    """The smallest piece that makes `body`, for a database that holds `previous`."""
    shared = 0 if previous is None else previous.size
    hasher = hashlib.sha256(body[:shared])
    base = previous if previous is not None and hasher.digest() == previous.digest else None
    hasher.update(body[shared:])
    added = body if base is None else body[shared:]
    return Piece(Tip(hasher.digest(), len(body)), base, zlib.compress(added))


def join(digest: bytes, pieces: Mapping[bytes, tuple[bytes | None, bytes]]) -> bytes:
    """A body, from the base and packed bytes of each of its pieces."""
    parts: list[bytes] = []
    link: bytes | None = digest
    while link is not None and link in pieces and len(parts) < len(pieces):
        link, packed = pieces[link]
        parts.append(zlib.decompress(packed))
    body = b"".join(reversed(parts))
    if hashlib.sha256(body).digest() != digest:
        raise ValueError("a checkpoint's value is incomplete; were its tables edited by hand?")
    return body


class Hints:
    """The databases that were last seen with their tables, and their latest bodies.

    Each save has the database check the hints that it uses, so a wrong one costs only time.

    It also has the ids of the latest saves. LangGraph may store a task's writes before their
    checkpoint, so only one that is known to have been saved can be missed.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._tips: OrderedDict[str, Tips] = OrderedDict()
        self._saved: OrderedDict[str, None] = OrderedDict()

    def note_saved(self, checkpoint_id: str) -> None:
        with self._lock:
            self._saved[checkpoint_id] = None
            if len(self._saved) > _REMEMBERED_SAVES:
                self._saved.popitem(last=False)

    def was_saved(self, checkpoint_id: str) -> bool:
        with self._lock:
            return checkpoint_id in self._saved

    def get(self, database: str) -> Tips | None:
        with self._lock:
            return self._tips.get(database)

    def learn(self, database: str, tips: Tips) -> None:
        with self._lock:
            older = [pair for pair in self._tips.pop(database, {}).items() if pair[0] not in tips]
            self._tips[database] = dict([*older, *tips.items()][-_REMEMBERED_CHANNELS:])
            if len(self._tips) > _REMEMBERED_THREADS:
                self._tips.popitem(last=False)

    def forget(self, database: str) -> None:
        with self._lock:
            self._tips.pop(database, None)
