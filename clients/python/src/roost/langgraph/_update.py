"""Lets all the saves of one `update_state` rest on its first read, and makes each step atomic.

An update of several steps reads each of its checkpoints back by id, and a copy is saved under the
parent of what was read. To a saver, both look like a branch that was made on purpose, which may
hide whatever is newer. And a step saves its writes before its checkpoint, so they would count
even if that were refused. So this wraps the two methods through which every update goes.
"""

import contextlib
import functools
from collections.abc import Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any, TypeAlias

from langchain_core.runnables import RunnableConfig
from langgraph.pregel import Pregel

from .._hrana import Statement
from ._run import run_of
from ._writer import Writers

Place: TypeAlias = tuple[str, str]
"""A database and a namespace."""


@dataclass
class Update:
    latest: dict[Place, str | None] = field(default_factory=dict)
    """What it first read as the latest checkpoint, or last saved."""
    writes: dict[Place, list[Statement]] = field(default_factory=dict)
    """Those that wait to be sent with their step's checkpoint."""
    writers: Writers = field(default_factory=Writers)
    run: object = None
    """The one whose node has called it, if any."""
    is_over: bool = False


_update: ContextVar[Update | None] = ContextVar("update", default=None)


def update_of(config: RunnableConfig) -> Update | None:
    """An update calls the graph's routers, and what those begin inherits its context."""
    update = _update.get()
    if update is None or update.is_over:
        return None
    if not update.latest:
        update.run = run_of(config)
    return update if run_of(config) in (None, update.run) else None


def writers_of(config: RunnableConfig) -> Writers:
    """Those of the run or the update that makes a call. A call made by hand has its own."""
    caller = run_of(config) or update_of(config)
    return caller.writers if caller else Writers()


def watch_updates() -> None:
    update, aupdate = Pregel.bulk_update_state, Pregel.abulk_update_state

    @functools.wraps(update)
    def watched(*args: Any, **kwargs: Any) -> Any:
        with _updating():
            return update(*args, **kwargs)

    @functools.wraps(aupdate)
    async def awatched(*args: Any, **kwargs: Any) -> Any:
        with _updating():
            return await aupdate(*args, **kwargs)

    Pregel.bulk_update_state = watched  # type: ignore[method-assign]
    Pregel.abulk_update_state = awatched  # type: ignore[method-assign]


@contextlib.contextmanager
def _updating() -> Iterator[None]:
    update = Update()
    token = _update.set(update)
    try:
        yield
    finally:
        update.is_over = True
        _update.reset(token)
    if update.writes:
        raise RuntimeError(
            "this update's writes were followed by no checkpoint, and are not saved; "
            "RoostSaver does not support this version or this use of LangGraph"
        )
