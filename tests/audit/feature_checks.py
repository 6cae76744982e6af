"""The promises about schemas, large databases, exports, read-only transactions, sockets and tokens."""

import json
from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise

import wire
from clients import UNANSWERED
from history import results
from large import LARGE, ROWS

NO_VERDICT = {"RETRY", "OVERLOADED", "OUTCOME_UNKNOWN", wire.NOT_SENT, wire.NO_REPLY}
REFUSALS = {
    "none": "TOKEN_MISSING",
    "another fleet's": "TOKEN_INVALID",
    "altered": "TOKEN_INVALID",
    "expired": "TOKEN_EXPIRED",
    "another database's": "FORBIDDEN",
    "read-only": "FORBIDDEN",
}


def as_of(versions, head):
    """Of (seq, value) in order, the value that held when the log ended at `head`."""
    return versions[bisect_right(versions, head, key=lambda version: version[0]) - 1][1]


def schemas_follow_the_log(h):
    """A view, a table, its column and its index are all those of the last migration that the reader can see."""
    versions = {db: [(0, "schema")] + [(row.seq, row.op) for row, _ in h.rows(db, "migration")] for db in h.log}
    for call in (call for call in h.calls if h.db(call) in versions):
        for ((head, *parts),) in results(call, "shape"):
            if set(parts) != {version := as_of(versions[h.db(call)], head)}:
                yield f"{call}, where the schema was {version}"


def ballast_of(h):
    """Returns a function: the digests of a row of the large database, when its log ended at some head."""
    imported = next(op for op in h.ops.values() if op["kind"] == "ballast")
    versions = [[(0, digests)] for digests in imported["digests"]]
    for row, op in h.rows(LARGE, "rewrite"):
        versions[op["n"]].append((row.seq, op["digests"]))
    return lambda n, head: as_of(versions[n], head)


def a_large_database_reads_right(h):
    """Every row is as it was imported or last rewritten, whichever cache or layer it comes from."""
    ballast, scans = ballast_of(h), 0
    for call in h.calls if LARGE in h.log else ():
        for rows in results(call, "ballast"):
            is_scan = h.ops[call["op"]]["kind"] == "scan"
            scans += is_scan
            wrong = [row for row in rows if row[2] != ballast(row[1], row[0])[is_scan]]
            if wrong or len(rows) != (ROWS if is_scan else 1):
                yield f"{call['op']} read {len(rows)} rows, and wrongly {wrong}"
    if not scans:
        yield "no scan could be checked"


def exports_are_of_one_moment(h):
    """A whole file, exported or forked, is its database just after one transaction. As a sight, it is also fresh."""
    ballast, grown = ballast_of(h), defaultdict(list)
    for db in h.log:
        grown[db] = [[row.seq, op["digest"]] for row, op in h.rows(db, "grow")]
    shrunk = {db: [(0, 0)] + [(row.seq, row.seq) for row, _ in h.rows(db, "shrink")] for db in h.log}
    for export in (export for export in h.exports if export["status"] not in UNANSWERED):
        db, brief = export["db"], {key: value for key, value in export.items() if key != "ballast"}
        if export.get("integrity") != [["ok"]] or db not in h.log:
            yield f"{brief} is no sound file"
            continue
        head = export["head"][0]
        log, after = list(h.log[db].values())[:head], h.log[db].get(head + 1)
        if export["log"] != wire.digest(json.dumps(log).encode()):
            yield f"{brief} is not the start of the log"
        if after and after.op == log[-1].op:
            yield f"{brief} has half of {after.op}"
        if export["blobs"] != [blob for blob in grown[db] if as_of(shrunk[db], head) < blob[0] <= head]:
            yield f"{brief} has the wrong blobs"
        if db == LARGE and export["ballast"] != [[n, ballast(n, head)[0]] for n in range(ROWS)]:
            yield f"{brief} has the wrong ballast"


def the_bucket_verifies(h):
    """After every fault, and beside a running fleet, `roost verify` finds nothing damaged or missing."""
    (verification,) = h.entries["verification"]
    if verification["status"] != 0:
        yield f"{verification}"


def read_only_transactions_write_nothing(h):
    """Each write in one is refused, also after its owner has changed."""
    for id, op in h.ops.items():
        if op["kind"] == "read-only" and (h.rows_of[id] or any(results(call, "append") for call in h.calls_of[id])):
            yield f"{id} wrote: {h.calls_of[id]}"


def a_broken_stream_runs_nothing_more(h):
    """On a socket, what was sent behind a request that was refused or left in doubt is not executed."""
    for id, op in h.ops.items():
        if op["kind"] == "socket transaction":
            for before, call in pairwise(h.calls_of[id]):
                if before["code"] and call["status"] == 200:
                    yield f"{call} ran after {before}"


def tokens_allow_no_more_than_they_say(h):
    """Through any node, and whichever node owns the database by then."""
    for intrusion in h.intrusions:
        is_sql = intrusion["holder"] == "read-only" and "write" in intrusion["deed"]
        refusal = "SQLITE_READONLY" if is_sql else REFUSALS[intrusion["holder"]]
        if intrusion["outcome"] not in NO_VERDICT | {refusal} or h.rows_of[intrusion["op"]]:
            yield f"{intrusion} left {h.rows_of[intrusion['op']]}"


CHECKS = [
    schemas_follow_the_log,
    a_large_database_reads_right,
    exports_are_of_one_moment,
    the_bucket_verifies,
    read_only_transactions_write_nothing,
    a_broken_stream_runs_nothing_more,
    tokens_allow_no_more_than_they_say,
]
