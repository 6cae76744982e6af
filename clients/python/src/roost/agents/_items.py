"""A session's table, as plans. It knows nothing of the SDK.

Two invariants:

- An id is never reused, so the newest id names the whole history. Each addition starts a random
  distance past the newest id.
- Once an `Items` has read or added, it removes no item that someone else has added unseen. Only
  a read for its caller counts: a compaction shows the items to nobody.
"""

import json
import secrets
from collections.abc import Callable, Sequence
from typing import Any

from .._databases import expect, inserts, or_empty, read
from .._errors import Conflict, SqlError
from .._hrana import Row, Statement, Value
from .._operations import Operations
from .._plan import Plan

CHANGED = "SESSION_CHANGED"

_SCHEMA = "CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, item TEXT NOT NULL)"
_NEWEST = "SELECT id, item FROM items ORDER BY id DESC LIMIT ?"
_NEWEST_ID = "SELECT max(id) FROM items"
_OLDEST = "SELECT id, item FROM items ORDER BY id LIMIT 256"
# It takes the id that the newest item must have, or NULL for any that cannot be encrypted.
_POP = f"""DELETE FROM items WHERE id = ({_NEWEST_ID})
  AND ifnull(id = ?, NOT instr(item, '"__enc__":')) RETURNING id, item"""
_ADD_FIRST = "INSERT INTO items VALUES (? + (SELECT coalesce(max(id), 0) FROM items), ?)"
_ID_GAP_BITS = 36
_EXPECT_NEWEST = expect(CHANGED, f"({_NEWEST_ID}) IS ?")
# These take the baseline and the ids that have been seen.
_UNSEEN = """SELECT 1 FROM items WHERE id > coalesce((SELECT id FROM items WHERE id = ?1), 0)
  AND id NOT IN (SELECT value FROM builtin.json_each(?2))"""
_EXPECT_ALL_SEEN = expect(CHANGED, f"NOT EXISTS ({_UNSEEN})")
_EXPECT_NEWEST_SEEN = expect(CHANGED, f"NOT EXISTS ({_UNSEEN} AND id = ({_NEWEST_ID}))")


class Items:
    def __init__(self, database: Operations) -> None:
        self._database = database
        # The ids that it has read or added. None until it has done either.
        self._seen: set[int] | None = None
        # Those of them that only a compaction has read, or that summarise such.
        self._unshown: set[int] = set()
        # This item and those before it count as seen. They were there before its first use, or
        # lay beyond the session's limit.
        self._baseline: int | None = None
        self._was_clear_refused = False

    def newest(
        self, limit: int | None, is_full_view: bool, is_shown: bool
    ) -> Plan[tuple[list[Row], int | None]]:
        """The newest rows, oldest first, and the id of the newest that the limit hides."""
        rows = yield from self._rows(_NEWEST, [-1 if limit is None else limit + 1])
        hidden = rows.pop()[0] if limit is not None and len(rows) > limit else None
        ids = [row[0] for row in rows]
        if is_shown:
            self._unshown.difference_update(ids)
        elif self._seen is not None:
            floor = self._baseline if self._baseline in ids else 0
            self._unshown |= {it for it in ids if it > (floor or 0)} - self._seen
        if self._seen is None or (is_full_view and self._unshown.isdisjoint(ids)):
            self._baseline = hidden
        self._note_seen(ids)
        return rows[::-1], hidden

    def has_lost_any(self, rows: list[Row]) -> bool:
        """Whether a whole history lacks an item that this has seen, and has not summarised."""
        return not (self._seen or set()) <= {row[0] for row in rows}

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
        results = yield from self._batch(statements)
        [(before,)], [(newest,)] = results[1 + len(first)], results[-1]
        if self._seen is None:
            self._baseline = before
        self._note_seen([newest - back for back in range(len(rows))])
        self._was_clear_refused = False
        return None if newest is None else int(newest)

    def replace(self, newest: int | None, kept: range, items: Sequence[Any]) -> Plan[int | None]:
        """Swaps all but the ids in `kept` for `items`, if `newest` is still the newest id."""
        delete = "DELETE FROM items WHERE id < ? OR id >= ?", [kept.start, kept.stop]
        replaced = {it for it in self._seen or () if it not in kept}
        summary = yield from self.add(items, first=[(_EXPECT_NEWEST, [newest]), delete])
        self._seen = (self._seen or set()) - replaced
        if summary and not self._unshown.isdisjoint(replaced):
            self._unshown -= replaced
            self._unshown.update(summary - back for back in range(len(items)))
        return summary

    def pop(self, validate: Callable[[Any], None], reads_first: bool) -> Plan[Any]:
        """If `validate` raises for the newest item, that stays.

        Unless it `reads_first`, an item that is not encrypted is popped unchecked, in one request.
        """
        if self._was_clear_refused:
            # When a clear fails, the SDK reads the session and pops whatever it finds to be new.
            message = "this object's clear was refused, so it pops nothing until it adds or clears"
            raise Conflict(CHANGED, message)
        if not reads_first and (popped := (yield from self._pop(None))) is not None:
            return popped
        while rows := (yield from self._rows(_NEWEST, [1])):
            [(newest, item)] = rows
            validate(json.loads(item))
            if (popped := (yield from self._pop(newest))) is not None:
                return popped
        return None

    def _pop(self, only: int | None) -> Plan[Any]:
        batch = self._batch([*self._if_used(_EXPECT_NEWEST_SEEN), (_POP, [only]), _NEWEST_ID])
        results = yield from or_empty(batch, [])
        if not results or not results[-2]:
            return None
        [(popped_id, item)], [(newest,)] = results[-2:]
        if popped_id == self._baseline:
            self._baseline = newest
        return json.loads(item)

    def clear(self) -> Plan[None]:
        """Deletes the items in one transaction, which the database's history can undo."""
        try:
            statements = [*self._if_used(_EXPECT_ALL_SEEN), "DELETE FROM items"]
            yield from or_empty(self._batch(statements), [])
        except Conflict:
            self._was_clear_refused = True
            raise
        self._was_clear_refused = False

    def erase(self) -> Plan[None]:
        yield from self._database.delete()
        self._was_clear_refused = False

    def _note_seen(self, ids: list[int]) -> None:
        if self._seen is None:
            self._seen = set()
        self._seen.update(ids)

    def _if_used(self, expectation: str) -> list[Statement]:
        if self._seen is None:
            return []
        return [(expectation, [self._baseline, json.dumps([*self._seen - self._unshown])])]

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
