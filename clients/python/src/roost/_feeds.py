"""Iterators that wait for what is new: due timers, changed databases, and a table's rows."""

import base64
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlencode

from . import _hrana as hrana
from ._errors import Error, Rejected, SqlError, is_too_large, lacks_table
from ._fleet import FIRST_PATIENCE_S, FIRST_PAUSE_S, Call, Deadline, Fleet
from ._hrana import Json, Row, Value
from ._operations import WAIT_STEP_S, Operations, json_of, spell_time
from ._plan import Pages, Plan, Sleep, T

_TAIL_ROWS = 1024


@dataclass(frozen=True)
class Due:
    """A row of `roost_timers` whose time has come, or a lease whose holder has gone."""

    db: str
    name: str
    due_ms: int
    payload: Value
    attempt: int
    """From 1."""
    fence: str
    """Delete or move a timer's row under this."""
    is_lease: bool


@dataclass(frozen=True)
class Change:
    """A database that has had a durable commit."""

    db: str
    txid: int
    deleted: bool
    cursor: str
    """Once this change is handled, a feed that starts here misses nothing."""


class _Feed(Pages[T]):
    def next_page(self) -> Plan[Iterable[T]]:
        """A wait may use up its call's deadline, so a failure then gets a whole one more."""
        try:
            return (yield from self._ask(WAIT_STEP_S))
        except (Rejected, SqlError):
            raise
        except Error:
            return (yield from self._ask(0))

    def _ask(self, wait_s: float) -> Plan[Iterable[T]]:
        raise NotImplementedError


def _waiting(method: str, path: str, wait_s: float, **query: object) -> Call:
    path += "?" + urlencode({**query, "wait": spell_time(wait_s)})
    return Call(method, path, patience_s=wait_s + FIRST_PATIENCE_S, is_bulk=True, may_commit=False)


class Timers(_Feed[Due]):
    def __init__(self, fleet: Fleet, prefix: str, limit: int, ttl_s: float) -> None:
        self._fleet, self._ttl_s = fleet, ttl_s
        self._query = {"prefix": prefix, "limit": limit, "ttl": spell_time(ttl_s)}

    def _ask(self, wait_s: float) -> Plan[Iterable[Due]]:
        reply = yield from self._fleet.call(_waiting("POST", "/due", wait_s, **self._query))
        leased = Deadline(self._ttl_s)
        # One that a slow caller has not got to in time may be another worker's by now.
        return (_due(it) for it in json_of(reply, "due")["due"] if leased.left_s() > 0)


def _due(it: Json) -> Due:
    payload: Any = it["payload"]
    payload = base64.b64decode(payload["base64"] + "==") if isinstance(payload, dict) else payload
    is_lease = it.get("lease", False)
    return Due(it["db"], it["name"], it["due_ms"], payload, it["attempt"], it["fence"], is_lease)


class Changes(_Feed[Change]):
    def __init__(self, fleet: Fleet, prefix: str, cursor: str | None) -> None:
        self._fleet, self._prefix, self._cursor = fleet, prefix, cursor

    def start(self) -> Plan[str]:
        if self._cursor is None:
            self._cursor = str((yield from self._get(0))["cursor"])
        return self._cursor

    def _ask(self, wait_s: float) -> Plan[Iterable[Change]]:
        before = yield from self.start()
        page = yield from self._get(wait_s, cursor=before)
        self._cursor, changes = page["cursor"], page["changes"]
        cursors = [*[before] * (len(changes) - 1), page["cursor"]]
        pairs = zip(changes, cursors, strict=False)
        return [Change(it["db"], it["txid"], it["deleted"], cursor) for it, cursor in pairs]

    def _get(self, wait_s: float, **query: str) -> Plan[Json]:
        call = _waiting("GET", "/changes", wait_s, prefix=self._prefix, **query)
        return json_of((yield from self._fleet.call(call)), "cursor")


class Tail(_Feed[Row]):
    def __init__(self, database: Operations, sql: str, after: Value) -> None:
        self._database, self._sql, self._after = database, sql.rstrip("; \t\r\n"), after
        self._limit = _TAIL_ROWS
        self._txid = 0
        """It has had every row of this transaction."""

    def _ask(self, wait_s: float) -> Plan[Iterable[Row]]:
        query = f"SELECT * FROM ({self._sql}\n) LIMIT {self._limit}", [self._after]
        headers = {"Roost-After-Txid": str(self._txid), "Roost-Wait": spell_time(wait_s)}
        body, reply = hrana.pipeline([hrana.execute(query), hrana.CLOSE], None), dict[str, Any]()
        try:
            reply = yield from self._database.bearing(headers).pipeline(
                body, wait_s + FIRST_PATIENCE_S, may_commit=False, is_bulk=True
            )
            rows = hrana.execute_result(reply).rows
        except Error as error:
            if is_too_large(error) and self._limit > 1:
                self._limit = max(self._limit // 8, 1)
                return []
            if not (lacks_table(error) or error.code == "NO_SUCH_DATABASE"):
                raise
            rows = []
        if rows and rows[-1][0] in (None, self._after):
            raise ValueError("a tail's first column must be a key that grows, as in WHERE id > ?")
        self._after, txid = rows[-1][0] if rows else self._after, reply.get("txid", 0)
        if not rows and txid <= self._txid:
            # A proxy that drops the headers must not make this spin.
            yield Sleep(FIRST_PAUSE_S)
        # Rows that a limit has cut off need no later commit.
        if len(rows) < (1 if "limit" in self._sql.lower() else self._limit):
            self._txid = txid
        return rows
