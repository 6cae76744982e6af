"""Logic that is written once and run either way.

A plan is a generator. It yields the I/O that it wants and is sent what came of it, so it never
knows whether a thread or an event loop did the waiting.
"""

import enum
import json
import os
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any, BinaryIO, Generic, NamedTuple, TypeAlias, TypeVar

T = TypeVar("T")

CHUNK_BYTES = 1 << 20


@dataclass(frozen=True)
class Sleep:
    seconds: float | None
    until: "Future[Any] | None" = None
    """It ends the sleep early."""


class Send(NamedTuple):
    """One HTTP request, which is never repeated. The plan is sent a `Reply` or a `NoReply`."""

    method: str
    node: str
    path: str
    headers: dict[str, str]
    body: bytes | Iterator[bytes]
    wait_s: float
    """How long the node may be silent."""
    sink: BinaryIO | None
    """Takes the body of a 200."""


class Reply(NamedTuple):
    url: str
    status: int
    headers: Mapping[str, str]
    body: bytes
    ends: str | None
    """For a refusal, both ends of its connection as we see them, spelt as in `Roost-Connection`."""

    def json(self) -> Any:
        return json.loads(self.body.decode())


class Breakdown(enum.Enum):
    """How far a request without a reply got. After the first two, none of it was sent."""

    UNREACHED = enum.auto()
    UNTRUSTED = enum.auto()
    SILENT = enum.auto()
    BROKEN = enum.auto()


class NoReply(NamedTuple):
    breakdown: Breakdown
    error: Exception


Plan: TypeAlias = Generator[Send | Sleep, Any, T]
FilePath: TypeAlias = str | os.PathLike[str]
Token: TypeAlias = str | Callable[[], str]


class Pages(Generic[T]):
    """What an iterator goes through. A page may be empty though more follow."""

    has_more = True

    def next_page(self) -> Plan[Iterable[T]]:
        raise NotImplementedError
