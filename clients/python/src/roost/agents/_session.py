"""The SDK's interface, with its two private hooks for compaction, over the plans of `Items`."""

import copy
import json
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Any, Literal

from agents import TResponseInputItem
from agents.memory import (
    Session,
    SessionABC,
    SessionSettings,
    await_session_mutation,
    coerce_session_settings,
    resolve_session_limit,
)
from agents.memory.session import _CompactionSnapshot

from .._async import AsyncClient
from .._databases import Databases
from .._errors import Conflict
from .._hrana import Row
from .._plan import Plan, T
from .._sync import Client
from . import _encrypted as encrypted
from . import _refills as refills
from ._compaction import (
    Response,
    compaction_of,
    join_compaction,
    reads_for_compaction,
    watch_compactions,
)
from ._items import Items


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


# It belongs to a task, since others may use the same session meanwhile.
_replacement: ContextVar[_Replacement | None] = ContextVar("replacement", default=None)


class RoostSession(SessionABC):
    """Keeps a conversation in a database of its own.

    Each change is one transaction, compaction included, so a worker that dies leaves the history
    as it was before or after. A change that has begun is seen through even if its task is
    cancelled, or it could land after the next one.

    Once this object has read or added, it removes no item that someone else has added and that it
    has not read: `clear_session` and `pop_item` raise `Conflict` instead.
    """

    def __init__(
        self,
        session_id: str,
        client: Client | AsyncClient,
        *,
        prefix: str = "session.",
        # `strict` gains reads that trust no clock even through a node with `--quick-reads`. Off
        # because other nodes trust none anyway, and it makes each step of a transaction wait for
        # the bucket. See journal/witnessed-reads.md.
        strict: bool = False,
        session_settings: SessionSettings | dict[str, Any] | None = None,
    ) -> None:
        self.session_id = session_id
        self.session_settings = (
            None if session_settings is None else coerce_session_settings(session_settings)
        )
        self._databases = Databases(client, prefix, strict)
        database = self._databases.database(session_id)
        self.database_name = database.name
        self._table = Items(database)
        self._latest_response = Response()
        refills.note_session(self)

    async def get_items(self, limit: int | None = None) -> list[TResponseInputItem]:
        refills.note_read(self.database_name)
        limit = self._resolved(limit)
        if window := self._take_history_window():
            window.limit = limit
        if replacement := self._replacement_that_is("open"):
            items = await self._items_of(replacement)
            return copy.deepcopy(items[::-1][:limit][::-1])
        rows, _ = await self._newest_rows(limit)
        return [json.loads(item) for _, item in rows]

    # Through a wrapper the runner cannot see the limit, and would keep an output without its call.
    _windowed_get_items = get_items

    async def add_items(self, items: list[TResponseInputItem]) -> None:
        if replacement := self._replacement_that_is("open"):
            (await self._items_of(replacement)).extend(copy.deepcopy(items))
            replacement.was_added_to |= bool(items)
        elif items:
            await refills.check_addition(self.session_id, self.database_name)
            await self._change(self._table.add(items))

    # `unchecked` gains the pop of an encrypted item whose key is in another process. Off because a
    # wrong key there would empty the session. See journal/bugs/wrong_key_pops_all.md.
    async def pop_item(self, *, unchecked: bool = False) -> TResponseInputItem | None:
        check = (lambda _: None) if unchecked else encrypted.require_a_key
        return await self._pop(check, reads_first=encrypted.is_any_pop_under_way())

    # An `EncryptedSession` looks for the next two by name. It pops until it can read an item, so
    # without them a wrong key would empty the session.
    _validatable_pop = pop_item

    async def _pop_item_with_validation(
        self, validate: encrypted.Check
    ) -> TResponseInputItem | None:
        return await self._pop(validate, reads_first=True)

    async def _pop(self, validate: encrypted.Check, reads_first: bool) -> TResponseInputItem | None:
        if replacement := self._replacement_that_is("open"):
            items = await self._items_of(replacement)
            return items.pop() if items else None
        await self._check_removal()
        popped: TResponseInputItem | None = await self._change(
            self._table.pop(validate, reads_first)
        )
        return popped

    async def clear_session(self) -> None:
        """Removes every item. A restore can undo that while the database's history lasts."""
        if replacement := self._replacement_that_is("open"):
            replacement.items = []
            return
        await self._check_removal()
        await self._change(self._table.clear())

    async def erase(self) -> None:
        """Deletes the whole database with its history, whatever it holds. Nothing can undo that."""
        await self._change(self._table.erase())

    # The SDK's compaction looks for the next two by name. Without them it clears the session and
    # then refills it, and a worker that dies in between has lost the whole conversation.

    async def _atomic_replace_items(self, items: list[TResponseInputItem]) -> bool:
        """For a compaction that has no snapshot, such as one that the application asked for.

        It raises where it cannot replace, because after a False the SDK would clear the session.
        """
        if (compaction := compaction_of(self)) is None:
            raise refills.unsafe_compaction()
        await compaction.check_removals()
        summarised = compaction.summarised_id()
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
        after = await self._items_of(replacement)
        pairs = zip(replacement.stored, after, strict=False)
        kept = [row[0] for row, _ in takewhile(lambda it: json.loads(it[0][1]) == it[1], pairs)]
        await self._replace(summarised, range(max(kept, default=0) + 1), after[len(kept) :], True)
        return True

    async def _get_compaction_snapshot(
        self, limit: int, *, prune_prefix: Callable[[TResponseInputItem], bool] | None = None
    ) -> _CompactionSnapshot | None:
        """For a compaction that the runner began, which must not erase what another worker adds.

        An `EncryptedSession` passes `prune_prefix`, to drop the oldest items once they expire.
        """
        if self._has_storage_of_its_own():
            return None
        compaction = join_compaction(self)
        rows, is_complete = await self._newest_rows(limit)
        if compaction and is_complete:
            await compaction.check_removals()
            if compaction.is_of_the_response and compaction.response_saw_more:
                # The SDK then summarises the stored items and not the response, or else skips.
                is_complete = False

        async def replace_suffix(start: int, output: list[TResponseInputItem]) -> bool:
            if not (suffix := rows[start:]):
                return False
            first_kept = 0
            if prune_prefix is not None:
                oldest = await self._databases.arun(self._table.oldest())
                for expired, _ in takewhile(lambda row: prune_prefix(json.loads(row[1])), oldest):
                    first_kept = expired + 1
            kept, is_whole = range(first_kept, suffix[0][0]), is_complete and start == 0
            try:
                await self._replace(suffix[-1][0], kept, output, is_whole)
            except Conflict:
                return False
            return True

        items = [json.loads(item) for _, item in rows]
        return _CompactionSnapshot(items, is_complete, replace_suffix)

    async def _replace(
        self, newest: int | None, kept: range, items: list[TResponseInputItem], is_whole: bool
    ) -> None:
        summary = await self._change(self._table.replace(newest, kept, items))
        if (
            is_whole
            and (compaction := compaction_of(self))
            and compaction.response_stands_for_all()
        ):
            compaction.response.summaries.add(summary)

    def _resolved(self, limit: int | None) -> int | None:
        """As in the SDK's own sessions, a negative limit is none."""
        limit = resolve_session_limit(limit, self.session_settings)
        return None if limit is None or limit < 0 else limit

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
            rows, _ = await self._newest_rows(None)
            # Another task may have changed it meanwhile.
            if replacement.items is None:
                replacement.stored = rows
                replacement.items = [json.loads(item) for _, item in rows]
        return replacement.items

    async def _check_removal(self) -> None:
        if self._replacement_that_is("abandoned"):
            # It may be that compaction's own, come late.
            raise refills.unsafe_compaction()
        await refills.check_removal(self.session_id, self.database_name)

    async def _newest_rows(self, limit: int | None) -> tuple[list[Row], bool]:
        """Oldest first, and whether they are all there is."""
        default = self._resolved(None)
        is_full_view = limit is None or (default is not None and limit >= default)
        reading = self._table.newest(limit, is_full_view, is_shown=not reads_for_compaction(self))
        rows, hidden = await self._databases.arun(reading)
        if compaction := compaction_of(self):
            compaction.newest_ids.add(rows[-1][0] if rows else hidden)
            if hidden is None:
                compaction.note_whole_history(self._table.has_lost_any(rows))
        return rows, hidden is None

    def _change(self, plan: Plan[T]) -> Awaitable[T]:
        return await_session_mutation(self._databases.arun(plan))


def _databases_of(session: Session) -> set[str] | None:
    """Those that a compaction of it could clear, outside a transaction."""
    if isinstance(session, RoostSession):
        return {session.database_name} if session._has_storage_of_its_own() else set()
    return None if _may_be_ours(session) else set()


def _may_be_ours(session: Session) -> bool:
    """The SDK's own sessions either are stores, or name what they wrap."""
    while type(session).__module__.startswith("agents."):
        if not hasattr(session, "underlying_session"):
            return False
        session = session.underlying_session
    return True


watch_compactions(RoostSession)
refills.watch(_databases_of)
encrypted.watch(_may_be_ours)
