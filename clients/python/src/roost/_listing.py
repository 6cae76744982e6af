"""A fleet's databases, a page at a time."""

import math
import urllib.parse
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any

from ._errors import NotExecuted
from ._fleet import Call, Fleet
from ._hrana import Json
from ._operations import HOLD_PATIENCE_S, Operations
from ._plan import Pages, Plan, T

_LARGEST_PAGE = 64_000


@dataclass(frozen=True)
class Details:
    """A database as a listing shows it."""

    name: str
    size_bytes: int | None
    """None if its record cannot be read."""
    written_by: datetime | None
    """No write is later than this second. None while the database is awake."""
    txid: int | None
    """Only in a listing of idle databases."""


class _Listing(Pages[T]):
    def __init__(self, fleet: Fleet, prefix: str, idle: timedelta | None = None) -> None:
        self._fleet = fleet
        self._query = {"prefix": prefix} if prefix else {}
        if idle is not None:
            self._query["idle"] = f"{math.ceil(idle.total_seconds())}s"

    def _next(self, field: str) -> Plan[list[Any]]:
        path = f"/db?{urllib.parse.urlencode(self._query)}"
        reply = yield from self._fleet.call(Call("GET", path, patience_s=HOLD_PATIENCE_S))
        try:
            page = reply.json()
            entries = list(page[field])
            self._query["after"], self.has_more = page["next"], page["next"] is not None
        except (ValueError, KeyError, TypeError):
            raise NotExecuted("HTTP_200", f"the reply from {reply.url} is not Roost's") from None
        self._query["limit"] = str(_LARGEST_PAGE)
        return entries


class NameListing(_Listing[str]):
    def next_page(self) -> Plan[list[str]]:
        return self._next("databases")


class DetailListing(_Listing[Details]):
    def next_page(self) -> Plan[list[Details]]:
        self._query["long"] = "true"
        return [_details(entry) for entry in (yield from self._next("details"))]


def _details(entry: Json) -> Details:
    written_ms = entry["written_ms"]
    written_by = None if written_ms is None else datetime.fromtimestamp(written_ms / 1000, UTC)
    return Details(entry["name"], entry["size_bytes"], written_by, entry.get("txid"))


def delete_if_idle(fleet: Fleet, listed: Details) -> Plan[bool]:
    if listed.txid is None:
        raise ValueError("it must come from list_details(prefix, idle=...)")
    return Operations(fleet, listed.name, strict=False).delete_at(listed.txid)
