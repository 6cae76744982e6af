"""The reads of one LangGraph thread, as plans."""

import itertools
import json
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph._internal._constants import CONFIG_KEY_RESUMING, NULL_TASK_ID
from langgraph.checkpoint.base import CheckpointTuple, DeltaChannelHistory, get_checkpoint_id
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT
from langgraph.pregel._task_status import read_task_statuses
from langgraph.types import Command

from .._databases import Databases, Query, or_empty, read
from .._errors import Conflict, Error, SqlError, is_too_large
from .._hrana import Row, Statement, Value
from .._operations import Operations
from .._plan import Plan
from . import _earlier as earlier
from . import _sql as sql
from ._commands import is_by_id
from ._delta import gather
from ._in_place import edit_in_doubt, edits_in
from ._pieces import Hints
from ._rows import COMMAND, asked_in
from ._rows import Row as CommandRow
from ._run import run_of
from ._stored import Checkpoints, Past, ReadId, Stored, unpack
from ._turn import LEASE, Status
from ._update import Update, update_of, writers_of
from ._writer import Stamp, Writer

# How many checkpoints a search reads the metadata of, and a listing reads whole, in one request.
_PAGE_ROWS = 256
_QUICK = {"Roost-Read": "quick"}
_EDITS = {"update", "fork"}
# In the config of a graph's first read: its `Start`.
START_KEY = "__pregel_roost_start"


@dataclass
class Start:
    """What a graph and its saver tell each other at its first read."""

    command: Command[Any] | None
    is_quick: bool = True
    """The graph's first save is refused unless this read was current. Nothing leaves the run before
    that save, so the read itself need not wait for the bucket."""
    no_side_effects: Collection[str] = ()


class Reader:
    def __init__(
        self,
        thread_id: object,
        databases: Databases,
        serde: SerializerProtocol,
        hints: Hints,
        lease_s: float,
    ) -> None:
        self._id = thread_id
        self._client = databases.client
        self._database = databases.database(thread_id)
        self._serde = serde
        self._hints = hints
        self._lease_s = lease_s

    def get(self, config: RunnableConfig) -> Plan[CheckpointTuple | None]:
        ns, wanted = namespace(config), get_checkpoint_id(config) or None
        update, place = update_of(config), (self._database.name, ns)
        first_read = (update or Update()).latest
        known = (writer := self._writer(config)).known
        queries = [(query, [ns, wanted]) for query in sql.GET_ONE]
        start: Start | None = config["configurable"].get(START_KEY)
        database = self._database.bearing(_QUICK) if start and start.is_quick else self._database
        results = yield from or_empty(_read_with_stamp(database, queries), [])
        stamps = results.pop() if results else []
        writer.note_read(Stamp(*stamps[0]) if stamps else Stamp(), known)
        if start and not start.is_quick:
            writer.stop_if_overtaken()
        found = self._checkpoints(results)
        if not found:
            if not wanted:
                first_read.setdefault(place, None)
            elif (update or run_of(config)) and (yield from self._rows(sql.LATEST)):
                # It would start from nothing, and hide the thread behind a branch.
                raise Conflict(sql.THREAD_CHANGED, "this checkpoint has been pruned")
            return None
        [stored] = found.values()
        if not stored.is_listed:
            # Its subgraphs may have lost the state that they had then.
            raise Conflict(sql.THREAD_CHANGED, "this checkpoint has been pruned")
        if ns and not wanted and config["configurable"].get(CONFIG_KEY_RESUMING):
            root = config["configurable"].get("checkpoint_map", {}).get("")
            # If the root is another thread's, this one cannot tell which of its checkpoints exist.
            if self._root_of(stored) != root and (
                yield from self._rows((sql.METADATA, ["", root]))
            ):
                stored = yield from self._before_orphans(stored)
        is_start = not first_read and stored.id == stored.latest
        read_id = stored.read_id()
        read_id.latest = first_read.setdefault(place, stored.latest)
        decoded = self.decode(stored, read_id)
        if update and update.keeps_results and (edits := edits_in(decoded.pending_writes or ())):
            raise edit_in_doubt(min(edits), "clearing its step's tasks would drop that")
        if update and is_start:
            update.commands = [
                it[1:] for it in decoded.pending_writes or () if it[0] == NULL_TASK_ID
            ]
        if start and _may_be_late(start.command, decoded):
            read_id.past = yield from self._past(stored, decoded.metadata.get("source") in _EDITS)
        if wanted or update or run_of(config):
            return decoded
        return (yield from self._without_answered(decoded))

    def _without_answered(self, found: CheckpointTuple) -> Plan[CheckpointTuple]:
        """A question stays among its task's writes, for the history, but is open no longer."""
        writes, root = found.pending_writes or [], (found.metadata.get("parents") or {}).get("")
        if not asked_in(writes):
            return found
        rows = [*earlier.rows_of(writes).values()]
        for stored in (yield from self._read(sql.GET_ONE, ["", root])).values() if root else ():
            rows += earlier.rows_of(stored.pending_writes(self._serde)).values()
        answered = {it for row in rows for it in row.answers}
        for at, (task, channel, asked) in enumerate(writes):
            if channel == INTERRUPT and isinstance(asked, Sequence):
                still_open = [it for it in asked if it.id not in answered]
                writes[at] = task, channel, asked if len(still_open) == len(asked) else still_open
        return found

    def status(self) -> Plan[Status]:
        """The lease and the writes are of one moment, or else a run could end between the two."""
        queries: list[Query] = [(query, ["", None]) for query in sql.GET_ONE]
        results = yield from or_empty(
            read(self._database, [*queries, (sql.GET_LEASE, [LEASE])]), []
        )
        if results and (lease := results[-1][0][0]) != "free":
            return "running" if lease == "held" else "died"
        found = Checkpoints.from_rows(results[:-1]).values()
        writes = [it for stored in found for it in stored.pending_writes(self._serde)]
        answered = {it for row in earlier.rows_of(writes).values() for it in row.answers}
        if asked_in(writes) - answered:
            return "waiting"
        has_failed = any(it.error and not it.finished for it in read_task_statuses(writes).values())
        return "failed" if has_failed else "idle"

    def _past(self, stored: Stored, is_edit: bool) -> Plan[Past]:
        args: list[Value] = [stored.ns, stored.id, COMMAND, NULL_TASK_ID, earlier.MARK, is_edit]
        results = yield from or_empty(read(self._database, [(sql.PAST, args)]), [])
        past, sources, is_last_known = Past(), set[str](), False
        for kind, metadata, path, task, channel, *packed in itertools.chain(*results):
            if sources <= _EDITS or not (is_last_known or "input" in sources):
                sources.add(self._unpack(kind, metadata).get("source"))
            if path == sql.FINISHED:
                sources.add("loop")
            if channel == INTERRUPT:
                if sources <= _EDITS:
                    past.asked |= asked_in([(task, channel, self._unpack(*packed))])
            elif task == NULL_TASK_ID:
                past.marks.append(str(self._unpack(*packed)))
            elif task:
                row = CommandRow(**self._unpack(*packed))
                is_begun_again = sources <= _EDITS and not row.is_correction
                if not (is_last_known or row.is_only_update or past.asked or is_begun_again):
                    past.last = None if "input" in sources else row
                is_last_known |= not row.is_only_update
                (past.edited if sources <= _EDITS else past.finished).append(row)
        return past

    def _before_orphans(self, latest: Stored) -> Plan[Stored]:
        """Passes over what a subgraph saved for a root checkpoint that was itself never saved.

        Earlier releases left these if a run under `durability="exit"` or `"async"` died or was
        refused. The root still shows the earlier question, and an answer must go to that one.
        """
        stored = latest
        while (yield from self._rows((sql.WAS_NEVER_SAVED, [self._root_of(stored)]))):
            found = yield from self._read(sql.GET_ONE, [stored.ns, stored.parent or ""])
            if not found:
                return latest
            [stored] = found.values()
        return stored

    def _root_of(self, stored: Stored) -> str:
        parents = self._unpack(stored.metadata_type, stored.metadata).get("parents") or {}
        return str(parents.get("", ""))

    def decode(self, stored: Stored, read_id: ReadId) -> CheckpointTuple:
        checkpoint = stored.without_values(self._serde)
        checkpoint["id"] = read_id
        checkpoint["channel_values"], tips = stored.values(self._serde)
        # A run starts by reading, so even a new process sends only what it adds.
        self._hints.learn(self._database.name, tips)
        return CheckpointTuple(
            config=self._config(stored.ns, read_id),
            checkpoint=checkpoint,
            metadata=self._unpack(stored.metadata_type, stored.metadata),
            parent_config=self._config(stored.ns, stored.parent) if stored.parent else None,
            pending_writes=stored.pending_writes(self._serde),
        )

    def delta_histories(
        self, config: RunnableConfig, channels: Sequence[str]
    ) -> Plan[dict[str, DeltaChannelHistory]]:
        if not channels:
            return {}
        ns, wanted = namespace(config), get_checkpoint_id(config) or None

        def among(found: Checkpoints) -> dict[str, DeltaChannelHistory] | None:
            start = found.get((ns, wanted or max(found)[1]))
            return None if start is None else gather(start, found, channels, self._serde)

        # An earlier read will do: these writes never change once their checkpoint has a child.
        listed = wanted.listed_with if isinstance(wanted, ReadId) else None
        if listed and listed.database == self._database.name and (histories := among(listed)):
            return histories
        found = yield from self._read(sql.GET_ANCESTRY, [ns, wanted, json.dumps([*channels])])
        if not found and not wanted:
            return {name: {"writes": []} for name in channels}
        if histories := among(found):
            return histories
        message = "what this checkpoint is rebuilt from has been pruned or deleted"
        raise Conflict(sql.THREAD_CHANGED, message)

    def find(
        self,
        config: RunnableConfig,
        wanted: Mapping[str, Any],
        before: RunnableConfig | None,
        limit: int | None,
    ) -> Plan["Listing"]:
        """The checkpoints whose metadata has what is `wanted`, newest first."""
        conditions: dict[str, list[Value]] = {sql.IS_LISTED: []}
        if (ns := config["configurable"].get("checkpoint_ns")) is not None:
            conditions["ns = ?"] = [ns]
        if only := get_checkpoint_id(config):
            conditions["id = ?"] = [only]
        if before is not None and (bound := get_checkpoint_id(before)):
            conditions["id < ?"] = [bound]
        found: list[tuple[str, str]] = []
        while limit is None or len(found) < limit:
            args = [*(value for values in conditions.values() for value in values), _PAGE_ROWS]
            rows = yield from self._rows((sql.LIST.format(" AND ".join(conditions)), args))
            for checkpoint_id, ns, *packed in rows:
                metadata = self._unpack(*packed)
                if all(metadata.get(key) == value for key, value in wanted.items()):
                    found.append((ns, checkpoint_id))
            if len(rows) < _PAGE_ROWS:
                break
            conditions["(id, ns) < (?, ?)"] = list(rows[-1][:2])
        return Listing(self, found[:limit])

    def _writer(self, config: RunnableConfig) -> Writer:
        return writers_of(config).of(self._client, self._database.name)

    def _read(self, queries: list[str], args: list[Value]) -> Plan[Checkpoints]:
        results = yield from or_empty(read(self._database, [(it, args) for it in queries]), [])
        return self._checkpoints(results)

    def _checkpoints(self, results: list[list[Row]]) -> Checkpoints:
        if not results:
            self._hints.forget(self._database.name)
        return Checkpoints.from_rows(results)

    def _rows(self, query: Statement) -> Plan[list[Row]]:
        result = yield from or_empty(self._database.execute(query), None)
        return [] if result is None else result.rows

    def _unpack(self, kind: str, packed: bytes) -> Any:
        return unpack(self._serde, kind, packed)

    def _config(self, ns: str, checkpoint_id: str) -> RunnableConfig:
        place = {"thread_id": self._id, "checkpoint_ns": ns, "checkpoint_id": checkpoint_id}
        return {"configurable": place}


class Listing:
    """Reads the checkpoints that a search has found, a page at a time."""

    def __init__(self, reader: Reader, places: list[tuple[str, str]]) -> None:
        self.unread = places
        self._reader = reader
        self._page_rows = _PAGE_ROWS
        # It holds pages only if the thread has a `DeltaChannel`.
        self._kept = Checkpoints()
        self._kept.database = reader._database.name

    def next_page(self) -> Plan[Iterator[CheckpointTuple]]:
        """It leaves out what has been pruned since the search."""
        while (page := (yield from self._read(places := self.unread[: self._page_rows]))) is None:
            self._page_rows = max(len(places) // 4, 1)
        del self.unread[: len(places)]
        if self._kept:
            self._kept.update(page)
        return (self._decode(page[place], page) for place in places if place in page)

    def _read(self, places: list[tuple[str, str]]) -> Plan[Checkpoints | None]:
        """None if they are several and do not fit in a reply, which also bounds memory."""
        if len(places) == 1:
            return (yield from self._reader._read(sql.GET_ONE, [*places[0]]))
        queries = [(query, [json.dumps(places)]) for query in sql.GET_MANY]
        try:
            results = yield from or_empty(self._reader._database.batch(queries), [])
        except Error as error:
            if is_too_large(error):
                return None
            raise
        return Checkpoints.from_rows([result.rows for result in results])

    def _decode(self, stored: Stored, page: Checkpoints) -> CheckpointTuple:
        found = self._reader.decode(stored, read_id := stored.read_id())
        if found.metadata.get("counters_since_delta_snapshot"):
            if not self._kept:
                self._kept.update(page)
            read_id.listed_with = self._kept
        return found


def _read_with_stamp(database: Operations, queries: Sequence[Query]) -> Plan[list[list[Row]]]:
    try:
        return (yield from read(database, [*queries, (sql.GET_STAMP, ())]))
    except SqlError as error:
        if sql.HAS_NO_STAMP not in error.message:
            raise
    return (yield from read(database, [*queries, (sql.GET_STAND_IN, ())]))


def _may_be_late(command: Command[Any] | None, found: CheckpointTuple) -> bool:
    """Whether an earlier checkpoint may have had it."""
    if command is None or command.resume is None:
        return False
    asked = asked_in(found.pending_writes or ())
    if not asked or (is_by_id(command.resume) and {*command.resume} - asked):
        return True
    return bool(command.update or command.goto) and found.metadata.get("source") in _EDITS


def namespace(config: RunnableConfig) -> str:
    return config["configurable"].get("checkpoint_ns") or ""
