"""What can be asked of one database, as plans."""

import contextlib
import copy
import json
import math
import os
import struct
import sys
import uuid
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO, Literal, TypeAlias, get_args
from urllib.parse import urlencode

from . import _hrana as hrana
from ._errors import Error, NotExecuted, OutcomeUnknown, Rejected
from ._fleet import FIRST_PATIENCE_S, FIRST_PAUSE_S, MAX_DEADLINE_S, Call, Deadline, Fleet
from ._history import History, Point, fields
from ._hrana import Json, Result, Statement
from ._names import checked
from ._plan import FilePath, Plan, Reply, Sleep

if sys.platform == "linux":
    import fcntl

# A node holds a request for 20 s across a failover, so one that is silent for longer is stuck.
HOLD_PATIENCE_S = 25.0
# A long wait is made in steps, which no proxy takes for a dead connection.
WAIT_STEP_S = 20.0
_MISSING = ("NO_SUCH_DATABASE",)
_CHANGED = "DATABASE_CHANGED"
_PAGE_BYTES = 4096

LeaseState: TypeAlias = Literal["free", "held", "lapsed"]
Reads: TypeAlias = Literal["quick", "provisional", "strict"]


@dataclass(frozen=True)
class Description:
    """A database as the fleet sees it."""

    owner: str | None
    """A node's name, or None while the database sleeps."""
    epoch: int
    txid: int
    size_bytes: int


class Operations:
    # `strict` gains reads that trust no clock even through a node with `--quick-reads`. Off because
    # other nodes trust none anyway, and it makes each step of a transaction wait for the bucket.
    # See journal/witnessed-reads.md. `reads` gains reads that wait for no bucket, or one wait for a
    # transaction. Off because it promises less. See journal/provisional-steps.md.
    def __init__(self, fleet: Fleet, name: str, strict: bool, reads: Reads | None = None) -> None:
        if reads not in ((None, "strict") if strict else (None, *get_args(Reads))):
            raise ValueError(
                'reads is "quick", "provisional" or "strict", and must agree with strict'
            )
        self.name = checked(name)
        self._fleet = fleet
        self._path = f"/db/{name}"
        self._reads = "strict" if strict else reads
        self._headers: Mapping[str, str] = {}
        self._note_fence: Callable[[str | None], None] = lambda _: None

    def bearing(
        self, headers: Mapping[str, str], note_fence: Callable[[str | None], None] = lambda _: None
    ) -> "Operations":
        """The same database, with headers for each request that could change it."""
        bearer = copy.copy(self)
        bearer._headers, bearer._note_fence = headers, note_fence
        return bearer

    def _call(self, call: Call) -> Plan[Reply]:
        headers = {} if call.method == "GET" else self._headers
        response = yield from self._fleet.call(call._replace(headers=headers))
        self._note_fence(response.headers.get("Roost-Fence"))
        return response

    def take_lease(self, name: str, ttl_s: float) -> Plan[str]:
        return self._lease(
            {"name": name, "ttl": spell_time(ttl_s)}, MAX_DEADLINE_S, FIRST_PATIENCE_S
        )

    def renew_lease(
        self, name: str, fence: str, ttl_s: float, deadline_s: float = MAX_DEADLINE_S
    ) -> Plan[str]:
        """For no time, it releases. A silent node must leave time to try another."""
        patience_s = min(FIRST_PATIENCE_S, ttl_s / 6 or FIRST_PATIENCE_S)
        return self._lease(
            {"name": name, "ttl": spell_time(ttl_s), "fence": fence}, deadline_s, patience_s
        )

    def _lease(self, wish: Json, deadline_s: float, patience_s: float) -> Plan[str]:
        path, body = f"{self._path}/lease", json.dumps(wish).encode()
        call = Call(
            "POST", path, body, database=self.name, patience_s=patience_s, deadline_s=deadline_s
        )
        return str(json_of((yield from self._fleet.call(call)), "fence")["fence"])

    def lease_state(self, name: str) -> Plan[LeaseState]:
        call = Call("GET", f"{self._path}/lease?{urlencode({'name': name})}", answers=_MISSING)
        response = yield from self._call(call)
        state: LeaseState = (
            json_of(response, "state")["state"] if response.status == 200 else "free"
        )
        return state

    def pipeline(
        self,
        body: bytes,
        patience_s: float = FIRST_PATIENCE_S,
        deadline_s: float = MAX_DEADLINE_S,
        may_commit: bool = True,
        is_bulk: bool = False,
        key: str | None = None,
    ) -> Plan[Json]:
        path = f"{self._path}/v3/pipeline"
        call = Call(
            "POST",
            path,
            body,
            database=self.name,
            reads=self._reads,
            patience_s=patience_s,
            deadline_s=deadline_s,
            may_commit=may_commit,
            is_bulk=is_bulk,
            key=key,
        )
        response = yield from self._call(call)
        reply = json_of(response, "results")
        if (txid := response.headers.get("Roost-Txid", "")).isdecimal():
            reply["txid"] = int(txid)
        return reply

    def execute(self, statement: Statement) -> Plan[Result]:
        body = hrana.pipeline([hrana.execute(statement), hrana.CLOSE], None)
        return hrana.execute_result((yield from self.pipeline(body)))

    def batch(self, statements: Iterable[Statement]) -> Plan[list[Result]]:
        # A failure skips the COMMIT, and then closing the stream rolls back.
        steps: Sequence[Statement] = ["BEGIN", *statements, "COMMIT"]
        if any(map(hrana.ends_transaction, steps[:-1])):
            # Some of it would commit, and the failure of our own COMMIT would deny that.
            raise Rejected("BAD_BATCH", "a batch is one transaction; leave out COMMIT and ROLLBACK")
        body = hrana.pipeline([hrana.chain(steps), hrana.CLOSE], None)
        return hrana.chain_results((yield from self.pipeline(body)))[1:-1]

    def describe(self) -> Plan[Description | None]:
        return self._description(Call("GET", self._path, answers=_MISSING))

    def wait_for_change(self, after_txid: int, timeout_s: float) -> Plan[Description | None]:
        deadline = Deadline(timeout_s)
        while True:
            wait_s = max(0.0, min(WAIT_STEP_S, deadline.left_s()))
            path = f"{self._path}?after_txid={after_txid:d}&wait={spell_time(wait_s)}"
            patience_s = wait_s + FIRST_PATIENCE_S
            found = yield from self._description(
                Call("GET", path, answers=_MISSING, patience_s=patience_s, is_bulk=True)
            )
            if found is None or found.txid > after_txid or deadline.left_s() <= 0:
                return found
            # A node of an earlier release answers at once.
            yield Sleep(FIRST_PAUSE_S)

    def _description(self, call: Call) -> Plan[Description | None]:
        response = yield from self._call(call)
        if response.status != 200:
            return None
        found = response.json()
        return Description(found["owner"], found["epoch"], found["txid"], found["size_bytes"])

    def delete(self) -> Plan[bool]:
        response = yield from self._call(Call("DELETE", self._path, answers=_MISSING))
        return response.status == 200 and bool(json_of(response, "name"))

    def delete_at(self, txid: int) -> Plan[bool]:
        """Returns False, and deletes nothing, if the database is there and has another `txid`."""
        call = Call("DELETE", f"{self._path}/txid/{txid}", answers=(*_MISSING, _CHANGED))
        try:
            response = yield from self._call(call)
        except Rejected as error:
            if error.code != "NOT_FOUND":
                raise
            # In a rolling deploy, a proxy may have sent a copy to a newer node first.
            message = "a node is too old for a conditional deletion; upgrade every node"
            raise OutcomeUnknown(error.code, message) from error
        if response.status == 200:
            return bool(json_of(response, "name"))
        return bool(response.json()["code"] != _CHANGED)

    def history(self) -> Plan[History]:
        response = yield from self._call(Call("GET", f"{self._path}/history"))
        return History.of(json_of(response, "oldest"))

    def restore(self, to: Point) -> Plan[int]:
        path, body = f"{self._path}/restore", json.dumps(fields(to)).encode()
        call = Call("POST", path, body, patience_s=HOLD_PATIENCE_S, is_bulk=True)
        return int(json_of((yield from self._call(call)), "txid")["txid"])

    def fork(self, to: str, as_of: Point | None = None) -> Plan[None]:
        body = json.dumps({"to": checked(to), **fields(as_of)}).encode()
        path = f"{self._path}/fork"
        call = Call("POST", path, body, patience_s=HOLD_PATIENCE_S, is_bulk=True, changes=to)
        json_of((yield from self._call(call)), "name")

    def export_file(self, path: FilePath, as_of: Point | None = None) -> Plan[None]:
        if log := _log_beside(Path(path)):
            message = f"SQLite would apply {log} to the new file; remove it, or choose another name"
            raise Rejected("BAD_FILE", message)
        # A part of a database must never lie where a whole one is expected.
        partial = Path(f"{os.fspath(path)}.{uuid.uuid4().hex[:8]}.partial")
        source = f"{self._path}/file"
        if as_of is not None:
            source += f"?{urlencode(fields(as_of))}"
            # An older node refuses this, where it would ignore the query and give the latest state.
            try:
                yield from self.history()
            except Error as error:
                # The state that is wanted may not need what is damaged.
                if error.code != "DAMAGED":
                    raise
        try:
            with partial.open("x+b") as sink:
                response = yield from self._call(
                    Call("GET", source, sink=sink, patience_s=HOLD_PATIENCE_S, is_bulk=True)
                )
                if not _is_whole_export(sink, response):
                    raise NotExecuted("HTTP_200", f"{response.url} gave no whole database")
                sink.flush()
                os.fsync(sink.fileno())
            partial.replace(path)
        finally:
            partial.unlink(missing_ok=True)

    def import_file(self, path: FilePath) -> Plan[None]:
        if log := _log_beside(Path(path).resolve()):
            advice = "make a whole copy with VACUUM INTO, and import that"
            raise Rejected("BAD_FILE", f"part of the database is in {log}; {advice}")
        if _may_have_a_log_elsewhere(Path(path)):
            why = "it is in WAL mode, and its log may be beside another hard link or name of it"
            advice = "make a whole copy with VACUUM INTO, under the name that its program uses"
            raise Rejected("BAD_FILE", f"{why}; {advice}")
        with Path(path).open("rb") as file:
            if _is_locked(file, only_to_write=True):
                why = "a program is writing to it, so it may hold part of a transaction"
                raise Rejected("BAD_FILE", f"{why}; make a whole copy with VACUUM INTO")
            # Enough to check any file but one with very slow indexes. It doubles with each try.
            patience_s = HOLD_PATIENCE_S + 10 * os.fstat(file.fileno()).st_size / (16 << 20)
            call = Call("PUT", f"{self._path}/file", file, patience_s=patience_s, is_bulk=True)
            json_of((yield from self._call(call)), "name")


def spell_time(seconds: float) -> str:
    return f"{math.ceil(seconds * 1000)}ms"


def json_of(response: Reply, field: str) -> Json:
    """A node's has this field. A proxy's own page can come with a 200 too."""
    with contextlib.suppress(ValueError):
        reply = response.json()
        if isinstance(reply, dict) and field in reply:
            return reply
    raise OutcomeUnknown("HTTP_200", f"the reply from {response.url} is not Roost's")


def _is_whole_export(file: BinaryIO, response: Reply) -> bool:
    """A proxy may drop the length. If `Roost-Size` is gone too, the file's header must do."""
    size = file.seek(0, os.SEEK_END)
    if "Roost-Size" in response.headers:
        return response.headers["Roost-Size"] == str(size)
    if size == 0:
        return "Roost-Txid" in response.headers and response.headers.get("Content-Length") == "0"
    file.seek(0)
    header = file.read(100)
    # SQLite believes the number of pages only if these two counters agree.
    pages = int.from_bytes(header[28:32]) if header[24:28] == header[92:96] else 1
    is_sqlite = header.startswith(b"SQLite format 3\0") and size % _PAGE_BYTES == 0
    return is_sqlite and size >= pages * _PAGE_BYTES


def _log_beside(file: Path) -> Path | None:
    """A log that SQLite keeps beside `file`, and counts as part of it."""
    for log in (Path(f"{file}-wal"), Path(f"{file}-journal")):
        with contextlib.suppress(FileNotFoundError), log.open("rb") as opened:
            # SQLite itself ignores one that is empty, or whose start has been cleared.
            if opened.read(1).strip(b"\0"):
                return log
    return None


def _may_have_a_log_elsewhere(file: Path) -> bool:
    with file.open("rb") as opened:
        header = opened.read(20)
        is_in_use = _is_locked(opened)
    is_in_wal_mode = header.startswith(b"SQLite format 3\0") and header[19:] == b"\2"
    # A connection in WAL mode keeps a lock on the file, and a log beside the name that it opened.
    has_another_name = is_in_use and not Path(f"{file.resolve()}-wal").exists()
    return is_in_wal_mode and (has_another_name or file.stat().st_nlink > 1)


def _is_locked(file: BinaryIO, *, only_to_write: bool = False) -> bool:
    """Whether another process has a lock on `file`. False where that cannot be asked."""
    if sys.platform != "linux":
        return False
    flock, rival = struct.Struct("hhqqi4x"), fcntl.F_RDLCK if only_to_write else fcntl.F_WRLCK
    with contextlib.suppress(OSError):
        found = fcntl.fcntl(file, fcntl.F_GETLK, flock.pack(rival, os.SEEK_SET, 0, 0, 0))
        return bool(flock.unpack(found)[0] != fcntl.F_UNLCK)
    return False
