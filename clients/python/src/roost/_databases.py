"""What the checkpointer and the session share: a database for each id, through either client."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeAlias

from ._async import AsyncClient
from ._errors import Error, SqlError, TransactionLost, is_too_large, lacks_table
from ._hrana import Result, Row, Statement, Value
from ._names import database_name
from ._operations import Operations
from ._plan import Plan, T
from ._stream import Stream
from ._sync import Client

# Far below SQLite's limit on the arguments of one statement.
_ROWS_PER_STATEMENT = 256
# A small node refuses a reply of a few times this size, and that loses the transaction.
_PAGE_BYTES = 2 << 20
_LONGEST_PAGE_ROWS = 4096
# A request may have 32 MiB, in which bytes take a third more room.
_BATCH_BYTES = 16 << 20
# A failover loses the transaction of a read or a write that takes several requests.
_TRANSACTION_TRIES = 5

Query: TypeAlias = tuple[str, Sequence[Value]]


class Databases:
    def __init__(self, client: Client | AsyncClient, prefix: str, strict: bool) -> None:
        # A prefix that is too long fails now, and not at the first id that must be hashed.
        database_name(prefix, "")
        self.client = client
        self.prefix = prefix
        self._strict = strict

    def database(self, entity_id: object) -> Operations:
        return self.named(database_name(self.prefix, str(entity_id)))

    def named(self, name: str) -> Operations:
        return Operations(self.client._fleet, name, self._strict)

    def run(self, plan: Plan[T]) -> T:
        if isinstance(self.client, AsyncClient):
            raise TypeError("this was given an AsyncClient: use its async methods, or a Client")
        return self.client._run(plan)

    async def arun(self, plan: Plan[T]) -> T:
        if isinstance(self.client, AsyncClient):
            return await self.client._run(plan)
        return await asyncio.to_thread(self.client._run, plan)


def or_empty(plan: Plan[T], empty: T) -> Plan[T]:
    """Tables are made by the first write, so that reading needs no right to write."""
    try:
        return (yield from plan)
    except Error as error:
        # A read-only token's use of a name does not create the database.
        if lacks_table(error) or error.code == "NO_SUCH_DATABASE":
            return empty
        raise


def expect(name: str, condition: str) -> str:
    """A statement that fails its batch unless `condition` holds, with `name` in the message.

    SQL can raise no error outside a trigger, but a bad JSON path is quoted in one.
    """
    return f"SELECT json_extract('{{}}', iif({condition}, '$', '{name}'))"


def read(database: Operations, queries: Sequence[Query]) -> Plan[list[list[Row]]]:
    """The rows of each query, all of one moment. It takes one request if they fit in a reply."""
    try:
        return [result.rows for result in (yield from database.batch(queries))]
    except Error as error:
        if not is_too_large(error):
            raise
    pager = _Pager()
    return (yield from _in_transaction(database, lambda it: pager.read(it, queries), True))


def fits(statements: Sequence[Statement]) -> bool:
    return sum(_size(it[1]) for it in statements if not isinstance(it, str)) <= _BATCH_BYTES


def write(database: Operations, statements: Sequence[Statement]) -> Plan[Result]:
    """Applies all or none, and gives the last result. It takes one request if they fit in one."""
    if fits(statements):
        return (yield from database.batch(statements))[-1]

    def one_by_one(stream: Stream) -> Plan[Result]:
        for statement in statements:
            result = yield from stream.execute(statement)
        return result

    return (yield from _in_transaction(database, one_by_one, False))


def _in_transaction(
    database: Operations, work: Callable[[Stream], Plan[T]], read_only: bool
) -> Plan[T]:
    def attempt() -> Plan[T]:
        stream = Stream(database)
        yield from stream.begin(read_only)
        try:
            result = yield from work(stream)
        except Error:
            yield from stream.roll_back()
            yield from stream.let_go()
            raise
        yield from (stream.roll_back() if read_only else stream.commit())
        return result

    for _ in range(_TRANSACTION_TRIES - 1):
        with contextlib.suppress(TransactionLost):
            return (yield from attempt())
    return (yield from attempt())


class _Pager:
    """Rows may have any size, so each page is sized by the bytes of the one before."""

    def __init__(self) -> None:
        # Where large rows follow small ones, a page may lose its transaction. The next try then
        # keeps to shorter pages.
        self._longest = _LONGEST_PAGE_ROWS

    def read(self, stream: Stream, queries: Sequence[Query]) -> Plan[list[list[Row]]]:
        found = []
        for query in queries:
            found.append((yield from self._pages(stream, query)))
        return found

    def _pages(self, stream: Stream, query: Query) -> Plan[list[Row]]:
        (sql, args), limit = query, 2
        rows: list[Row] = []
        while True:
            try:
                page = f"SELECT * FROM ({sql}) LIMIT {limit} OFFSET {len(rows)}"
                more = (yield from stream.execute((page, args))).rows
            except TransactionLost:
                self._longest = max(limit // 8, 1)
                raise
            except SqlError as error:
                if limit == 1 or not is_too_large(error):
                    raise
                limit = max(limit // 16, 1)
                continue
            rows += more
            if len(more) < limit:
                return rows
            fitting = limit * _PAGE_BYTES // max(sum(map(_size, more)), 1)
            limit = max(min(4 * limit, fitting, self._longest), 1)


def _size(values: Iterable[object]) -> int:
    return sum(len(value) for value in values if isinstance(value, str | bytes))


def inserts(
    template: str, shared: Sequence[Value], rows: Iterable[Sequence[Value]]
) -> Iterator[Statement]:
    """Puts rows at the `{}` of a statement. Each starts with `shared`, which is sent only once."""
    rows = list(rows)
    numbered = [f"?{number + 1}" for number in range(len(shared))]
    for start in range(0, len(rows), _ROWS_PER_STATEMENT):
        some = rows[start : start + _ROWS_PER_STATEMENT]
        places = ",".join(f"({','.join(numbered + ['?'] * len(row))})" for row in some)
        yield template.format(places), [*shared, *(value for row in some for value in row)]
