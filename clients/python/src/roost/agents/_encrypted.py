"""Keeps an `EncryptedSession` from removing an item that its key does not authenticate.

It pops until it can read an item, so with the wrong key it would empty a session. The SDK checks
each item first only if the store is directly beneath it, and has its own class's `pop_item`.

With anything in between, a session finds the pop that it serves by its context or its id, and makes
the same check before it removes the item. A wrapper can hide both, change the items, or lead to
another process. So each popped item is also checked on arrival, and put back if it fails.
"""

import functools
from collections.abc import Callable
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from agents import TResponseInputItem
from agents.memory import Session, await_session_mutation
from agents.memory.session import _call_session_method, _get_session_wrapper

Check = Callable[[TResponseInputItem], None]


@dataclass(eq=False)
class _Pop:
    session_id: str
    authenticate: Check


_under_way: set[_Pop] = set()
"""In any thread."""
_this_pop: ContextVar[_Pop | None] = ContextVar("this_pop", default=None)


def check_for(session_id: str) -> Check | None:
    """Raises for an item that this session must not pop. None if no encrypted pop leads here."""
    pops = _under_way.copy()
    if not any(it is _this_pop.get() or it.session_id == session_id for it in pops):
        return None

    def check(item: TResponseInputItem) -> None:
        # Sessions can share an id, and a queue serves every pop in one context. So any key will do.
        errors = []
        for pop in pops:
            try:
                return pop.authenticate(item)
            except Exception as error:
                errors.append(error)
        raise errors[0]

    return check


def watch(may_be_ours: Callable[[Session], bool]) -> None:
    try:
        from agents.extensions.memory import encrypt_session as sdk
    except ImportError:
        # Without `cryptography` there are no encrypted sessions.
        return
    pop_item = sdk.EncryptedSession.pop_item

    @functools.wraps(pop_item)
    async def watched(self: Any, *, wrapper: Any = None) -> TResponseInputItem | None:
        store = self.underlying_session
        is_native = getattr(type(store), "_validatable_pop", None) is getattr(
            type(store), "pop_item", False
        )
        if is_native or not may_be_ours(store):
            return await pop_item(self, wrapper=wrapper)

        def authenticate(item: TResponseInputItem) -> None:
            if sdk._is_encrypted_envelope(item):
                self.cipher.extract_timestamp(sdk._token_bytes(item["payload"]))

        token = _this_pop.set(pop := _Pop(self.session_id, authenticate))
        _under_way.add(pop)
        try:
            return await _pop_readable(self, authenticate, _get_session_wrapper(store, wrapper))
        finally:
            _under_way.discard(pop)
            _this_pop.reset(token)

    sdk.EncryptedSession.pop_item = watched  # type: ignore[method-assign]


async def _pop_readable(session: Any, check: Check, wrapper: Any) -> TResponseInputItem | None:
    store = session.underlying_session
    while stored := await _call_session_method(store.pop_item, wrapper=wrapper):
        try:
            check(stored)
        except Exception:
            await await_session_mutation(
                _call_session_method(store.add_items, [stored], wrapper=wrapper)
            )
            raise
        item: TResponseInputItem | None = session._unwrap(stored)
        if item is not None:
            return item
    return None
