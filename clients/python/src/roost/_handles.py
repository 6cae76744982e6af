"""What the blocking client and the one for asyncio share. No I/O."""

from collections.abc import Callable, Sequence
from typing import Generic, Self, TypeVar

from ._fleet import DEFAULT_DEADLINE_S, Fleet
from ._leases import Keeper
from ._operations import Operations
from ._plan import FilePath, Token
from ._stream import Stream

Http = TypeVar("Http")
C = TypeVar("C")


class BaseClient(Generic[Http]):
    _transport: Callable[[FilePath | None], Http]

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: Token | None = None,
        ca: FilePath | None = None,
        deadline_s: float = DEFAULT_DEADLINE_S,
        direct: bool = True,
    ) -> None:
        """
        Args:
            urls: One node or load balancer, or several nodes.
            token: A token, or a function that is asked for one before each request.
            ca: A PEM file of the authorities to trust, in place of the public ones.
            deadline_s: How long a call goes on retrying; at most 300.
            direct: Send SQL straight to each database's node, if it is among `urls`. Otherwise
                keep to one of them until it fails.
        """
        self._fleet = Fleet(urls, token, deadline_s, direct)
        self._http = self._transport(ca)
        self._keeper = Keeper(ca)


class BaseDatabase(Generic[C]):
    def __init__(self, client: C, operations: Operations) -> None:
        self.name = operations.name
        self._client = client
        self._operations = operations
        self._fence: str | None = None

    def fenced(self, fence: str) -> Self:
        """The same database. Its calls raise `Conflict` once a later lease has been granted."""
        self._refuse_second_fence(fence)
        fenced = type(self)(self._client, self._operations.bearing({"Roost-Fence": fence}))
        fenced._fence = fence
        return fenced

    def _refuse_second_fence(self, fence: str | None = None) -> None:
        if self._fence not in (None, fence):
            raise ValueError(
                "a request bears only one fence, and this handle has one; guard the work with one "
                "lease, or take the second through a handle that is not fenced"
            )


class BaseTransaction(Generic[C]):
    def __init__(self, client: C, stream: Stream) -> None:
        self._client = client
        self._stream = stream

    @property
    def txid(self) -> int | None:
        """The transaction that its commit made or saw. None until its block has ended."""
        return self._stream.txid
