"""A session for the OpenAI Agents SDK."""

import json
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from itertools import takewhile
from typing import Any

from agents import TResponseInputItem
from agents.memory import (
    SessionABC,
    SessionSettings,
    await_session_mutation,
    coerce_session_settings,
    resolve_session_limit,
)

from ._async import AsyncClient
from ._databases import Databases, inserts, or_empty
from ._errors import SqlError
from ._hrana import Row, Statement
from ._sync import Client

__all__ = ["RoostSession"]

_SCHEMA = "CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, item TEXT NOT NULL)"
_NEWEST = "SELECT id, item FROM items ORDER BY id DESC LIMIT ?"
_OLDEST = "SELECT id, item FROM items ORDER BY id LIMIT 256"
_POP = "DELETE FROM items WHERE id = (SELECT max(id) FROM items) RETURNING item"
# Fails its batch, by breaking NOT NULL, unless the items from an id on are the given lines.
_EXPECT_SUFFIX = """INSERT INTO items (item) SELECT NULL
  WHERE (SELECT group_concat(item, char(10) ORDER BY id) FROM items WHERE id >= ?) IS NOT ?"""
_SUFFIX_CHANGED = "items.item"


@dataclass(frozen=True)
class _Snapshot:
    """The newest items, in the shape that the SDK's compaction expects."""

    items: list[TResponseInputItem]
    complete: bool
    replace_suffix: Callable[[int, list[TResponseInputItem]], Awaitable[bool]]
    # These two are for sessions that have branches.
    replacement_tail: None = None
    tail_id: None = None


class RoostSession(SessionABC):
    """Keeps a conversation in a database of its own.

    Each change is one request and one transaction, compaction included, so a worker that dies
    leaves the history as it was before or after. A change that has begun is seen through even if
    its task is cancelled, or it could land after the next one.
    """

    def __init__(
        self,
        session_id: str,
        client: Client | AsyncClient,
        *,
        prefix: str = "session.",
        strict: bool = False,
        session_settings: SessionSettings | dict[str, Any] | None = None,
    ) -> None:
        self.session_id = session_id
        self.session_settings = (
            None if session_settings is None else coerce_session_settings(session_settings)
        )
        self._databases = Databases(client, prefix, strict)
        self._database = self._databases.database(session_id)
        self.database_name = self._database.name

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        limit = resolve_session_limit(limit, self.session_settings)
        rows = await self._rows((_NEWEST, [-1 if limit is None else max(limit, 0)]))
        return [json.loads(item) for _, item in reversed(rows)]

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        if items:
            await self._change([], then_add=items)

    async def pop_item(self) -> TResponseInputItem | None:
        popped = await await_session_mutation(self._rows(_POP))
        return json.loads(popped[0][0]) if popped else None

    async def clear_session(self) -> None:
        """Deletes the whole database, so that the conversation also leaves the bucket."""
        await await_session_mutation(self._databases.arun(self._database.delete()))

    # The SDK's compaction looks for the next two by name. Without them it clears the session and
    # then refills it, and a worker that dies in between has lost the whole conversation.

    async def _atomic_replace_items(self, items: list[TResponseInputItem]) -> bool:
        """For a compaction that the application asked for. False if it cannot be done here."""
        if self._has_storage_of_its_own():
            return False
        await self._change(["DELETE FROM items"], then_add=items)
        return True

    async def _get_compaction_snapshot(
        self, limit: int, *, prune_prefix: Callable[[TResponseInputItem], bool] | None = None
    ) -> _Snapshot | None:
        """For a compaction that the runner began, which must not erase what another worker adds.

        An `EncryptedSession` passes `prune_prefix`, to drop the oldest items once they expire.
        """
        if self._has_storage_of_its_own():
            return None
        newest = await self._rows((_NEWEST, [limit + 1]))
        rows = newest[:limit][::-1]

        async def replace_suffix(start: int, output: list[TResponseInputItem]) -> bool:
            if not (suffix := rows[start:]):
                return False
            first_id = suffix[0][0]
            statements: list[Statement] = [
                (_EXPECT_SUFFIX, [first_id, "\n".join(item for _, item in suffix)]),
                ("DELETE FROM items WHERE id >= ?", [first_id]),
            ]
            if prune_prefix is not None:
                oldest = await self._rows(_OLDEST)
                expired = [*takewhile(lambda row: prune_prefix(json.loads(row[1])), oldest)]
                statements += [("DELETE FROM items WHERE id <= ?", [n]) for n, _ in expired[-1:]]
            try:
                await self._change(statements, then_add=output)
            except SqlError as error:
                if _SUFFIX_CHANGED in error.message:
                    return False
                raise
            return True

        items = [json.loads(item) for _, item in rows]
        return _Snapshot(items, len(newest) <= limit, replace_suffix)

    def _has_storage_of_its_own(self) -> bool:
        """A subclass that overrides these may encrypt or index items, and must not be bypassed."""
        methods = ("get_items", "add_items", "clear_session")
        return any(getattr(type(self), name) is not getattr(RoostSession, name) for name in methods)

    async def _change(self, first: list[Statement], then_add: list[TResponseInputItem]) -> None:
        rows = [[json.dumps(item, separators=(",", ":"))] for item in then_add]
        statements = [_SCHEMA, *first, *inserts("INSERT INTO items (item) VALUES {}", [], rows)]
        await await_session_mutation(self._databases.arun(self._database.batch(statements)))

    async def _rows(self, query: Statement) -> list[Row]:
        result = await self._databases.arun(or_empty(self._database.execute(query), None))
        return [] if result is None else result.rows
