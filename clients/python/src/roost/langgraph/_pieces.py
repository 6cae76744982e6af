"""Large values, stored so that one which has only grown costs only its growth. No I/O.

A serialized value is a head and a body. MessagePack puts the length of a list, string or map in
the head, so appending to the value only appends to the body. A body is named by its hash, and
stored as a piece: the bytes to add to another body, its base.
"""

import hashlib
import zlib
from collections import OrderedDict
from collections.abc import Mapping
from typing import NamedTuple, TypeAlias

from .._locks import CACHES

# A head starts as long as MessagePack's longest header. A header grows by two bytes at 16 items and
# at 65,536, and the head grows with it. Any other format is stored too, but may share nothing.
_HEAD_BYTES = (5, 7, 9)
# Far below the limits on a value and on a reply, even of a small node.
_PIECE_BYTES = 1 << 20
# Up to here, a value is all head.
INLINE_BYTES = 256
_REMEMBERED_THREADS = 4096
_REMEMBERED_CHANNELS = 64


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


def split(value: bytes, previous: Tip | None) -> tuple[bytes, list[Piece]]:
    """The head, and the least pieces that make the body in a database that holds `previous`."""
    if previous is not None:
        for start in _HEAD_BYTES:
            if hashlib.sha256(value[start : start + previous.size]).digest() == previous.digest:
                return value[:start], cut(value[start:], previous)
    return value[: _HEAD_BYTES[0]], cut(value[_HEAD_BYTES[0] :], None)


def cut(body: bytes, base: Tip | None) -> list[Piece]:
    """A chain from `base`, which `body` begins with. The last piece's tip is the whole body."""
    shared = 0 if base is None else base.size
    hasher, pieces = hashlib.sha256(body[:shared]), []
    for start in range(shared, len(body), _PIECE_BYTES) or [shared]:
        hasher.update(added := body[start : start + _PIECE_BYTES])
        pieces.append(Piece(Tip(hasher.digest(), start + len(added)), base, zlib.compress(added)))
        base = pieces[-1].tip
    return pieces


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
    """

    def __init__(self) -> None:
        self._tips: OrderedDict[str, Tips] = OrderedDict()

    def get(self, database: str) -> Tips | None:
        with CACHES:
            return self._tips.get(database)

    def learn(self, database: str, tips: Tips) -> None:
        with CACHES:
            older = [pair for pair in self._tips.pop(database, {}).items() if pair[0] not in tips]
            self._tips[database] = dict([*older, *tips.items()][-_REMEMBERED_CHANNELS:])
            if len(self._tips) > _REMEMBERED_THREADS:
                self._tips.popitem(last=False)

    def forget(self, database: str) -> None:
        with CACHES:
            self._tips.pop(database, None)
