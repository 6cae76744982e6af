"""The client that blocks. It only does the I/O that plans ask for."""

import concurrent.futures
import contextlib
from collections.abc import Iterable, Iterator
from datetime import timedelta
from typing import Self

from ._errors import OutcomeUnknown
from ._feeds import Change, Changes, Due, Tail, Timers
from ._handles import BaseClient, BaseDatabase, BaseTransaction
from ._history import History, Point
from ._hrana import Args, Result, Row, Statement, Value
from ._http.blocking import BlockingHttp
from ._leases import DEFAULT_TTL_S, Lease
from ._listing import DetailListing, Details, NameListing, delete_if_idle
from ._operations import Description, LeaseState, Operations, Reads
from ._plan import FilePath, Pages, Plan, Sleep, T
from ._settling import settle
from ._stream import Stream


class Client(BaseClient[BlockingHttp]):
    """Connections to a fleet. Make one, and share it among threads."""

    _transport = BlockingHttp

    def database(
        self, name: str, *, strict: bool = False, reads: Reads | None = None
    ) -> "Database":
        """Costs nothing. With `strict`, reads trust no clock, even with `--quick-reads`.

        `reads="quick"` trusts the owner's clock. With `"provisional"`, what a transaction's
        statements return also holds only if its block ends without `TransactionLost`.
        """
        return Database(self, Operations(self._fleet, name, strict, reads))

    def list_databases(self, prefix: str = "") -> Iterator[str]:
        """The names that begin with `prefix`. It needs an admin's token."""
        return self._iterate(NameListing(self._fleet, prefix))

    def list_details(self, prefix: str = "", *, idle: timedelta | None = None) -> Iterator[Details]:
        """The same with sizes and times. With `idle`, only those that have slept for that long."""
        return self._iterate(DetailListing(self._fleet, prefix, idle))

    def due(
        self, prefix: str = "", *, limit: int = 100, ttl_s: float = DEFAULT_TTL_S
    ) -> Iterator[Due]:
        """Waits for timers and lapsed leases, for ever. It takes `limit` at a time, for `ttl_s`."""
        return self._iterate(Timers(self._fleet, prefix, limit, ttl_s))

    def changes(self, prefix: str = "", cursor: str | None = None) -> Iterator[Change]:
        """Waits for commits, for ever. With no cursor it starts now."""
        changes = Changes(self._fleet, prefix, cursor)
        self._run(changes.start())
        return self._iterate(changes)

    def changes_cursor(self, prefix: str = "") -> str:
        """A cursor for now. Take one before you first read the databases."""
        return self._run(Changes(self._fleet, prefix, None).start())

    def delete_if_idle(self, listed: Details) -> bool:
        """Deletes one that was listed as idle. If it has been written since, returns False."""
        return self._run(delete_if_idle(self._fleet, listed))

    def settle(self, doubt: OutcomeUnknown) -> bool:
        """Ends the doubt about a call, within eight minutes of its start.

        Returns True if it was applied, and False if it was not and never will be. If its SQL failed
        this raises that error, and if the doubt remains another `OutcomeUnknown`.
        """
        return self._run(settle(self._fleet, doubt))

    def close(self) -> None:
        self._http.close()
        self._keeper.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _iterate(self, pages: Pages[T]) -> Iterator[T]:
        while pages.has_more:
            yield from self._run(pages.next_page())

    def _run(self, plan: Plan[T], *, is_step: bool = False) -> T:
        """A step of an open transaction does not queue, since the calls ahead may wait for it."""
        with contextlib.closing(plan):
            while True:
                with contextlib.nullcontext() if is_step else self._http.turn():
                    try:
                        wish = next(plan)
                        while not isinstance(wish, Sleep):
                            wish = plan.send(self._http.send(wish))
                    except StopIteration as stop:
                        result: T = stop.value
                        return result
                concurrent.futures.wait([wish.until or concurrent.futures.Future()], wish.seconds)


class Database(BaseDatabase[Client]):
    """One database, which its first use creates. Whatever a call returns is durable."""

    def execute(self, sql: str, args: Args = ()) -> Result:
        """Runs one statement as a transaction of its own."""
        return self._client._run(self._operations.execute((sql, args)))

    def batch(self, statements: Iterable[Statement]) -> list[Result]:
        """Runs all or none, in one request. It adds the BEGIN and the COMMIT."""
        return self._client._run(self._operations.batch(statements))

    @contextlib.contextmanager
    def transaction(self, *, read_only: bool = False) -> Iterator["Transaction"]:
        """Commits when the block ends, or rolls back if it raises. A failover loses it."""
        stream = Stream(self._operations)
        try:
            self._client._run(stream.begin(read_only))
            yield Transaction(self._client, stream)
        except BaseException as error:
            self._client._run(stream.roll_back(error), is_step=True)
            raise
        else:
            self._client._run(stream.commit(), is_step=True)
        finally:
            self._client._run(stream.let_go(), is_step=True)

    def tail(self, sql: str, after: Value = 0) -> Iterator[Row]:
        """Waits for rows, for ever. `sql` gives those whose first column is over `?`, in order."""
        return self._client._iterate(Tail(self._operations, sql, after))

    def take_lease(self, name: str, ttl_s: float = DEFAULT_TTL_S) -> str:
        """Gives the fence, or raises `Conflict` if another worker holds the lease."""
        return self._client._run(self._operations.take_lease(name, ttl_s))

    def renew_lease(self, name: str, fence: str, ttl_s: float = DEFAULT_TTL_S) -> None:
        """Raises `Conflict` if the lease has been released, or taken by another worker."""
        self._client._run(self._operations.renew_lease(name, fence, ttl_s))

    def release_lease(self, name: str, fence: str) -> None:
        self._client._run(self._operations.renew_lease(name, fence, 0))

    def lease_state(self, name: str) -> LeaseState:
        """A lease has lapsed if it was never released, and its time is up."""
        return self._client._run(self._operations.lease_state(name))

    @contextlib.contextmanager
    def lease(self, name: str, ttl_s: float = DEFAULT_TTL_S) -> Iterator["Database"]:
        """Takes the lease, renews it until the block ends, and gives the fenced database."""
        self._refuse_second_fence()
        lease = Lease(self._client._keeper, self._operations, name, ttl_s)
        fence = self._client._run(lease.take())
        try:
            yield self.fenced(fence)
        finally:
            lease.release().result()

    def describe(self) -> Description | None:
        """Its owner and size, or None if it does not exist. A sleeping database stays asleep."""
        return self._client._run(self._operations.describe())

    def wait_for_change(self, after_txid: int, timeout_s: float = 30) -> Description | None:
        """Describes it once a later transaction is durable, it is deleted, or the time is up."""
        return self._client._run(self._operations.wait_for_change(after_txid, timeout_s))

    def delete(self) -> bool:
        """Deletes it, and says whether it was there."""
        return self._client._run(self._operations.delete())

    def history(self) -> History:
        """How far back it can be restored. Earlier states need a fleet of storage format 4."""
        return self._client._run(self._operations.history())

    def restore(self, to: Point) -> int:
        """Puts back the state at a txid or a time, as one more transaction. Returns its txid."""
        return self._client._run(self._operations.restore(to))

    def fork(self, to: str, *, as_of: Point | None = None) -> None:
        """Copies it, or an earlier state of it, to a name that does not exist."""
        self._client._run(self._operations.fork(to, as_of))

    def export_file(self, path: FilePath, *, as_of: Point | None = None) -> None:
        """Saves it as an ordinary SQLite file, which appears only once it is whole."""
        self._client._run(self._operations.export_file(path, as_of))

    def import_file(self, path: FilePath) -> None:
        """Replaces it with an ordinary SQLite file, which must not change meanwhile."""
        self._client._run(self._operations.import_file(path))


class Transaction(BaseTransaction[Client]):
    """Takes one statement at a time. Its own writes are durable only when its block has ended."""

    def execute(self, sql: str, args: Args = ()) -> Result:
        return self._client._run(self._stream.execute((sql, args)), is_step=True)
