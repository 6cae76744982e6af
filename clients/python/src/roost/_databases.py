"""What the checkpointer and the session share: a database for each id, through either client."""

import asyncio
from collections.abc import Iterable, Iterator, Sequence

from ._async import AsyncClient
from ._errors import Error
from ._hrana import Statement, Value
from ._names import database_name
from ._operations import Operations
from ._plan import Plan, T
from ._sync import Client

# Far below SQLite's limit on the arguments of one statement.
_ROWS_PER_STATEMENT = 256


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
