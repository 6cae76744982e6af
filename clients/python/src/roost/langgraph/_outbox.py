"""Gathers a graph's saves into commits, which are sent one at a time and in order. No I/O.

A node's result and the checkpoint after it are two saves, and a run's input is three. Each joins
the commit that is open, and returns once that is durable. The commit is sent when its graph waits
for it, or else after a moment.

Since no save overtakes another, a graph's first commit can take the lease and its last release it.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import NamedTuple

from .._hrana import Statement
from .._plan import Plan, Sleep

# In the config of a save: its `Ticket`.
TICKET_KEY = "__pregel_roost_ticket"
# Long enough for a graph to get from one node to the next, and short beside a commit.
LINGER_S = 0.025


class Save(NamedTuple):
    statements: list[Statement]
    whole: Callable[[], list[Statement]]
    """The same with all its values, for a database that lacks what those build on."""
    is_subgraphs: bool


@dataclass
class _Commit:
    saves: list[Save] = field(default_factory=list)
    due: Future[bool] = field(default_factory=Future)
    """Whether it is its run's last."""
    ended: Future[BaseException | None] = field(default_factory=Future)


class Outbox:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._open: _Commit | None = None
        self._latest: _Commit | None = None

    def hurry(self, is_last: bool) -> None:
        with self._lock:
            if self._open and not self._open.due.done():
                self._open.due.set_result(is_last)

    def commit(
        self, save: Save, joined: Future[None], send: Callable[[list[Save], bool], Plan[None]]
    ) -> Plan[None]:
        """The save that opens a commit sends it."""
        with self._lock:
            earlier, is_first = self._latest, self._open is None
            self._latest = self._open = commit = self._open or _Commit()
            commit.saves.append(save)
        joined.set_result(None)
        if not is_first:
            return (yield from _outcome(commit))
        try:
            yield Sleep(LINGER_S, commit.due)
            if earlier:
                yield from _outcome(earlier)
            with self._lock:
                self._open = None
            yield from send(commit.saves, commit.due.done() and commit.due.result())
        except BaseException as error:
            commit.ended.set_result(error if isinstance(error, Exception) else cancelled())
            raise
        commit.ended.set_result(None)


class Ticket(NamedTuple):
    """A save's place. The graph's next save begins once this one has joined a commit."""

    outbox: Outbox
    key: str
    """The id of its checkpoint or task. A subclass may make other saves with the same config."""
    joined: Future[None]


def cancelled() -> RuntimeError:
    return RuntimeError("a save was cancelled, and may or may not have applied")


def _outcome(commit: _Commit) -> Plan[None]:
    yield Sleep(None, commit.ended)
    if error := commit.ended.result():
        raise error
