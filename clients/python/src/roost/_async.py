"""The client for asyncio. It only does the I/O that plans ask for."""

import asyncio
import concurrent.futures
import contextlib
import functools
from collections.abc import AsyncIterator, Iterable
from datetime import timedelta
from typing import Self

from ._errors import OutcomeUnknown
from ._feeds import Change, Changes, Due, Tail, Timers
from ._handles import BaseClient, BaseDatabase, BaseTransaction
from ._history import History, Point
from ._hrana import Args, Result, Row, Statement, Value
from ._http.evented import EventedHttp
from ._leases import DEFAULT_TTL_S, Lease
from ._listing import DetailListing, Details, NameListing, delete_if_idle
from ._operations import HOLD_PATIENCE_S, Description, LeaseState, Operations, Reads
from ._plan import FilePath, Pages, Plan, Sleep, T
from ._settling import settle
from ._stream import ROLLBACK_DEADLINE_S, Stream


class AsyncClient(BaseClient[EventedHttp]):
    """Connections to a fleet. Make one, and share it among the tasks of one event loop.

    A call that is cancelled may still take effect.
    """

    _transport = EventedHttp

    def database(
        self, name: str, *, strict: bool = False, reads: Reads | None = None
    ) -> "AsyncDatabase":
        """Costs nothing. With `strict`, reads trust no clock, even with `--quick-reads`.

        `reads="quick"` trusts the owner's clock. With `"provisional"`, what a transaction's
        statements return also holds only if its block ends without `TransactionLost`.
        """
        return AsyncDatabase(self, Operations(self._fleet, name, strict, reads))

    def list_databases(self, prefix: str = "") -> AsyncIterator[str]:
        """The names that begin with `prefix`. It needs an admin's token."""
        return self._iterate(NameListing(self._fleet, prefix))

    def list_details(
        self, prefix: str = "", *, idle: timedelta | None = None
    ) -> AsyncIterator[Details]:
        """The same with sizes and times. With `idle`, only those that have slept for that long."""
        return self._iterate(DetailListing(self._fleet, prefix, idle))

    def due(
        self, prefix: str = "", *, limit: int = 100, ttl_s: float = DEFAULT_TTL_S
    ) -> AsyncIterator[Due]:
        """Waits for timers and lapsed leases, for ever. It takes `limit` at a time, for `ttl_s`."""
        return self._iterate(Timers(self._fleet, prefix, limit, ttl_s))

    def changes(self, prefix: str = "", cursor: str | None = None) -> AsyncIterator[Change]:
        """Waits for commits, for ever. With no cursor it starts at its first step."""
        changes = Changes(self._fleet, prefix, cursor)
        return self._iterate(changes)

    async def changes_cursor(self, prefix: str = "") -> str:
        """A cursor for now. Take one before you first read the databases."""
        return await self._run(Changes(self._fleet, prefix, None).start())

    async def delete_if_idle(self, listed: Details) -> bool:
        """Deletes one that was listed as idle. If it has been written since, returns False."""
        return await self._run(delete_if_idle(self._fleet, listed))

    async def settle(self, doubt: OutcomeUnknown) -> bool:
        """Ends the doubt about a call, within eight minutes of its start.

        Returns True if it was applied, and False if it was not and never will be. If its SQL failed
        this raises that error, and if the doubt remains another `OutcomeUnknown`.
        """
        return await self._run(settle(self._fleet, doubt))

    async def aclose(self) -> None:
        loop = asyncio.get_running_loop()
        if tasks := [it for it in self._left_running.copy() if it.get_loop() is loop]:
            await asyncio.wait(tasks, timeout=ROLLBACK_DEADLINE_S)
            for task in tasks:
                task.cancel()
        await self._http.close()
        self._keeper.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.aclose()

    async def _iterate(self, pages: Pages[T]) -> AsyncIterator[T]:
        while pages.has_more:
            for item in await self._run(pages.next_page()):
                yield item

    @functools.cached_property
    def _left_running(self) -> set[asyncio.Task[None]]:
        return set()

    def _leave_running(self, plan: Plan[None]) -> None:
        """For a clean-up that a cancelled caller must not wait for, and could not."""
        task = asyncio.create_task(self._run(plan, is_step=True))
        self._left_running.add(task)
        task.add_done_callback(self._left_running.discard)

    async def _run(self, plan: Plan[T], *, is_step: bool = False) -> T:
        """A step of an open transaction does not queue, since the calls ahead may wait for it."""
        with contextlib.closing(plan):
            while True:
                queue = await self._http.queue()
                async with contextlib.nullcontext() if is_step else queue.turn():
                    try:
                        wish = next(plan)
                        while not isinstance(wish, Sleep):
                            wish = plan.send(await self._http.send(wish))
                    except StopIteration as stop:
                        result: T = stop.value
                        return result
                until = asyncio.wrap_future(wish.until or concurrent.futures.Future())
                await asyncio.wait([until], timeout=wish.seconds)


class AsyncDatabase(BaseDatabase[AsyncClient]):
    """One database, which its first use creates. Whatever a call returns is durable."""

    async def execute(self, sql: str, args: Args = ()) -> Result:
        """Runs one statement as a transaction of its own."""
        return await self._client._run(self._operations.execute((sql, args)))

    async def batch(self, statements: Iterable[Statement]) -> list[Result]:
        """Runs all or none, in one request. It adds the BEGIN and the COMMIT."""
        return await self._client._run(self._operations.batch(statements))

    @contextlib.asynccontextmanager
    async def transaction(self, *, read_only: bool = False) -> AsyncIterator["AsyncTransaction"]:
        """Commits when the block ends, or rolls back if it raises. A failover loses it."""
        stream = Stream(self._operations)
        try:
            await self._client._run(stream.begin(read_only))
            yield AsyncTransaction(self._client, stream)
        except BaseException as error:
            await self._client._run(stream.roll_back(error), is_step=True)
            raise
        else:
            await self._client._run(stream.commit(), is_step=True)
        finally:
            if stream.is_left_open:
                self._client._leave_running(stream.let_go(HOLD_PATIENCE_S))

    def tail(self, sql: str, after: Value = 0) -> AsyncIterator[Row]:
        """Waits for rows, for ever. `sql` gives those whose first column is over `?`, in order."""
        return self._client._iterate(Tail(self._operations, sql, after))

    async def take_lease(self, name: str, ttl_s: float = DEFAULT_TTL_S) -> str:
        """Gives the fence, or raises `Conflict` if another worker holds the lease."""
        return await self._client._run(self._operations.take_lease(name, ttl_s))

    async def renew_lease(self, name: str, fence: str, ttl_s: float = DEFAULT_TTL_S) -> None:
        """Raises `Conflict` if the lease has been released, or taken by another worker."""
        await self._client._run(self._operations.renew_lease(name, fence, ttl_s))

    async def release_lease(self, name: str, fence: str) -> None:
        await self._client._run(self._operations.renew_lease(name, fence, 0))

    async def lease_state(self, name: str) -> LeaseState:
        """A lease has lapsed if it was never released, and its time is up."""
        return await self._client._run(self._operations.lease_state(name))

    @contextlib.asynccontextmanager
    async def lease(
        self, name: str, ttl_s: float = DEFAULT_TTL_S
    ) -> AsyncIterator["AsyncDatabase"]:
        """Takes the lease, renews it until the block ends, and gives the fenced database."""
        self._refuse_second_fence()
        lease = Lease(self._client._keeper, self._operations, name, ttl_s)
        fence = await self._client._run(lease.take())
        try:
            yield self.fenced(fence)
        finally:
            await asyncio.wrap_future(lease.release())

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


class AsyncTransaction(BaseTransaction[AsyncClient]):
    """Takes one statement at a time. Its own writes are durable only when its block has ended."""

    async def execute(self, sql: str, args: Args = ()) -> Result:
        return await self._client._run(self._stream.execute((sql, args)), is_step=True)
