"""Decides whether a summary stands for the items that it would replace, and no more.

The SDK checks that for a compaction that the runner begins. For `run_compaction` it does not, and
it tells the session neither what it has summarised nor that a read is for a compaction. It may
summarise a window of items that it remembers from earlier, or a response that never saw another
worker's turn. So this wraps the one private method in which every compaction runs.
"""

import functools
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

from agents import TResponseInputItem
from agents.memory import OpenAIResponsesCompactionSession
from agents.run_internal.items import (
    ReasoningItemIdPolicy,
    apply_reasoning_item_id_policy,
    digest_input_item,
    normalize_input_items_for_api,
)

from .._errors import Conflict
from ._items import CHANGED, changed

# The limit with which the SDK reads a whole history. None would mean the session's own limit.
_ALL_ITEMS = 2**31 - 1


@dataclass
class Response:
    """A model's response, as the runner recorded it."""

    id: str | None = None
    digests: tuple[str, ...] = ()
    """Of each item in its input and its output, in order."""
    policy: ReasoningItemIdPolicy | None = None
    summaries: set[int | None] = field(default_factory=set)
    """The newest id of each summary that replaced only items which this response had seen."""

    def has_seen(self, items: list[TResponseInputItem]) -> bool:
        remaining = iter(self.digests)
        for item in normalize_input_items_for_api(items):
            forms = [item, *apply_reasoning_item_id_policy([item], self.policy)]
            if {digest_input_item(form) for form in forms}.isdisjoint(remaining):
                return False
        return True


@dataclass
class Compaction:
    """One that is under way."""

    session: object | None
    """Its `RoostSession`. With a wrapper in between, None until one is asked for a snapshot."""
    response: Response
    read_visible: Callable[[], Awaitable[list[TResponseInputItem]]]
    """Reads the whole history as the model would be shown it: decrypted, and with none expired."""
    newest_ids: set[int | None] = field(default_factory=set)
    """What its reads found. A subclass may make any number of them, from tasks of its own."""
    is_of_the_response: bool = False
    """The model is asked to summarise a response, and is not sent the items."""
    response_saw_all: bool = True
    window_holds_all: bool = True
    has_read_all: bool = False
    """One of its reads found the whole history, with none hidden by a limit."""
    has_lost_any: bool = False
    """That history lacked an item which the session object had seen."""
    response_saw_more: bool = False
    """Someone has removed items, and a summary of the response would bring them back."""

    def note_whole_history(self, has_lost_any: bool) -> None:
        self.has_read_all = True
        self.has_lost_any |= has_lost_any

    async def check_removals(self) -> None:
        """A removal is harmless if it came before the response, which then saw just what is left.

        The stored rows cannot show that, since a wrapper or a subclass may change or hide some.
        """
        if self.has_lost_any:
            items = await self.read_visible()
            is_same = len(items) >= len(self.response.digests) and self.response.has_seen(items)
            self.response_saw_more |= not is_same

    def response_stands_for_all(self) -> bool:
        is_its_summary = self.newest_ids <= self.response.summaries
        return self.response_saw_all and (is_its_summary or not self.response_saw_more)

    def summarised_id(self) -> int | None:
        """The newest id of the history that the summary stands for."""
        if len(self.newest_ids) != 1 or not self.window_holds_all:
            raise changed()
        if self.is_of_the_response and not self.response_stands_for_all():
            message = (
                "the response to be summarised may have seen more or less than the session, which "
                'is left as it is; pass compaction_mode="input"'
            )
            raise Conflict(CHANGED, message)
        return next(iter(self.newest_ids))


# It belongs to a task, since others may use the same session meanwhile.
_compaction: ContextVar[Compaction | None] = ContextVar("compaction", default=None)
# The session that is being read in mid-turn, to decide whether to compact it at the turn's end.
_deciding: ContextVar[object] = ContextVar("deciding", default=None)


def compaction_of(session: object) -> Compaction | None:
    compaction = _compaction.get()
    return compaction if compaction is not None and compaction.session is session else None


def reads_for_compaction(session: object) -> bool:
    return compaction_of(session) is not None or _deciding.get() is session


def join_compaction(session: object) -> Compaction | None:
    """As `compaction_of`, for a session that a compaction may have reached through wrappers."""
    if (compaction := _compaction.get()) and compaction.session is None:
        compaction.session = session
    return compaction_of(session)


def watch_compactions(session_type: type[Any]) -> None:
    run = OpenAIResponsesCompactionSession._run_compaction_locked
    defer = OpenAIResponsesCompactionSession._defer_compaction

    @functools.wraps(run)
    async def watched(sdk: Any, args: Any, *, wrapper: Any, **readers: Any) -> None:
        session = sdk.underlying_session
        is_direct = isinstance(session, session_type)
        is_automatic = getattr(wrapper, "_session_compaction_is_automatic", False)
        read_visible = functools.partial(_read_visible, session, readers.get("read_items"))
        compaction = None
        if is_automatic:
            # The runner offers a compaction after each turn, whether or not one is due.
            exchange = getattr(wrapper, "_session_compaction_model_exchange", ())
            response = Response((args or {}).get("response_id"), *exchange)
            compaction = Compaction(session if is_direct else None, response, read_visible)
            if is_direct:
                session._latest_response = response
        elif is_direct:
            compaction = Compaction(session, session._latest_response, read_visible)
        if compaction:
            compaction.is_of_the_response = _is_of_a_response(sdk, args or {})
        token = _compaction.set(compaction)
        try:
            if compaction and not is_automatic:
                await _examine(compaction, sdk, args or {}, readers.get("read_items"))
            await run(sdk, args, wrapper=wrapper, **readers)
        finally:
            _compaction.reset(token)

    @functools.wraps(defer)
    async def deferring(sdk: Any, *args: Any, **options: Any) -> None:
        token = _deciding.set(sdk.underlying_session)
        try:
            await defer(sdk, *args, **options)
        finally:
            _deciding.reset(token)

    OpenAIResponsesCompactionSession._run_compaction_locked = watched  # type: ignore[method-assign, assignment]
    OpenAIResponsesCompactionSession._defer_compaction = deferring  # type: ignore[method-assign, assignment]


async def _read_visible(session: Any, read_items: Any) -> list[TResponseInputItem]:
    # An `EncryptedSession` has this reader, whether it is around the compaction or inside it.
    if read_items := read_items or getattr(session, "_read_compaction_items", None):
        items, *_ = await read_items(_ALL_ITEMS)
        return list(items)
    return list(await session.get_items(limit=_ALL_ITEMS))


def _is_of_a_response(sdk: Any, args: Any) -> bool:
    mode = sdk._resolve_compaction_mode_for_response(
        response_id=args.get("response_id") or sdk._response_id,
        store=args.get("store"),
        requested_mode=args.get("compaction_mode"),
    )
    return bool(mode == "previous_response_id")


async def _examine(compaction: Compaction, sdk: Any, args: Any, read_items: Any) -> None:
    """Compares what a requested compaction is about to summarise with what the session holds."""
    if read_items is not None:
        # An `EncryptedSession` around the compaction passes this. The SDK then keeps no window.
        items, *_ = await read_items(None)
    else:
        items, window = await sdk.underlying_session.get_items(), sdk._compaction_window
        if window is not None and not getattr(window, "use_default_limit", False):
            compaction.window_holds_all = len(getattr(window, "expected", window)) >= len(items)
    response, response_id = compaction.response, args.get("response_id") or sdk._response_id
    compaction.response_saw_all = response_id == response.id and (
        compaction.newest_ids <= response.summaries
        or (compaction.has_read_all and response.has_seen(items))
    )
