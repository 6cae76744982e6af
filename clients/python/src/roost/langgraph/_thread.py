"""The changes to one LangGraph thread, as plans."""

import functools
import itertools
import json
import zlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeAlias

from langchain_core.runnables import RunnableConfig
from langgraph._internal._constants import CONFIG_KEY_TASK_ID, NULL_TASK_ID
from langgraph.checkpoint.base import (
    WRITES_IDX_MAP,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    get_checkpoint_id,
    get_serializable_checkpoint_metadata,
)
from langgraph.checkpoint.serde.types import RESUME

from .._databases import Query, fits, inserts, or_empty, read, write
from .._errors import Conflict, Error, Rejected, SqlError, lacks_table
from .._hrana import Result, Row, Statement, Value
from .._leases import Lease
from .._names import is_plain
from .._plan import Plan
from .._stream import Stream
from . import _sql as sql
from ._outbox import TICKET_KEY, Save, Ticket
from ._pieces import INLINE_BYTES, Piece, Tip, Tips, cut, split
from ._reader import Reader, namespace
from ._rows import REVISES_KEY, RIDERS_KEY
from ._rows import Row as CommandRow
from ._run import Run, require_watched, run_of
from ._stored import ReadId, Stored
from ._turn import LEASE, write_edit, write_under
from ._update import Update, update_of
from ._writer import Stamp, conflict

_REQUEST_BYTES = 4 << 20
# A row may have 16 MiB.
_LARGEST_WRITE_BYTES = 15 << 20

_REFUSALS = {
    sql.BRANCH_NEEDED: "this would change a DeltaChannel in the checkpoints after the one that it "
    "starts from; make a branch with update_state first",
    "PARALLEL_SUBGRAPH": "a subgraph that has checkpointer=True was called twice at once, so one "
    "call would hide what the other saved; call it once at a time",
    sql.WORKER_DIED: "the thread's last run never ended, so its nodes may have had their effects; "
    "to run them again, resume it with no input",
    sql.UPDATE_IN_DOUBT: "an earlier release has taken an answer in this step, perhaps to this "
    "question; send the answer alone, and make any change with update_state",
}

_Statements: TypeAlias = Callable[[Tips, bool], tuple[list[Statement], Tips]]


class Thread(Reader):
    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> Plan[RunnableConfig]:
        if metadata.get("source") == "loop" and _is_of_a_run(config):
            require_watched(config)
        ns, values = namespace(config), checkpoint["channel_values"]
        versions = {name: str(version) for name, version in checkpoint["channel_versions"].items()}
        rebuilt = [*(metadata.get("counters_since_delta_snapshot") or ())]
        caller = ns and not update_of(config) and config["configurable"].get(CONFIG_KEY_TASK_ID)
        notes = {key: it for key, it in ((sql.REBUILT, rebuilt), (sql.CALLER, caller)) if it}
        row: list[Value] = [
            *(ns, checkpoint["id"], get_checkpoint_id(config)),
            _json(versions | notes),
            *self._pack(get_serializable_checkpoint_metadata(config, metadata)),
            *self._pack({**checkpoint, "channel_values": {}}),
        ]
        place, update = (self._database.name, ns), update_of(config) or Update()
        writes = update.writes.pop(place, [])
        if (is_answer := config["configurable"].get(REVISES_KEY)) is not None:
            new = {name: versions[name] for name in new_versions}
            put, expectations = _revise(ns, checkpoint["id"], new, row[-2:])
            if is_answer:
                expectations.append((sql.EXPECT_NO_NOTED_ANSWER, [checkpoint["id"]]))
        else:
            put = sql.PUT_CHECKPOINT, row
            expectations = _expect_to_hide_nothing(config, checkpoint["id"], metadata)
        if place in update.latest and not expectations:
            # It is an update's, and builds on no parent: a copy, or the first of its namespace.
            expectations = _expect_latest(ns, checkpoint["id"], update.latest[place], None)
        held = {name: version for name, version in versions.items() if name in values}
        changed = {name: str(version) for name, version in new_versions.items() if name in values}

        def statements(known: Tips, is_whole: bool) -> tuple[list[Statement], Tips]:
            sent = held | changed if is_whole else changed
            unsent = {name: version for name, version in held.items() if name not in sent}
            channels: list[list[Value]] = []
            pieces: list[Piece] = []
            tips: dict[tuple[str, str], Tip] = {}
            for name, version in sent.items():
                kind, data = self._serde.dumps_typed(values[name])
                # The serializer gives a `bytearray` back as it is.
                head, digest = bytes(data), None
                if len(data) > INLINE_BYTES:
                    # A subgraph's channel usually starts as a copy of the root's.
                    previous = known.get((ns, name)) or known.get(("", name))
                    head, chain = split(head, previous)
                    pieces += chain
                    tips[ns, name], digest = chain[-1].tip, chain[-1].tip.digest
                channels.append([name, version, kind, head, digest])
            return [
                *writes,
                *map(_put_piece, pieces),
                *inserts(sql.PUT_CHANNELS, [ns], channels),
                put,
                *expectations,
                *([(sql.EXPECT_CHANNELS, [ns, _json(unsent)])] if unsent else []),
            ], tips

        yield from self._save(config, checkpoint["id"], statements)
        update.latest[place] = checkpoint["id"]
        return self._config(ns, checkpoint["id"])

    def put_writes(
        self, config: RunnableConfig, writes: Sequence[tuple[str, Any]], task: str, path: str
    ) -> Plan[None]:
        ns, checkpoint_id = namespace(config), config["configurable"]["checkpoint_id"]
        # These may be a task's own, to which LangGraph can add in another thread.
        writes = [*writes]
        batch: list[Statement] = [(sql.MARK_LAST_WRITE, [ns, checkpoint_id])]
        if isinstance(checkpoint_id, ReadId) and (_is_of_a_run(config) or update_of(config)):
            results = {
                at: name for at, (name, _) in enumerate(writes) if name not in WRITES_IDX_MAP
            }
            batch.append((sql.EXPECT_NO_CHILD, [ns, checkpoint_id, task, _json(results)]))
        batch += self._inserts(ns, checkpoint_id, task, path, writes)
        if isinstance(checkpoint_id, ReadId) and (update := update_of(config)):
            update.writes.setdefault((self._database.name, ns), []).extend(batch)
        else:
            # With no writes, this only claims the thread for a run that resumes it.
            yield from self._save(config, task, lambda *_: (batch, {}))

    def _inserts(
        self, ns: str, checkpoint_id: str, task: str, path: str, writes: Sequence[tuple[str, Any]]
    ) -> list[Statement]:
        batch: list[Statement] = []
        rows: list[Row] = []
        for index, (channel, value) in enumerate(writes):
            kind, data = self._serde.dumps_typed(value)
            if len(packed := zlib.compress(data)) > _LARGEST_WRITE_BYTES:
                batch += map(_put_piece, chain := cut(data, None))
                kind, packed = sql.IN_PIECES + kind, chain[-1].tip.digest
            rows.append((WRITES_IDX_MAP.get(channel, index), channel, kind, packed))
        for some in _in_requests(rows):
            batch += inserts(sql.PUT_WRITES, [ns, checkpoint_id, task, path], some)
        return batch

    def _save(self, config: RunnableConfig, key: str, statements: _Statements) -> Plan[None]:
        name, configurable = self._database.name, config["configurable"]
        riders = [
            statement
            for it in configurable.get(RIDERS_KEY, ())
            for statement in self._inserts(
                it.ns, it.checkpoint_id, it.key, "", [(RESUME, it.value)]
            )
        ]
        known = self._hints.get(name)
        batch, tips = statements(known or {}, False)
        # The next save may be of the same commit, and should build on these.
        self._hints.learn(name, tips)
        is_subgraphs = bool(namespace(config)) and _is_of_a_run(config)
        save = Save([*batch, *riders], lambda: [*statements({}, True)[0], *riders], is_subgraphs)
        send = functools.partial(self._send, config, known is None)
        ticket: Ticket | None = configurable.get(TICKET_KEY)
        if ticket and ticket.key == key and not ticket.joined.done():
            return ticket.outbox.commit(save, ticket.joined, send)
        return send([save], False)

    def _send(
        self, config: RunnableConfig, is_new: bool, saves: list[Save], is_last: bool
    ) -> Plan[None]:
        """One transaction. It is sent again, with more, if a table or a value is not there."""
        writer, schema, is_whole = self._writer(config), sql.SCHEMA if is_new else [], False
        while True:
            batch = [each for it in saves for each in (it.whole() if is_whole else it.statements)]
            if len(saves) > 1 and not fits(batch):
                break
            try:
                last = yield from self._write(config, [*schema, *writer.guarded(batch)], is_last)
                return writer.note_saved(Stamp(*last.rows[0]))
            except SqlError as error:
                refusal, is_last = _refusal(error, saves[0].is_subgraphs), False
                is_gone = any(it in error.message for it in (sql.BASE_IS_GONE, sql.CHANNEL_IS_GONE))
                if lacks_table(error) and not schema:
                    schema = sql.SCHEMA
                elif is_gone and not is_whole:
                    self._hints.forget(self._database.name)
                    is_whole = True
                elif len(saves) == 1 or (refusal and refusal.code == sql.WORKER_DIED):
                    raise refusal or error from None
                else:
                    break
        # A node's result must not be lost for a fault of the checkpoint that follows it.
        for save in saves:
            yield from self._send(config, is_new, [save], False)

    def _write(
        self, config: RunnableConfig, statements: list[Statement], is_last: bool
    ) -> Plan[Result]:
        """An update has the lease for each of its commits. A save that is made by hand has none."""
        run = run_of(config)
        lease = Lease(self._client._keeper, self._database, LEASE, self._lease_s)
        if run and (held := run.lease_for(self._client, lease)):
            if not held.fence:
                *saves, stamp = statements
                statements = [*_checks_of_lease(run), *saves, *self._id_row(), stamp]
            return write_under(held, statements, is_last)
        if update_of(config) and not run:
            return write_edit(lease, statements)
        return write(self._database, statements)

    def _id_row(self) -> list[Statement]:
        is_hashed = not is_plain(str(self._id))
        return self._inserts(*sql.ID_PLACE, "", [(RESUME, str(self._id))] * is_hashed)

    def delete(self) -> Plan[None]:
        self._hints.forget(self._database.name)
        yield from self._database.delete()

    def copy_to(self, target: "Thread") -> Plan[None]:
        try:
            yield from self._database.fork(target._database.name)
        except Rejected as error:
            if error.code == "NO_SUCH_DATABASE":
                return
            # Even a read creates a database. To delete that could erase a save made meanwhile.
            if error.code != "DATABASE_EXISTS" or not (yield from target._fill_from(self)):
                raise

    def _fill_from(self, source: "Thread") -> Plan[bool]:
        """Copies every row in one transaction, if this thread is empty."""
        if (yield from self._rows(sql.IS_IN_USE)):
            return False
        queries = [(f"SELECT * FROM {table}", ()) for table in sql.TABLES]
        tables = yield from or_empty(read(source._database, queries), [])
        stream = Stream(self._database)
        yield from stream.begin(read_only=False)
        try:
            for create in sql.SCHEMA:
                yield from stream.execute(create)
            if (yield from stream.execute(sql.IS_IN_USE)).rows:
                yield from stream.roll_back()
                return False
            for table, rows in zip(sql.TABLES, tables, strict=False):
                for some in _in_requests(rows):
                    for insert in inserts(f"REPLACE INTO {table} VALUES{{}}", [], some):
                        yield from stream.execute(insert)
        except Error:
            yield from stream.roll_back()
            raise
        yield from stream.commit()
        return True

    def keep_latest(self) -> Plan[None]:
        """Drops only what is older than what it saw, so a run may go on meanwhile."""
        drops: list[Statement] = []
        queries: list[Query] = [(sql.LATEST, ()), (sql.COMMANDS_BEFORE, [None])]
        rows, line = (yield from or_empty(read(self._database, queries), [])) or ([], [])
        # After a replay inside a subgraph, the root's latest names where that goes on from.
        named = next((self._unpack(*row[2:]).get("parents") for row in rows if not row[0]), None)
        behind = yield from self._behind_orphans(rows)
        for ns, latest, *packed in rows:
            kept = [(latest, *packed)]
            if ns:
                # It may be newer, if a run has gone on since.
                earlier = yield from self._rows((sql.BEFORE_THE_ROOTS, [ns]))
                if named and ns in named:
                    earlier += yield from self._rows((sql.METADATA, [ns, named[ns]]))
                if ns in behind:
                    earlier += yield from self._rows((sql.METADATA, [ns, behind[ns].id]))
                kept += sorted((row for row in earlier if row[0] < latest), reverse=True)
            oldest = first = kept[-1][0]
            if not ns:
                # Otherwise the orphans' root could pass for one that was pruned.
                oldest = min([oldest, *map(self._root_of, behind.values())])
            for kept_id, *metadata in kept:
                for channel in self._unpack(*metadata).get("counters_since_delta_snapshot") or ():
                    origin = yield from self._rows((sql.DELTA_ORIGIN, [ns, kept_id, channel]))
                    oldest = min([oldest, *(row[0] for row in origin)])
            if self._unpack(*packed).get("source") != "loop":
                drops += yield from self._note_of_last_step(ns)
            if not ns:
                drops += yield from self._keep_for_late_answers(line, oldest)
            drops += [(drop, [ns, oldest]) for drop in sql.DROP_BEFORE]
            drops += [(sql.UNLIST_BEFORE, [ns, first]), (sql.EXPECT_NO_BRANCH, [ns, latest])]
        try:
            if drops:
                yield from or_empty(self._database.batch([*drops, *sql.SWEEP]), [])
        except SqlError as error:
            if sql.THREAD_CHANGED in error.message:
                raise conflict() from None
            raise

    def _keep_for_late_answers(self, line: list[Row], oldest: str) -> Plan[list[Statement]]:
        """The turn's last answer may come again, and so may each `Command` since, and the answer to
        an edited question."""
        keeps, is_finished = list[Statement](), False
        while line:
            for (parent, *metadata), found in itertools.groupby(line, lambda it: it[:3]):
                if (source := self._unpack(*metadata).get("source")) == "input" or not parent:
                    return keeps
                is_finished |= source == "loop"
                # One that is stored in pieces is never compared with a later `Command`.
                packed = [it[3:] for it in found if it[3] and not it[3].startswith(sql.IN_PIECES)]
                rows = [CommandRow(**self._unpack(*it)) for it in packed]
                matters = any(
                    it.questions or not (it.is_only_update and is_finished) for it in rows
                )
                if parent < oldest and not is_finished:
                    keeps.append((sql.KEEP_QUESTIONS, ["", oldest, parent, False]))
                if parent < oldest and matters:
                    keeps.append((sql.KEEP_COMMANDS, ["", oldest, parent, is_finished]))
                if not all(it.is_only_update or it.is_correction for it in rows):
                    return keeps
            page = yield from self._rows((sql.COMMANDS_BEFORE, [line[-1][0]]))
            # A checkpoint that has been put again can be its own parent.
            line = [it for it in page if (it[0] or "") < line[-1][0]]
        return keeps

    def _note_of_last_step(self, ns: str) -> Plan[list[Statement]]:
        """Keeps the id that `_resuming.py` needs after an edit, since its checkpoint may go."""
        found = yield from self.find(self._config(ns, ""), {"source": "loop"}, None, 1)
        return [(sql.NOTE_LAST_STEP, [ns, dict(found.unread).get(ns)])]

    def _behind_orphans(self, latest: list[Row]) -> Plan[dict[str, Stored]]:
        """For each namespace whose latest checkpoint is an orphan, the one that it resumes from."""
        behind = {}
        for ns, checkpoint_id, *packed in latest:
            root = (self._unpack(*packed).get("parents") or {}).get("")
            if ns and root and (yield from self._rows((sql.WAS_NEVER_SAVED, [root]))):
                for orphan in (yield from self._read(sql.GET_ONE, [ns, checkpoint_id])).values():
                    behind[ns] = yield from self._before_orphans(orphan)
        return behind

    def _pack(self, value: object) -> tuple[str, bytes]:
        kind, data = self._serde.dumps_typed(value)
        return kind, zlib.compress(data)


def _checks_of_lease(run: Run) -> list[Statement]:
    if run.has_command:
        return [(sql.EXPECT_NO_DEATH, [LEASE])]
    return [(sql.EXPECT_DEATH, [LEASE])] if run.is_recovery else []


def _is_of_a_run(config: RunnableConfig) -> bool:
    return any(key.startswith("__pregel_") for key in config["configurable"])


def _revise(
    ns: str, checkpoint_id: str, versions: dict[str, str], packed: list[Value]
) -> tuple[Statement, list[Statement]]:
    """The revision has taken in any updates that an earlier release left as pending writes."""
    place: list[Value] = [ns, checkpoint_id]
    return (sql.REVISE_CHECKPOINT, [*place, _json(versions), *packed]), [
        (sql.DROP_WRITES, [*place, NULL_TASK_ID]),
        (sql.MARK_LAST_WRITE, place),
        (sql.EXPECT_NOT_PRUNED, place),
        (sql.EXPECT_NO_CHILD, [*place, NULL_TASK_ID, _json([*versions])]),
    ]


def _expect_to_hide_nothing(
    config: RunnableConfig, checkpoint_id: str, metadata: CheckpointMetadata
) -> list[Statement]:
    """A graph's checkpoint follows the latest that the graph has seen in its namespace.

    A checkpoint that was made by hand rests on no read, and is stored as it is.
    """
    ns, parent, source = namespace(config), get_checkpoint_id(config), metadata.get("source")
    latest: str | None
    if isinstance(parent, ReadId):
        latest = parent.latest
    elif parent and source == "loop" and _is_of_a_run(config):
        latest = parent
    elif not parent and _found_nothing(config, source):
        latest = None
    else:
        return []
    return _expect_latest(ns, checkpoint_id, latest, parent or None)


def _expect_latest(
    ns: str, checkpoint_id: str, latest: str | None, parent: str | None
) -> list[Statement]:
    if latest is not None and checkpoint_id < latest:
        message = (
            "the latest checkpoint is dated later than this one; is this machine's clock slow?"
        )
        raise Conflict(sql.THREAD_CHANGED, message)
    has_parent = [(sql.EXPECT_NOT_PRUNED, [ns, parent])] if parent else []
    return [*has_parent, (sql.EXPECT_LATEST, [ns, checkpoint_id, latest])]


def _found_nothing(config: RunnableConfig, source: str | None) -> bool:
    """Whether a checkpoint that has no parent rests on a read that found its namespace empty."""
    if source == "fork":
        return False
    if not namespace(config):
        return _is_of_a_run(config) or source == "update"
    # In a replay, a subgraph passes over the checkpoints that came later.
    return _is_of_a_run(config) and not config["configurable"].get("__pregel_replay_state")


def _refusal(error: SqlError, is_subgraphs: bool) -> Error | None:
    """What it means for the caller that one of a save's expectations has failed."""
    if sql.THREAD_CHANGED in error.message or (
        sql.NOT_LATEST in error.message and not is_subgraphs
    ):
        return conflict()
    if sql.RECOVERED in error.message:
        return Conflict(sql.THREAD_CHANGED, "another worker has already resumed this run")
    message = error.message.replace(sql.NOT_LATEST, "PARALLEL_SUBGRAPH")
    return next((Rejected(code, why) for code, why in _REFUSALS.items() if code in message), None)


def _json(value: object) -> str:
    return json.dumps(value, separators=(",", ":"))


def _in_requests(rows: list[Row]) -> Iterator[list[Row]]:
    """Runs of rows that each fit in a request."""
    start, size = 0, 0
    for end, row in enumerate(rows, 1):
        size += sum(len(value) for value in row if isinstance(value, str | bytes))
        if size >= _REQUEST_BYTES or end == len(rows):
            yield rows[start:end]
            start, size = end, 0


def _put_piece(piece: Piece) -> Statement:
    tip, base, packed = piece
    if base is None:
        return sql.PUT_FIRST_PIECE, [tip.digest, tip.size, packed]
    return sql.PUT_NEXT_PIECE, [tip.digest, base.digest, tip.size - base.size, packed]
