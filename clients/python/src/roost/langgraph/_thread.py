"""The changes to one LangGraph thread, as plans."""

import json
import zlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any, TypeAlias

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    WRITES_IDX_MAP,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    get_checkpoint_id,
    get_serializable_checkpoint_metadata,
)
from langgraph.checkpoint.serde.types import INTERRUPT, RESUME

from .._databases import inserts, lacks_table, or_empty, read
from .._errors import Conflict, Error, Rejected, SqlError
from .._hrana import Row, Statement, Value
from .._plan import Plan
from .._stream import Stream
from . import _sql as sql
from ._pieces import HEAD_BYTES, INLINE_BYTES, Piece, Tips, cut
from ._reader import Reader, namespace
from ._run import require_watched, run_of
from ._stored import ReadId
from ._update import Update, update_of

_REQUEST_BYTES = 4 << 20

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
        row: list[Value] = [
            *(ns, checkpoint["id"], get_checkpoint_id(config)),
            _json({**versions, sql.REBUILT: rebuilt} if rebuilt else versions),
            *self._pack(get_serializable_checkpoint_metadata(config, metadata)),
            *self._pack({**checkpoint, "channel_values": {}}),
        ]
        expectations = _expect_no_rival(config, checkpoint["id"], metadata)
        if expectations and (parent := get_checkpoint_id(config)):
            expectations.append(_expect_known_results(ns, parent, None))
            if isinstance(parent, ReadId):
                expectations.append((sql.PUT_CHILDS_RUN, [ns, parent, parent.run]))
                expectations += _expect_no_rival_since_read(config, ns, parent)
        if expectations and rebuilt:
            expectations.append(_expect_known_writes(config, rebuilt))
        place, update = (self._database.name, ns), update_of(config) or Update()
        writes = update.writes.pop(place, [])
        if place in update.latest and not expectations:
            # It is an update's, and builds on no parent: a copy, or the first of its namespace.
            expectations.append(_expect_latest(ns, checkpoint["id"], update.latest[place], None))
        if ns and metadata.get("source") in ("input", "loop"):
            expectations += _expect_no_rival_at_root(config)
        held = {name: version for name, version in versions.items() if name in values}
        changed = {name: str(version) for name, version in new_versions.items() if name in values}

        def statements(known: Tips, is_whole: bool) -> tuple[list[Statement], Tips]:
            sent = held | changed if is_whole else changed
            unsent = {name: version for name, version in held.items() if name not in sent}
            channels: list[list[Value]] = []
            pieces: dict[tuple[str, str], Piece] = {}
            for name, version in sent.items():
                kind, data = self._serde.dumps_typed(values[name])
                head, digest = data, None
                if len(data) > INLINE_BYTES:
                    # A subgraph's channel usually starts as a copy of the root's.
                    previous = known.get((ns, name)) or known.get(("", name))
                    piece = pieces[ns, name] = cut(data[HEAD_BYTES:], previous)
                    head, digest = data[:HEAD_BYTES], piece.tip.digest
                channels.append([name, version, kind, head, digest])
            return [
                *writes,
                *map(_put_piece, pieces.values()),
                *inserts(sql.PUT_CHANNELS, [ns], channels),
                (sql.PUT_CHECKPOINT, row),
                *expectations,
                *([(sql.EXPECT_CHANNELS, [ns, _json(unsent)])] if unsent else []),
            ], {key: piece.tip for key, piece in pieces.items()}

        yield from self._save(statements)
        self._hints.note_saved(checkpoint["id"])
        update.latest[place] = checkpoint["id"]
        return self._config(ns, checkpoint["id"])

    def put_writes(
        self, config: RunnableConfig, writes: Sequence[tuple[str, Any]], task: str, path: str
    ) -> Plan[None]:
        rows: list[list[Value]] = [
            [WRITES_IDX_MAP.get(channel, index), channel, *self._pack(value)]
            for index, (channel, value) in enumerate(writes)
        ]
        ns, checkpoint_id = namespace(config), config["configurable"]["checkpoint_id"]
        batch: list[Statement] = []
        if results := {index: name for index, name, *_ in rows if name not in WRITES_IDX_MAP}:
            added = [ns, checkpoint_id, task, _json(results)]
            batch.append((sql.EXPECT_NO_CHILD, added))
            if isinstance(checkpoint_id, ReadId):
                batch.append((sql.PUT_WRITERS, [*added, checkpoint_id.run]))
        if _is_of_a_run(config):
            if isinstance(checkpoint_id, ReadId) or self._hints.was_saved(checkpoint_id):
                batch.append((sql.EXPECT_NOT_GONE, [ns, checkpoint_id]))
            if results:
                batch.append(_expect_known_results(ns, checkpoint_id, task))
            if isinstance(checkpoint_id, ReadId):
                batch += _expect_no_rival_since_read(config, ns, checkpoint_id)
            elif run := run_of(config):
                batch.append((sql.MARK_LAST_WRITE, [ns, checkpoint_id, run.id]))
            if isinstance(root := _root_checkpoint(config), ReadId):
                batch += _expect_no_rival_since_read(config, "", root)
            if any(name == INTERRUPT for name, _ in writes):
                batch += _expect_no_rival_at_interrupt(ns, checkpoint_id, task)
        batch += inserts(sql.PUT_WRITES, [ns, checkpoint_id, task, path], rows)
        if isinstance(checkpoint_id, ReadId) and (update := update_of(config)):
            update.writes.setdefault((self._database.name, ns), []).extend(batch)
        elif batch:
            # With no writes, this only claims the checkpoint for a run that resumes from it.
            yield from self._save(lambda *_: (batch, {}))

    def _save(self, statements: _Statements) -> Plan[None]:
        """One request, unless what it builds on has been deleted or pruned. Then it sends all."""
        name = self._database.name
        known, is_whole = self._hints.get(name), False
        while True:
            batch, tips = statements(known or {}, is_whole)
            try:
                yield from self._database.batch([*sql.SCHEMA, *batch] if known is None else batch)
            except SqlError as error:
                if sql.THREAD_CHANGED in error.message:
                    raise _conflict() from None
                is_gone = any(it in error.message for it in (sql.BASE_IS_GONE, sql.CHANNEL_IS_GONE))
                if is_whole or not (is_gone or lacks_table(error)):
                    raise
                self._hints.forget(name)
                known, is_whole = None, True
            else:
                self._hints.learn(name, tips)
                return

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
        rows = yield from self._rows(sql.LATEST)
        # After a replay inside a subgraph, the root's latest names where that goes on from.
        named = next((self._unpack(*row[2:]).get("parents") for row in rows if not row[0]), None)
        for ns, latest, *packed in rows:
            kept = [(latest, *packed)]
            if ns:
                # It may be newer, if a run has gone on since.
                earlier = yield from self._rows((sql.BEFORE_THE_ROOTS, [ns]))
                if named and ns in named:
                    earlier += yield from self._rows((sql.METADATA, [ns, named[ns]]))
                kept += sorted((row for row in earlier if row[0] < latest), reverse=True)
            oldest = first = kept[-1][0]
            for kept_id, *metadata in kept:
                for channel in self._unpack(*metadata).get("counters_since_delta_snapshot") or ():
                    origin = yield from self._rows((sql.DELTA_ORIGIN, [ns, kept_id, channel]))
                    oldest = min([oldest, *(row[0] for row in origin)])
            drops += [(drop, [ns, oldest]) for drop in sql.DROP_BEFORE]
            drops += [(sql.UNLIST_BEFORE, [ns, first]), (sql.EXPECT_NO_BRANCH, [ns, latest])]
        try:
            if drops:
                yield from or_empty(self._database.batch([sql.WRITERS, *drops, *sql.SWEEP]), [])
        except SqlError as error:
            if sql.THREAD_CHANGED in error.message:
                raise _conflict() from None
            raise

    def _pack(self, value: object) -> tuple[str, bytes]:
        kind, data = self._serde.dumps_typed(value)
        return kind, zlib.compress(data)


def _is_of_a_run(config: RunnableConfig) -> bool:
    return any(key.startswith("__pregel_") for key in config["configurable"])


def _root_checkpoint(config: RunnableConfig) -> str | None:
    """For a running subgraph, the checkpoint that the root graph is at."""
    root: str | None = config["configurable"].get("checkpoint_map", {}).get("")
    return root if namespace(config) and _is_of_a_run(config) else None


def _expect_no_rival(
    config: RunnableConfig, checkpoint_id: str, metadata: CheckpointMetadata
) -> list[Statement]:
    """Makes a run's save a compare-and-swap on the latest checkpoint, so that it hides no other's.

    A checkpoint that was made by hand rests on no read, and is stored as it is.
    """
    ns, parent, source = namespace(config), get_checkpoint_id(config), metadata.get("source")
    latest: str | None
    if isinstance(parent, ReadId):
        latest = parent.latest
    elif parent and source == "loop":
        latest = parent
    elif not parent and _found_nothing(config, source):
        latest = None
    else:
        return []
    return [_expect_latest(ns, checkpoint_id, latest, parent or None)]


def _expect_latest(
    ns: str, checkpoint_id: str, latest: str | None, parent: str | None
) -> Statement:
    if latest is not None and checkpoint_id < latest:
        message = (
            "the latest checkpoint is dated later than this one; is this machine's clock slow?"
        )
        raise Conflict(sql.THREAD_CHANGED, message)
    return sql.EXPECT_LATEST, [ns, checkpoint_id, latest, parent]


def _found_nothing(config: RunnableConfig, source: str | None) -> bool:
    """Whether a checkpoint that has no parent rests on a read that found its namespace empty."""
    if source == "fork":
        return False
    if not namespace(config):
        return _is_of_a_run(config) or source == "update"
    # In a replay, a subgraph passes over the checkpoints that came later.
    return _is_of_a_run(config) and not config["configurable"].get("__pregel_replay_state")


def _expect_no_rival_at_root(config: RunnableConfig) -> list[Statement]:
    """A subgraph may keep its state from run to run, so one that is overtaken must save no more."""
    if not (root := _root_checkpoint(config)):
        return []
    if not isinstance(root, ReadId):
        return [(sql.EXPECT_NONE_LATER, ["", root])]
    return [
        (sql.EXPECT_NONE_LATER, ["", root.latest]),
        *_expect_no_rival_since_read(config, "", root),
    ]


def _expect_known_results(ns: str, checkpoint_id: str, task: str | None) -> Statement:
    run, count = None, 0
    if isinstance(checkpoint_id, ReadId):
        run, results = checkpoint_id.run, checkpoint_id.results
        count = results.total() if task is None else results[task]
    return sql.EXPECT_KNOWN_RESULTS, [ns, checkpoint_id, task, run, count]


def _expect_known_writes(config: RunnableConfig, rebuilt: list[str]) -> Statement:
    """The parent's writes to these channels are the run's own, or were there when it read."""
    parent = get_checkpoint_id(config)
    run, seen = (parent.run, parent.written) if isinstance(parent, ReadId) else (None, [])
    count = sum(name in rebuilt for name in seen)
    return sql.EXPECT_KNOWN_WRITES, [namespace(config), parent, _json(rebuilt), run, count]


def _expect_no_rival_since_read(config: RunnableConfig, ns: str, read: ReadId) -> list[Statement]:
    """Refuses an overtaken run at its first write, which may hold its input."""
    # A subgraph that is tried again has read anew, but is no rival to its earlier attempt.
    writer = run.id if (run := run_of(config)) else read.run
    return [
        (sql.EXPECT_NOT_OVERTAKEN, [ns, read, read.run, read.latest]),
        (sql.EXPECT_LAST_WRITE, [ns, read, writer, read.last_write]),
        (sql.MARK_LAST_WRITE, [ns, read, writer]),
    ]


def _expect_no_rival_at_interrupt(ns: str, checkpoint_id: str, task: str) -> list[Statement]:
    """Nobody else has moved the thread on, nor answered the task, since the run read or saved."""
    if not isinstance(checkpoint_id, ReadId):
        return [(sql.EXPECT_NONE_LATER, [ns, checkpoint_id])]
    answers = [WRITES_IDX_MAP[RESUME], checkpoint_id.answers.get(task)]
    return [
        (sql.EXPECT_NONE_LATER, [ns, checkpoint_id.latest]),
        (sql.EXPECT_ANSWERS, [ns, checkpoint_id, task, *answers]),
    ]


def _conflict() -> Conflict:
    return Conflict(sql.THREAD_CHANGED, "someone else has changed the thread since it was read")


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
