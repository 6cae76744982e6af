"""A session for the OpenAI Agents SDK."""

import copy
import functools
import inspect
import json
import secrets
import traceback
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from itertools import takewhile
from types import FrameType
from typing import Any, Literal, TypeAlias, TypeVar, cast

from agents import TResponseInputItem
from agents import __version__ as sdk_version
from agents.memory import (
    OpenAIResponsesCompactionSession,
    Session,
    SessionABC,
    SessionSettings,
    await_session_mutation,
    coerce_session_settings,
    resolve_session_limit,
)
from agents.run_internal import session_persistence

from . import _refills as refills
from .._async import AsyncClient
from .._databases import Databases, Query, expect, inserts, or_empty, read
from .._errors import Conflict, SqlError
from .._hrana import Row, Statement
from .._sync import Client

__all__ = ["RoostSession"]

_SCHEMA = "CREATE TABLE IF NOT EXISTS items (id INTEGER PRIMARY KEY, item TEXT NOT NULL)"
_NEWEST = "SELECT id, item FROM items ORDER BY id DESC LIMIT ?"
_NEWEST_ID = "SELECT max(id) FROM items"
_OLDEST = "SELECT id, item FROM items ORDER BY id LIMIT 256"
_POP = "DELETE FROM items WHERE id = (SELECT max(id) FROM items) RETURNING item"
# Each addition starts a random way past the newest id. So no id comes back after a pop or a
# clearing, and the newest one names the whole history.
_ADD_FIRST = "INSERT INTO items VALUES (? + (SELECT coalesce(max(id), 0) FROM items), ?)"
_ID_GAP_BITS = 36
_CHANGED = "SESSION_CHANGED"
_EXPECT_NEWEST = expect(_CHANGED, "(SELECT max(id) FROM items) IS ?")
# The SDK's functions in which it reads for a compaction, and not for a model.
_COMPACTORS = ("_run_compaction_locked", "_defer_compaction")
# Of a compaction's reads, only those made in this one go into the summary.
_READS_FOR_A_SUMMARY = ("_ensure_compaction_candidates",)
# The runner reads through the first, and only what it reads in the second is for a model.
_READS_FOR_A_RUN = ("_session_get_items",)
_READS_FOR_A_MODEL = ("prepare_input_with_session",)
# The runner adds through the first, and a response's output only in the other two.
_ADDS_FOR_A_RUN = "_session_add_items"
_SAVES_A_RESPONSE = ("save_result_to_session", "resume_pending_session_write")


@dataclass
class _Replacement:
    """The session as a subclass's methods have left it so far, to be stored in one transaction."""

    database: str
    items: list[TResponseInputItem] | None = None
    """None until they read or change it."""
    stored: list[Row] = field(default_factory=list)
    """What the database had, oldest first, if that was needed."""
    was_added_to: bool = False
    state: Literal["open", "complete", "abandoned"] = "open"
    """A task that begins meanwhile inherits the replacement, and may outlive it."""


_History: TypeAlias = tuple[str, int | None]
"""A database, and its newest id."""


@dataclass
class _Read:
    """What one call of `get_items` saw."""

    newest: set[_History] = field(default_factory=set)
    is_whole: bool = False
    """Its caller's limit hid nothing that the session would have shown without it."""
    response_id: str | None = None
    """Set if it served a requested compaction that summarises this response, and not the items."""
    compaction: object = None
    """The one compaction that it served."""


@dataclass
class _Save:
    """An addition that the runner makes."""

    response_id: str | None
    """Set if this response has seen or made all of it."""
    is_over: bool = False


_F = TypeVar("_F", bound=Callable[..., Awaitable[list[TResponseInputItem]]])

# These belong to a task, since others may use the same session meanwhile.
_replacement: ContextVar[_Replacement | None] = ContextVar("replacement", default=None)
_this_read: ContextVar[_Read | None] = ContextVar("this_read", default=None)
_this_save: ContextVar[_Save | None] = ContextVar("this_save", default=None)
_summarised: ContextVar[_Read | None] = ContextVar("summarised", default=None)
"""What the latest compaction read for its summary, unless it remembered an empty session."""
_turn: ContextVar[tuple[object, set[_History]] | None] = ContextVar("turn", default=None)
"""The session that was last read for a model, what it held, and what it has made of that since."""


def _as_one_read(get_items: _F) -> _F:
    """A subclass may read any number of times in one call, and from tasks of its own."""

    @functools.wraps(get_items)
    async def remembering(*args: Any, **kwargs: Any) -> list[TResponseInputItem]:
        if _this_read.get() is not None:
            return await get_items(*args, **kwargs)
        limit = args[1] if args[1:] else kwargs.get("limit")
        compactor = _caller_among(_COMPACTORS)
        seen = _Read(is_whole=limit is None, response_id=_summarised_response(compactor))
        token = _this_read.set(seen)
        try:
            items = await get_items(*args, **kwargs)
        finally:
            _this_read.reset(token)
        if compactor is not None:
            _note_for_summary(seen, compactor)
        elif seen.newest:
            _note_for_turn(seen, args[0])
        return items

    return cast(_F, remembering)


def _note_for_summary(seen: _Read, compactor: FrameType) -> None:
    # A mark stands for the frame, which would keep all its items in memory.
    seen.compaction = compactor.f_locals.setdefault("_roost_mark", object())
    if _caller_among(_READS_FOR_A_SUMMARY):
        _summarised.set(seen)
    elif (earlier := _summarised.get()) and earlier.compaction is not seen.compaction:
        _summarised.set(None)


def _note_for_turn(seen: _Read, session: "RoostSession") -> None:
    """A read that shows no model all there is can only confirm that nothing is new."""
    if not (reader := _caller_among(_READS_FOR_A_RUN)):
        return
    # A run's context goes with it when it is resumed, perhaps after other turns.
    context = reader.f_locals.get("wrapper")
    if not _caller_among(_READS_FOR_A_MODEL):
        histories = seen.newest & getattr(context, "_roost_histories", set())
    elif seen.is_whole:
        histories = set(seen.newest)
    else:
        earlier, known = _turn.get() or (None, set())
        known = known if earlier is session else set()
        histories = {it for it in seen.newest if it in {*known, session._end_of_turn}}
    _turn.set((session, histories))
    if context is not None:
        context._roost_histories = histories


@dataclass(frozen=True)
class _Snapshot:
    """The newest items, in the shape that the SDK's compaction expects."""

    items: list[TResponseInputItem]
    complete: bool
    replace_suffix: Callable[[int, list[TResponseInputItem]], Awaitable[bool]]
    # These two are for sessions that have branches.
    replacement_tail: None = None
    tail_id: None = None


class RoostSession(SessionABC):
    """Keeps a conversation in a database of its own.

    Each change is one request and one transaction, compaction included, so a worker that dies
    leaves the history as it was before or after. A change that has begun is seen through even if
    its task is cancelled, or it could land after the next one.
    """

    def __init__(
        self,
        session_id: str,
        client: Client | AsyncClient,
        *,
        prefix: str = "session.",
        # `strict` gains reads that trust no clock. Off because each then waits for a write to the
        # bucket; that wait was not measured by itself. Turn it on if the nodes' clocks may stop, or
        # differ in rate by a tenth. No journal entry covers the choice; journal/model.md checks
        # both kinds of read.
        strict: bool = False,
        session_settings: SessionSettings | dict[str, Any] | None = None,
    ) -> None:
        self.session_id = session_id
        self.session_settings = (
            None if session_settings is None else coerce_session_settings(session_settings)
        )
        self._databases = Databases(client, prefix, strict)
        self._database = self._databases.database(session_id)
        self.database_name = self._database.name
        # The latest history of which a turn through this object had seen all, or its summary.
        self._end_of_turn: _History | None = None
        # The response that it ends with, if any.
        self._response_id: str | None = None

    def __init_subclass__(cls, **options: Any) -> None:
        super().__init_subclass__(**options)
        if cls.get_items is not RoostSession.get_items:
            cls.get_items = _as_one_read(cls.get_items)  # type: ignore[method-assign]

    @_as_one_read
    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        refills.note_read(self.database_name)
        limit = resolve_session_limit(limit, self.session_settings)
        if replacement := self._replacement_that_is("open"):
            items = await self._items_of(replacement)
            return copy.deepcopy(items if limit is None else items[::-1][: max(limit, 0)][::-1])
        # One more shows whether the limit hides any.
        found = await self._rows((_NEWEST, [-1 if limit is None else max(limit, 0) + 1]))
        rows = found if limit is None else found[: max(limit, 0)]
        if (seen := _this_read.get()) is not None:
            seen.newest.add((self.database_name, _newest_id(found)))
            default = resolve_session_limit(None, self.session_settings)
            seen.is_whole |= len(rows) >= len(found[:default])
        return [json.loads(item) for _, item in reversed(rows)]

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        if replacement := self._replacement_that_is("open"):
            (await self._items_of(replacement)).extend(copy.deepcopy(items))
            replacement.was_added_to |= bool(items)
        elif items:
            await refills.check_addition(self.session_id, self.database_name)
            await self._change([], then_add=items)

    async def pop_item(self) -> TResponseInputItem | None:
        if replacement := self._replacement_that_is("open"):
            items = await self._items_of(replacement)
            return items.pop() if items else None
        await self._check_removal()
        pop = self._databases.arun(or_empty(self._database.execute(_POP), None))
        popped = await await_session_mutation(pop)
        return json.loads(popped.rows[0][0]) if popped and popped.rows else None

    async def clear_session(self) -> None:
        """Deletes the whole database, so that the conversation also leaves the bucket."""
        if replacement := self._replacement_that_is("open"):
            replacement.items = []
            return
        await self._check_removal()
        await await_session_mutation(self._databases.arun(self._database.delete()))
        _summarised.set(None)

    # The SDK's compaction looks for the next two by name. Without them it clears the session and
    # then refills it, and a worker that dies in between has lost the whole conversation.

    async def _atomic_replace_items(self, items: list[TResponseInputItem]) -> bool:
        """For a compaction that has no snapshot, such as one that the application asked for.

        If the history has changed since the SDK read it for the summary, this raises: after a False
        the SDK would clear the session. The same goes if it read only as many items as it knew of,
        and another worker's lie before those.
        """
        seen = _summarised.get() or _Read({(self.database_name, None)}, is_whole=True)
        newest = {it for name, it in seen.newest if name == self.database_name}
        if len(newest) != 1 or not seen.is_whole:
            raise _conflict()
        has_seen_all = seen.response_id == self._response_id and self._end_of_turn in seen.newest
        if seen.response_id is not None and not has_seen_all:
            message = (
                "the response to be summarised may not have seen the whole session, which is left "
                'as it is; pass compaction_mode="input"'
            )
            raise Conflict(_CHANGED, message)
        replacement = _Replacement(self.database_name)
        token = _replacement.set(replacement)
        try:
            await self.clear_session()
            await self.add_items(items)
            if items and not replacement.was_added_to:
                # The subclass adds them later, or from another context.
                raise refills.unsafe_compaction()
        except BaseException:
            replacement.state = "abandoned"
            raise
        finally:
            _replacement.reset(token)
        replacement.state = "complete"
        # A subclass need not have cleared anything.
        pairs = zip(replacement.stored, after := await self._items_of(replacement), strict=False)
        kept = [row[0] for row, _ in takewhile(lambda it: json.loads(it[0][1]) == it[1], pairs)]
        delete = "DELETE FROM items WHERE id > ?", [max(kept, default=0)]
        await self._replace(newest.pop(), [delete], after[len(kept) :])
        return True

    async def _get_compaction_snapshot(
        self, limit: int, *, prune_prefix: Callable[[TResponseInputItem], bool] | None = None
    ) -> _Snapshot | None:
        """For a compaction that the runner began, which must not erase what another worker adds.

        An `EncryptedSession` passes `prune_prefix`, to drop the oldest items once they expire.
        """
        if self._has_storage_of_its_own():
            return None
        newest = await self._rows((_NEWEST, [limit + 1]))
        rows = newest[:limit][::-1]

        async def replace_suffix(start: int, output: list[TResponseInputItem]) -> bool:
            if not (suffix := rows[start:]):
                return False
            deletes: list[Statement] = [("DELETE FROM items WHERE id >= ?", [suffix[0][0]])]
            if prune_prefix is not None:
                oldest = await self._rows((_OLDEST, []))
                expired = [*takewhile(lambda row: prune_prefix(json.loads(row[1])), oldest)]
                deletes += [("DELETE FROM items WHERE id <= ?", [n]) for n, _ in expired[-1:]]
            try:
                await self._replace(_newest_id(newest), deletes, output)
            except Conflict:
                return False
            return True

        items = [json.loads(item) for _, item in rows]
        return _Snapshot(items, len(newest) <= limit, replace_suffix)

    def _has_storage_of_its_own(self) -> bool:
        """A subclass that overrides these may encrypt or index items, and must not be bypassed."""
        methods = ("get_items", "add_items", "clear_session")
        return any(getattr(type(self), name) is not getattr(RoostSession, name) for name in methods)

    def _replacement_that_is(self, state: str) -> _Replacement | None:
        found = _replacement.get()
        is_ours = found and found.database == self.database_name and found.state == state
        return found if is_ours else None

    async def _items_of(self, replacement: _Replacement) -> list[TResponseInputItem]:
        if replacement.items is None:
            rows = await self._rows((_NEWEST, [-1]))
            # Another task may have changed it meanwhile.
            if replacement.items is None:
                replacement.stored = rows[::-1]
                replacement.items = [json.loads(item) for _, item in replacement.stored]
        return replacement.items

    async def _check_removal(self) -> None:
        if self._replacement_that_is("abandoned"):
            # It may be that compaction's own, come late.
            raise refills.unsafe_compaction()
        await refills.check_removal(self.session_id, self.database_name)

    async def _replace(
        self, newest: int | None, deletes: list[Statement], items: list[TResponseInputItem]
    ) -> None:
        """A compare-and-swap, on the id of the newest item."""
        try:
            await self._change([(_EXPECT_NEWEST, [newest]), *deletes], then_add=items)
        except SqlError as error:
            if _CHANGED in error.message:
                raise _conflict() from None
            raise

    async def _change(self, first: list[Statement], then_add: list[TResponseInputItem]) -> None:
        rows = [[json.dumps(item, separators=(",", ":"))] for item in then_add]
        statements: list[Statement] = [
            _SCHEMA,
            _NEWEST_ID,
            *first,
            *((_ADD_FIRST, (1 + secrets.randbits(_ID_GAP_BITS), item)) for [item] in rows[:1]),
            *inserts("INSERT INTO items (item) VALUES {}", [], rows[1:]),
            _NEWEST_ID,
        ]
        done = await await_session_mutation(self._databases.arun(self._database.batch(statements)))
        before, after = ((self.database_name, _newest_id(it.rows)) for it in (done[1], done[-1]))
        session, seen = _turn.get() or (None, set())
        is_next_in_turn, save = session is self and before in seen, _this_save.get()
        if first:
            if is_next_in_turn:
                seen.add(after)
            if before == self._end_of_turn:
                self._end_of_turn = after
        elif is_next_in_turn and save and not save.is_over:
            seen.add(after)
            self._end_of_turn, self._response_id = after, save.response_id

    async def _rows(self, query: Query) -> list[Row]:
        found = await self._databases.arun(or_empty(read(self._database, [query]), None))
        return found[0] if found else []


def _newest_id(newest_first: list[Row]) -> int | None:
    return newest_first[0][0] if newest_first else None


def _conflict() -> Conflict:
    return Conflict(_CHANGED, "the session changed while it was compacted, and is left as it is")


def _caller_among(names: tuple[str, ...]) -> FrameType | None:
    """The SDK's calls look like any others, so only the stack can tell what they are for."""
    frames = (frame for frame, _ in traceback.walk_stack(inspect.currentframe()))
    return next((frame for frame in frames if frame.f_code.co_name in names), None)


def _summarised_response(compactor: FrameType | None) -> str | None:
    """Only for the runner's compactions does the SDK check that the response saw every item."""
    known = compactor.f_locals if compactor else {}
    if known.get("resolved_mode") != "previous_response_id" or known.get("is_automatic"):
        return None
    return known["self"]._response_id or ""


def _watch_saves() -> None:
    """The SDK may hand an addition to another task, whose stack shows nothing."""
    add = getattr(session_persistence, _ADDS_FOR_A_RUN)

    @functools.wraps(add)
    async def watched(*args: Any, **kwargs: Any) -> Any:
        saver = _caller_among(_SAVES_A_RESPONSE)
        known = saver.f_locals.get("pending", saver.f_locals) if saver else {}
        save = _Save(None if known.get("has_local_tool_outputs") else known.get("response_id"))
        token = _this_save.set(save)
        try:
            return await add(*args, **kwargs)
        finally:
            save.is_over = True
            _this_save.reset(token)

    setattr(session_persistence, _ADDS_FOR_A_RUN, watched)


def _databases_of(session: Session) -> set[str] | None:
    """Those that a compaction of it could clear, outside a transaction."""
    if isinstance(session, RoostSession):
        return {session.database_name} if session._has_storage_of_its_own() else set()
    # The SDK's own sessions either are stores, or name what they wrap.
    while type(session).__module__.startswith("agents."):
        if not hasattr(session, "underlying_session"):
            return set()
        session = session.underlying_session
    return None


def _check_the_sdk() -> None:
    """If the stack no longer showed what a read is for, a summary could replace unseen turns."""
    compaction = OpenAIResponsesCompactionSession
    needed: list[tuple[object, str, set[str]]] = [
        (compaction, _COMPACTORS[0], {"resolved_mode", "is_automatic", *_READS_FOR_A_SUMMARY}),
        (compaction, _COMPACTORS[0], {refills.REFILLER, "_response_id"}),
        (compaction, _COMPACTORS[1], set()),
        (compaction, _READS_FOR_A_SUMMARY[0], set()),
        (compaction, refills.REFILLER, {"_atomic_replace_items", "clear_session"}),
        (compaction, refills.REFILLER, {"_compaction_window"}),
        (session_persistence, _READS_FOR_A_RUN[0], {"wrapper"}),
        (session_persistence, _READS_FOR_A_MODEL[0], {*_READS_FOR_A_RUN}),
        (session_persistence, _SAVES_A_RESPONSE[0], {_ADDS_FOR_A_RUN, "has_local_tool_outputs"}),
        (session_persistence, _SAVES_A_RESPONSE[1], {_ADDS_FOR_A_RUN, "pending"}),
    ]
    for owner, name, mentions in needed:
        function: Any = inspect.unwrap(getattr(owner, name, None) or object)
        code = getattr(function, "__code__", None)
        if code is None or not mentions <= {
            *(code.co_names + code.co_varnames + code.co_cellvars + code.co_consts)
        }:
            raise ImportError(
                f"RoostSession cannot keep compaction safe with openai-agents {sdk_version}, "
                f"whose {name} is missing or has changed; install openai-agents 0.30"
            )


_check_the_sdk()
_watch_saves()
refills.watch(_databases_of)
