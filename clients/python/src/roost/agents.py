"""A session for the OpenAI Agents SDK."""

import json

from agents import TResponseInputItem
from agents.memory import SessionABC, SessionSettings, await_session_mutation

from ._async import AsyncClient
from ._entities import Entities, inserts, or_empty
from ._hrana import Result, Statement
from ._sync import Client

__all__ = ["RoostSession"]

_SCHEMA = "CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, item TEXT NOT NULL)"
_POP = "DELETE FROM items WHERE id = (SELECT max(id) FROM items) RETURNING item"
_NO_ROWS = Result((), [], 0, None)


class RoostSession(SessionABC):
    """Keeps a conversation in a database of its own. Each method is one request.

    A change that has begun is seen through even if its task is cancelled, or it could land after
    the next one.
    """

    def __init__(
        self,
        session_id: str,
        client: Client | AsyncClient,
        *,
        prefix: str = "session.",
        strict: bool = False,
        session_settings: SessionSettings | None = None,
    ) -> None:
        self.session_id = session_id
        self.session_settings = session_settings
        self._entities = Entities(client, prefix, strict)
        self._database = self._entities.database(session_id)
        self.database_name = self._database.name

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        if limit is None and self.session_settings is not None:
            limit = self.session_settings.limit
        newest = "SELECT item FROM items ORDER BY id DESC LIMIT ?"
        return (await self._items((newest, [-1 if limit is None else limit])))[::-1]

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        if items:
            rows = [[json.dumps(item, separators=(",", ":"))] for item in items]
            statements = [_SCHEMA, *inserts("INSERT INTO items (item) VALUES {}", [], rows)]
            await await_session_mutation(self._entities.arun(self._database.batch(statements)))

    async def pop_item(self) -> TResponseInputItem | None:
        popped = await await_session_mutation(self._items(_POP))
        return popped[0] if popped else None

    async def clear_session(self) -> None:
        """Deletes the whole database, so that the conversation also leaves the bucket."""
        await await_session_mutation(self._entities.arun(self._database.delete()))

    async def _items(self, query: Statement) -> list[TResponseInputItem]:
        result = await self._entities.arun(or_empty(self._database.execute(query), _NO_ROWS))
        return [json.loads(item) for (item,) in result.rows]
