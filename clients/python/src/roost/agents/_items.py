"""A session's table, as plans. It knows nothing of the SDK.

Two invariants:

- An id is never reused, so the newest id names the whole history. Each addition starts a random
  distance past the newest id.
- Once an `Items` has read or added, it removes no item that someone else has added unseen.
"""

import json
import re
import secrets
from collections.abc import Sequence
from typing import Any

from .._databases import expect, inserts, or_empty, read
from .._errors import Conflict, NotExecuted, OutcomeUnknown, Rejected, SqlError
from .._fleet import Deadline
from .._hrana import Row, Statement, Value
from .._operations import Operations
from .._plan import Plan, Sleep

CHANGED = "SESSION_CHANGED"

_SCHEMA = "CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, item TEXT NOT NULL)"
_NEWEST = "SELECT id, item FROM items ORDER BY id DESC LIMIT ?"
_NEWEST_ID = "SELECT max(id) FROM items"
_OLDEST = "SELECT id, item FROM items ORDER BY id LIMIT 256"
_POP = f"DELETE FROM items WHERE id = ({_NEWEST_ID}) RETURNING id, item"
_ADD_FIRST = "INSERT INTO items VALUES (? + (SELECT coalesce(max(id), 0) FROM items), ?)"
_ID_GAP_BITS = 36
_EXPECT_NEWEST = expect(CHANGED, f"({_NEWEST_ID}) IS ?")
# These take the baseline and the ids that have been seen.
_UNSEEN = """SELECT 1 FROM items WHERE id > coalesce((SELECT id FROM items WHERE id = ?1), 0)
  AND id NOT IN (SELECT value FROM json_each(?2))"""
_EXPECT_ALL_SEEN = expect(CHANGED, f"NOT EXISTS ({_UNSEEN})")
_EXPECT_NEWEST_SEEN = expect(CHANGED, f"NOT EXISTS ({_UNSEEN} AND id = ({_NEWEST_ID}))")

_FENCE = """CREATE TRIGGER IF NOT EXISTS fence BEFORE INSERT ON items
  BEGIN SELECT RAISE(ABORT, 'this session is being cleared under the key {}'); END"""
_READ_FENCE = "SELECT sql FROM sqlite_schema WHERE name = 'fence'"
_FENCE_KEY = re.compile(r"being cleared under the key (\w+)")
# A key is kept for ten minutes, and a call's last copy arrives within eight.
_FENCE_TRUSTED_S = 60
# An addition first leaves a clear to the worker that began it, since a key binds only one caller.
_FENCE_PAUSES_S = (0.1, 0.2, 0.4, 0.8, 1.6)


class Items:
    def __init__(self, database: Operations) -> None:
        self._database = database
        # The ids that it has read or added. None until it has done either.
        self._seen: set[int] | None = None
        # This item and those before it count as seen. They were there before its first use, or
        # lay beyond the session's limit.
        self._baseline: int | None = None
        self._was_clear_refused = False

    def newest(self, limit: int | None, is_full_view: bool) -> Plan[tuple[list[Row], int | None]]:
        """The newest rows, oldest first, and the id of the newest that the limit hides."""
        rows = yield from self._rows(_NEWEST, [-1 if limit is None else limit + 1])
        hidden = rows.pop()[0] if limit is not None and len(rows) > limit else None
        if self._seen is None or is_full_view:
            self._baseline = hidden
        self._note_seen([row[0] for row in rows])
        return rows[::-1], hidden

    def oldest(self) -> Plan[list[Row]]:
        return self._rows(_OLDEST, [])

    def add(self, items: Sequence[Any], first: Sequence[Statement] = ()) -> Plan[int | None]:
        """Returns the newest id."""
        rows = [[json.dumps(item, separators=(",", ":"))] for item in items]
        statements: list[Statement] = [
            _SCHEMA,
            *first,
            _NEWEST_ID,
            *((_ADD_FIRST, (1 + secrets.randbits(_ID_GAP_BITS), item)) for [item] in rows[:1]),
            *inserts("INSERT INTO items (item) VALUES {}", [], rows[1:]),
            _NEWEST_ID,
        ]
        pauses = iter(_FENCE_PAUSES_S)
        while True:
            try:
                results = yield from self._batch(statements)
                break
            except SqlError as error:
                if not _FENCE_KEY.search(error.message):
                    raise
            if pause := next(pauses, None):
                yield Sleep(pause)
            else:
                yield from self._require_right_to_delete("to finish another worker's clear")
                yield from self._finish_clear()
        [(before,)], [(newest,)] = results[1 + len(first)], results[-1]
        if self._seen is None:
            self._baseline = before
        self._note_seen([newest - back for back in range(len(rows))])
        self._was_clear_refused = False
        return None if newest is None else int(newest)

    def replace(self, newest: int | None, kept: range, items: Sequence[Any]) -> Plan[int | None]:
        """Swaps all but the ids in `kept` for `items`, if `newest` is still the newest id."""
        delete = "DELETE FROM items WHERE id < ? OR id >= ?", [kept.start, kept.stop]
        return self.add(items, first=[(_EXPECT_NEWEST, [newest]), delete])

    def pop(self) -> Plan[Any]:
        if self._was_clear_refused:
            # When a clear fails, the SDK reads the session and pops whatever it finds to be new.
            message = "this object's clear was refused, so it pops nothing until it adds or clears"
            raise Conflict(CHANGED, message)
        batch = self._batch([*self._if_used(_EXPECT_NEWEST_SEEN), _POP, _NEWEST_ID])
        results = yield from or_empty(batch, [])
        if not results or not results[-2]:
            return None
        [(popped_id, item)], [(newest,)] = results[-2:]
        if popped_id == self._baseline:
            self._baseline = newest
        return json.loads(item)

    def clear(self) -> Plan[None]:
        """Deletes the database, so that the conversation also leaves the bucket.

        A deletion takes no condition. So one transaction first checks that every item has been
        seen, empties the table, and adds a fence: a trigger that refuses additions. The fence goes
        with the database. In case this worker dies, whoever meets the fence deletes the database
        too, under the idempotency key that the fence names. So the deletion applies once, and a
        late copy of it cannot take what is added afterwards.
        """
        if self._seen is None:
            yield from self._database.delete()
            return
        yield from self._require_right_to_delete("to clear a session")
        fence = _FENCE.format(secrets.token_hex(16))
        try:
            checks = self._if_used(_EXPECT_ALL_SEEN)
            yield from self._batch([_SCHEMA, *checks, "DELETE FROM items", fence])
        except Conflict:
            self._was_clear_refused = True
            raise
        self._was_clear_refused = False
        try:
            yield from self._finish_clear()
        except NotExecuted as error:
            message = f"the session is empty, but its database may remain: {error.message}"
            raise OutcomeUnknown(error.code, message) from error

    def _require_right_to_delete(self, purpose: str) -> Plan[None]:
        """A fork needs the same right, and a fork onto the database itself can change nothing."""
        try:
            yield from self._database.fork(self._database.name)
        except Rejected as error:
            if error.code == "FORBIDDEN":
                message = f"a token that may delete databases is needed {purpose}"
                raise Rejected(error.code, message) from error

    def _finish_clear(self) -> Plan[None]:
        while True:
            # After a long pause, the key may have been used and forgotten. Then it looks again.
            trusted = Deadline(_FENCE_TRUSTED_S)
            fences = yield from self._rows(_READ_FENCE, [])
            if not fences or not (key := _FENCE_KEY.search(fences[0][0])):
                return
            if trusted.left_s() > 0:
                yield from self._database.delete(key[1])
                return

    def _note_seen(self, ids: list[int]) -> None:
        if self._seen is None:
            self._seen = set()
        self._seen.update(ids)

    def _if_used(self, expectation: str) -> list[Statement]:
        if self._seen is None:
            return []
        return [(expectation, [self._baseline, json.dumps([*self._seen])])]

    def _batch(self, statements: list[Statement]) -> Plan[list[list[Row]]]:
        try:
            return [result.rows for result in (yield from self._database.batch(statements))]
        except SqlError as error:
            if CHANGED in error.message:
                raise changed() from None
            raise

    def _rows(self, query: str, args: list[Value]) -> Plan[list[Row]]:
        found = yield from or_empty(read(self._database, [(query, args)]), [])
        return found[0] if found else []


def changed() -> Conflict:
    message = "the session has changed since it was read, and is left as it is; read it again first"
    return Conflict(CHANGED, message)
