"""The one rule of a save: it applies only if the thread is as its writer last knew it. No I/O.

Every save leaves a new stamp on the thread, and counts itself. A run or an update knows the stamp
that it first read, and then that of its latest acknowledged save. Its subgraphs save in parallel,
so each accepts that very stamp, or a later one of its own.

Another writer leaves a stamp of its own, a deletion leaves none, and a restore or an import brings
back an earlier one. So after any of those every save is refused, in whichever namespace.
"""

import secrets
import threading
from typing import NamedTuple

from .._errors import Conflict
from .._hrana import Statement
from . import _sql as sql


class Stamp(NamedTuple):
    text: str | None = None
    """It begins with its writer's id. An empty thread has none."""
    saves: int = 0


class Writer:
    """What one run or update knows of one thread."""

    def __init__(self, writer_id: str) -> None:
        self._id = writer_id
        self._lock = threading.Lock()
        self._counts: set[int] = set()
        self._is_overtaken = False
        self.known: Stamp | None = None
        """None until it has read. A save that is made by hand rests on no read."""

    def note_read(self, found: Stamp, known_before: Stamp | None) -> None:
        """A later read, such as a subgraph's, excuses nothing that has happened since the first."""
        with self._lock:
            self.known = self.known or found
            if known_before is not None and found != known_before:
                is_own = (found.text or "").startswith(self._id)
                self._is_overtaken |= not (is_own and found.saves > known_before.saves)

    def stop_if_overtaken(self) -> None:
        if self._is_overtaken:
            raise conflict()

    def guarded(self, statements: list[Statement]) -> list[Statement]:
        """The last statement's row is for `note_saved`."""
        self.stop_if_overtaken()
        check = [] if self.known is None else [(sql.EXPECT_STAMP, [*self.known, self._id])]
        return [*check, *statements, (sql.PUT_STAMP, [self._id])]

    def note_saved(self, left: Stamp) -> None:
        with self._lock:
            # Two saves were under way, and a restore or a deletion took one before the other came.
            if left.saves in self._counts:
                raise conflict()
            self._counts.add(left.saves)
            if self.known is None or left.saves > self.known.saves:
                self.known = left


class Writers:
    """Those of one run or update. They share an id, since two clients may reach one database."""

    def __init__(self) -> None:
        self._id = secrets.token_hex(16)
        self._writers: dict[tuple[object, str], Writer] = {}

    def of(self, client: object, database: str) -> Writer:
        return self._writers.setdefault((client, database), Writer(self._id))


def conflict() -> Conflict:
    return Conflict(sql.THREAD_CHANGED, "someone else has changed the thread since it was read")
