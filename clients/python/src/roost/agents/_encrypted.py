"""Keeps an `EncryptedSession` from removing an item that its key does not authenticate.

It pops until it can read an item, so with the wrong key it would empty a session. The SDK checks
each item first only if the store is directly beneath it, and has its own class's `pop_item`.

So a session pops an encrypted item only if the key of some pop that is under way in its process
authenticates it. A wrapper that changes the items can hide that they are encrypted, so each popped
item is also checked on arrival, and put back if it fails.
"""

import functools
from collections.abc import Callable
from typing import Any, cast

from agents import TResponseInputItem
from agents.memory import Session, await_session_mutation
from agents.memory.session import _call_session_method, _get_session_wrapper

from .._errors import Rejected

Check = Callable[[TResponseInputItem], None]

_under_way: set[Check] = set()
"""The check of each encrypted pop, in any thread."""


def is_any_pop_under_way() -> bool:
    return bool(_under_way)


def require_a_key(item: Any) -> None:
    """Raises if the item is encrypted, unless a pop that is under way has its key."""
    if not (isinstance(item, dict) and item.get("__enc__") == 1 and "payload" in item):
        return
    failure: Exception = Rejected(
        "ENCRYPTED_ITEM",
        "the newest item is encrypted, and no EncryptedSession in this process has checked its "
        "key; a wrong one would pop every item. If you have checked it, pass unchecked=True",
    )
    for authenticate in _under_way.copy():
        try:
            return authenticate(cast("TResponseInputItem", item))
        except Exception as error:
            failure = error
    raise failure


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

        _under_way.add(authenticate)
        try:
            return await _pop_readable(self, authenticate, _get_session_wrapper(store, wrapper))
        finally:
            _under_way.discard(authenticate)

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
