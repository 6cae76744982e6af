"""Logic that is written once and run either way.

A plan is a generator. It yields the I/O that it wants and is sent what came of it, so it never
knows whether a thread or an event loop did the waiting.
"""

import os
import ssl
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from typing import Any, BinaryIO, Generic, TypeAlias, TypeVar

import httpx

T = TypeVar("T")

CHUNK_BYTES = 1 << 20


@dataclass(frozen=True)
class Sleep:
    seconds: float


@dataclass(frozen=True)
class Send:
    """One HTTP request. The plan is sent its `httpx.Response`, or its `httpx.RequestError`."""

    method: str
    url: str
    headers: dict[str, str]
    body: bytes | Iterator[bytes]
    timeout: httpx.Timeout
    sink: BinaryIO | None
    """Takes the body of a 200."""


Plan: TypeAlias = Generator[Send | Sleep, Any, T]
FilePath: TypeAlias = str | os.PathLike[str]
Token: TypeAlias = str | Callable[[], str]

# A node closes a connection after 90 idle seconds at the least.
POOL = httpx.Limits(max_connections=256, max_keepalive_connections=256, keepalive_expiry=60)


def trust(ca: FilePath | None) -> ssl.SSLContext | bool:
    """What httpx should verify certificates with."""
    return True if ca is None else ssl.create_default_context(cafile=ca)


class PerProcess(Generic[T]):
    """A pool of connections that is made anew after a fork.

    Processes that shared a connection would each take whichever reply came next.
    """

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        # Those of ancestors are kept, since closing one could disturb the process that uses it.
        self._made = [(os.getpid(), make())]

    def get(self) -> T:
        pid, pool = self._made[-1]
        if pid != os.getpid():
            pool = self._make()
            self._made.append((os.getpid(), pool))
        return pool
