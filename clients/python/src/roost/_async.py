"""The client for asyncio. It only does the I/O that plans ask for."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterable, Sequence
from datetime import timedelta
from typing import Self

from ._fleet import DEFAULT_DEADLINE_S, Fleet
from ._history import History, Point
from ._hrana import Args, Result, Statement
from ._http.evented import EventedHttp
from ._listing import Details, Listing, delete_if_idle
from ._operations import Description, Operations
from ._plan import FilePath, Plan, Sleep, T, Token
from ._stream import Stream


class AsyncClient:
    """Connections to a fleet. Make one, and share it among the tasks of one event loop.

    A call that is cancelled may still take effect.

    Args:
        urls: One node or load balancer, or several nodes to fall back on.
        token: A token, or a function that is asked for one before each request.
        ca: A PEM file of the authorities to trust, in place of the public ones.
        deadline_s: How long a call goes on retrying; at most 300.
        direct: Send SQL straight to each database's node, if it is among `urls`.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: Token | None = None,
        ca: FilePath | None = None,
        deadline_s: float = DEFAULT_DEADLINE_S,
        # Saves the fleet a hop: 225 µs of CPU a request in place of 276, measured once on a patched
        # node and not with this client. Off because it needs every node's URL. Turn it on if you
        # can reach the nodes without a load balancer. See journal/cpu-per-request.md.
        direct: bool = False,
    ) -> None:
        self._fleet = Fleet(urls, token, deadline_s, direct)
        self._http = EventedHttp(ca)

    # `strict` gains reads that trust no clock even through a node with `--quick-reads`. Off because
    # other nodes trust none anyway, and it makes each step of a transaction wait for the bucket.
    # See journal/witnessed-reads.md.
    def database(self, name: str, *, strict: bool = False) -> "AsyncDatabase":
        """Costs nothing. With `strict`, reads trust no clock, even with `--quick-reads`."""
        return AsyncDatabase(self, Operations(self._fleet, name, strict))

    async def list_databases(self, prefix: str = "") -> AsyncIterator[str]:
        """The names that begin with `prefix`. It needs an admin's token.

        They come in order of name, unless the fleet was created before format 4.
        """
        listing = Listing(self._fleet, prefix)
        while listing.has_more:
            for name in await self._run(listing.next_names()):
                yield name

    async def list_details(
        self, prefix: str = "", *, idle: timedelta | None = None
    ) -> AsyncIterator[Details]:
        """The same with sizes and times. With `idle`, only those that have slept for that long."""
        listing = Listing(self._fleet, prefix, idle)
        while listing.has_more:
            for details in await self._run(listing.next_details()):
                yield details

    async def delete_if_idle(self, listed: Details) -> bool:
        """Deletes one that was listed as idle. If it has been written since, returns False."""
        return await self._run(delete_if_idle(self._fleet, listed))

    async def aclose(self) -> None:
        await self._http.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def _run(self, plan: Plan[T]) -> T:
        outcome = None
        with contextlib.closing(plan):
            while True:
                try:
                    wish = plan.send(outcome)
                except StopIteration as stop:
                    result: T = stop.value
                    return result
                if isinstance(wish, Sleep):
                    await asyncio.sleep(wish.seconds)
                else:
                    outcome = await self._http.send(wish)


class AsyncDatabase:
    """One database, which its first use creates. Whatever a call returns is durable."""

    def __init__(self, client: AsyncClient, operations: Operations) -> None:
        self.name = operations.name
        self._client = client
        self._operations = operations

    async def execute(self, sql: str, args: Args = ()) -> Result:
        """Runs one statement as a transaction of its own."""
        return await self._client._run(self._operations.execute((sql, args)))

    async def batch(self, statements: Iterable[Statement]) -> list[Result]:
        """Runs all or none, in one request. It adds the BEGIN and the COMMIT."""
        return await self._client._run(self._operations.batch(statements))

    # `read_only` gains a transaction that cannot write, and takes no write lock; the gain was not
    # measured. Off because most transactions write. Turn it on for several reads of one state. See
    # "Read-only" in journal/security.md.
    @contextlib.asynccontextmanager
    async def transaction(self, *, read_only: bool = False) -> AsyncIterator["AsyncTransaction"]:
        """Commits when the block ends, or rolls back if it raises. A failover loses it."""
        stream = Stream(self._operations)
        try:
            await self._client._run(stream.begin(read_only))
            yield AsyncTransaction(self._client, stream)
        except BaseException:
            await self._client._run(stream.roll_back())
            raise
        await self._client._run(stream.commit())

    async def describe(self) -> Description | None:
        """Its owner and size, or None if it does not exist. A sleeping database stays asleep."""
        return await self._client._run(self._operations.describe())

    async def wait_for_change(self, after_txid: int, timeout_s: float = 30) -> Description | None:
        """Describes it once a later transaction is durable, it is deleted, or the time is up."""
        return await self._client._run(self._operations.wait_for_change(after_txid, timeout_s))

    async def delete(self) -> bool:
        """Deletes it, and says whether it was there."""
        return await self._client._run(self._operations.delete())

    async def history(self) -> History:
        """How far back it can be restored. Earlier states need a fleet of storage format 4."""
        return await self._client._run(self._operations.history())

    async def restore(self, to: Point) -> int:
        """Puts back the state at a txid or a time, as one more transaction. Returns its txid."""
        return await self._client._run(self._operations.restore(to))

    async def fork(self, to: str, *, as_of: Point | None = None) -> None:
        """Copies it, or an earlier state of it, to a name that does not exist."""
        await self._client._run(self._operations.fork(to, as_of))

    async def export_file(self, path: FilePath, *, as_of: Point | None = None) -> None:
        """Saves it as an ordinary SQLite file, which appears only once it is whole."""
        await self._client._run(self._operations.export_file(path, as_of))

    async def import_file(self, path: FilePath) -> None:
        """Replaces it with an ordinary SQLite file, which must not change meanwhile."""
        await self._client._run(self._operations.import_file(path))


class AsyncTransaction:
    """Takes one statement at a time. Its own writes are durable only when its block has ended."""

    def __init__(self, client: AsyncClient, stream: Stream) -> None:
        self._client = client
        self._stream = stream

    @property
    def txid(self) -> int | None:
        """The transaction that its commit made or saw. None until its block has ended."""
        return self._stream.txid

    async def execute(self, sql: str, args: Args = ()) -> Result:
        return await self._client._run(self._stream.execute((sql, args)))
