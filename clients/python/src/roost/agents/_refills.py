"""Keeps the Agents SDK from clearing a session in order to refill it.

That is how it compacts a session that it sees only through a wrapper. The clear would erase turns
that came after its read, and a death before the refill would lose the whole conversation. If the
clear fails, the SDK pops and adds until the session looks as it did, which is no safer.

A refill is refused before it begins if a read through the wrapper is seen to reach a session.
A cache answers that read itself, and may pass the clear on long after the refill. So it is refused
too if the wrapper has a session among its attributes, or has the id of one that is in use.

But a wrapper can pass its calls on from any task or thread, where they look like the application's.
So each refill in the process is noted while it lasts. A clear or a pop is refused if a refill is
known to reach its session. If nothing is known of where a refill leads, the call waits for it to
succeed, which it cannot do if the call is its own.
"""

import asyncio
import contextlib
import functools
import gc
import os
import time
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from agents.memory import OpenAIResponsesCompactionSession, Session, await_session_mutation

from .._errors import Rejected

REFILLER = "_replace_underlying_session_items"
_PATIENCE_S = 2.0
_POLL_S = 0.01


@dataclass(eq=False)
class _Refill:
    session_id: str
    databases: set[str]
    """Those that it is known to reach."""
    suspects: set[str] = field(default_factory=set)
    """Those that it may have tried to clear, and so may try to fill."""
    has_succeeded: bool = False


_sessions: weakref.WeakValueDictionary[int, Session] = weakref.WeakValueDictionary()
"""Every `RoostSession` of the process, by its `id`."""
_under_way: set[_Refill] = set()
"""In any thread."""
_this_refill: ContextVar[_Refill | None] = ContextVar("this_refill", default=None)

if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_under_way.clear)


def watch(databases_of: Callable[[Session], set[str] | None]) -> None:
    """`databases_of` says which a session's refill could clear, or None if it cannot tell."""
    replace = getattr(OpenAIResponsesCompactionSession, REFILLER)

    @functools.wraps(replace)
    async def watched(compaction: Any, *args: Any, **kwargs: Any) -> Any:
        session = compaction.underlying_session
        databases = databases_of(session)
        if databases is not None:
            with _noting(session, databases) if databases else contextlib.nullcontext():
                return await replace(compaction, *args, **kwargs)
        with _noting(session, set()) as refill:
            # This shows where a wrapper leads, if it keeps its caller's context.
            await session.get_items(limit=1)
            if refill.databases or _shows_a_session(session):
                raise unsafe_compaction()
            try:
                result = await replace(compaction, *args, **kwargs)
            finally:
                is_flushed = await _flush(compaction)
            refill.has_succeeded = is_flushed
            return result

    setattr(OpenAIResponsesCompactionSession, REFILLER, watched)


def note_session(session: Session) -> None:
    _sessions[id(session)] = session


def _shows_a_session(wrapper: Session) -> bool:
    held = {id(it) for it in getattr(wrapper, "__dict__", {}).values()}

    def is_any_alive() -> bool:
        alive = (it for ref in _sessions.valuerefs() if (it := ref()) is not None)
        return any(id(it) in held or it.session_id == wrapper.session_id for it in alive)

    if not is_any_alive():
        return False
    # A session that the application has dropped may linger in a cycle of references.
    gc.collect()
    return is_any_alive()


async def _flush(compaction: Any) -> bool:
    """A wrapper that only queues its changes must pass them on before it can answer a read."""
    try:
        await await_session_mutation(compaction.underlying_session.get_items(limit=1))
    except asyncio.CancelledError:
        # Or the SDK would wait for the old history to come back, and never compact again.
        compaction._compaction_window = None
        raise
    except Exception:
        return False
    return True


@contextlib.contextmanager
def _noting(session: Session, databases: set[str]) -> Iterator[_Refill]:
    token = _this_refill.set(refill := _Refill(session.session_id, databases))
    _under_way.add(refill)
    try:
        yield refill
    finally:
        _under_way.discard(refill)
        _this_refill.reset(token)


def note_read(database: str) -> None:
    if refill := _this_refill.get():
        refill.databases.add(database)


async def check_removal(session_id: str, database: str) -> None:
    for refill in _under_way.copy():
        refill.suspects.add(database)
    await check_addition(session_id, database)


async def check_addition(session_id: str, database: str) -> None:
    refills, end = _under_way.copy(), time.monotonic() + _PATIENCE_S
    if _this_refill.get() in refills:
        raise unsafe_compaction()
    for refill in (it for it in refills if database in it.suspects):
        if refill.session_id == session_id:
            raise unsafe_compaction()
        while not refill.databases and refill in _under_way and time.monotonic() < end:
            await asyncio.sleep(_POLL_S)
        if database in refill.databases or not (refill.databases or refill.has_succeeded):
            raise unsafe_compaction()


def unsafe_compaction() -> Rejected:
    return Rejected(
        "UNSAFE_COMPACTION",
        "a compaction in this process may be clearing this session through a wrapper in order to "
        "refill it, which can lose the conversation; put the wrapper around the compaction",
    )
