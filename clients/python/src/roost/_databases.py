"""What the checkpointer and the session share: a database for each id, through either client."""

import asyncio
import contextlib
from collections.abc import Iterable, Iterator, Sequence
from typing import TypeAlias

from ._async import AsyncClient
from ._errors import Error, SqlError, TransactionLost
from ._hrana import Row, Statement, Value
from ._names import database_name
from ._operations import Operations
from ._plan import Plan, T
from ._stream import Stream
from ._sync import Client

# Far below SQLite's limit on the arguments of one statement.
_ROWS_PER_STATEMENT = 256
_FIRST_PAGE_ROWS = 64
# A failover loses the transaction of a read in pages.
_PAGED_READ_TRIES = 3

Query: TypeAlias = tuple[str, Sequence[Value]]


class Databases:
    def __init__(self, client: Client | AsyncClient, prefix: str, strict: bool) -> None:
        # A prefix that is too long fails now, and not at the first id that must be hashed.
        database_name(prefix, "")
        self._client = client
        self._prefix = prefix
        self._strict = strict

    def database(self, entity_id: object) -> Operations:
        name = database_name(self._prefix, str(entity_id))
        return Operations(self._client._fleet, name, self._strict)

    def run(self, plan: Plan[T]) -> T:
        if isinstance(self._client, AsyncClient):
            raise TypeError("this was given an AsyncClient: use its async methods, or a Client")
        return self._client._run(plan)

    async def arun(self, plan: Plan[T]) -> T:
        if isinstance(self._client, AsyncClient):
            return await self._client._run(plan)
        return await asyncio.to_thread(self._client._run, plan)


def or_empty(plan: Plan[T], empty: T) -> Plan[T]:
    """Tables are made by the first write, so that reading needs no right to write."""
    try:
        return (yield from plan)
    except Error as error:
        # A read-only token's use of a name does not create the database.
        if lacks_table(error) or error.code == "NO_SUCH_DATABASE":
            return empty
        raise


def lacks_table(error: Error) -> bool:
    return "no such table" in error.message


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
    for _ in range(_PAGED_READ_TRIES - 1):
        with contextlib.suppress(TransactionLost):
            return (yield from _read_in_pages(database, queries))
    return (yield from _read_in_pages(database, queries))


def _read_in_pages(database: Operations, queries: Sequence[Query]) -> Plan[list[list[Row]]]:
    stream, found = Stream(database), []
    yield from stream.begin(read_only=True)
    try:
        for query in queries:
            found.append((yield from _pages(stream, query)))
    except Error:
        yield from stream.roll_back()
        raise
    yield from stream.roll_back()
    return found


def _pages(stream: Stream, query: Query) -> Plan[list[Row]]:
    """Rows may have any size, so a page grows while it fits in a reply and shrinks when not."""
    (sql, args), limit = query, _FIRST_PAGE_ROWS
    rows: list[Row] = []
    while True:
        try:
            page = f"SELECT * FROM ({sql}) LIMIT {limit} OFFSET {len(rows)}"
            more = (yield from stream.execute((page, args))).rows
        except SqlError as error:
            if limit == 1 or not is_too_large(error):
                raise
            limit = max(limit // 4, 1)
            continue
        rows += more
        if len(more) < limit:
            return rows
        limit *= 2


def is_too_large(error: Error) -> bool:
    return error.code == "RESPONSE_TOO_LARGE"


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
