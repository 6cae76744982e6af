"""Lets all the saves of one `update_state` rest on its first read.

An update of several steps reads each of its checkpoints back by id, and a copy is saved under the
parent of what was read. To a saver, both look like a branch that was made on purpose, which may
hide whatever is newer. So this wraps the two methods through which every update goes.
"""

import contextlib
import functools
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any, TypeAlias

from langgraph.pregel import Pregel

Latest: TypeAlias = dict[tuple[str, str], str | None]
"""By database and namespace, what an update first read as the latest checkpoint, or last saved."""

_latest: ContextVar[Latest | None] = ContextVar("latest", default=None)


def known_latest() -> Latest:
    """Outside an update, nothing is known or kept."""
    latest = _latest.get()
    return {} if latest is None else latest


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
    token = _latest.set({})
    try:
        yield
    finally:
        _latest.reset(token)
