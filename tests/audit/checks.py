"""One check for each promise. Each takes a History and yields what is wrong with it."""

from bisect import bisect_right
from collections import defaultdict
from itertools import pairwise

from history import results
from record import errors, succeeded
from wire import NO_REPLY, NOT_SENT

FAILOVER_S = 20
READ_PROOF_S = 2
DRAIN_S = 25
# A node holds a request for 20 s. The rest is for the way there and back on a busy machine.
HOLD_S = 22
STATEMENT_S = 10
FLEET_WIDE = ("stall", "kill_all", "whole_bucket")


def acknowledged_writes_stay(h):
    """P1: every database can be read back whole, with every acknowledged write."""
    for db in sorted({op["db"] for op in h.ops.values()}):
        if h.final.get(db, {}).get("integrity") != [["ok"]]:
            yield f"{db} could not be read back, or is corrupt"
    for op in sorted(h.acknowledged):
        if not h.rows_of[op]:
            yield f"{op} was acknowledged and is gone"


def nothing_seen_disappears(h):
    """P2 and the gate: every row and constraint error that was shown is borne out by the final log."""
    for sight in h.sights:
        row = h.log.get(sight.db, {}).get(sight.seq)
        if not row or row.mark != sight.mark:
            yield f"{sight.call} showed ({sight.seq}, {sight.mark}), where the log has {row}"
    for call in h.calls:
        name = h.ops[call["op"]].get("name")
        if name and "SQLITE_CONSTRAINT" in errors(call) and name not in h.winner:
            yield f"{call} lost {name} to a write that is gone"
        rival = h.ops[call["op"]].get("rival")
        if rival and call["status"] == 400 and not h.rows_of[rival]:
            yield f"{call} lost its key to a write that is gone"


def reads_are_fresh(h):
    """P2: no reply shows less than anyone had been shown before its request was sent."""
    highest = h.highest_before("seq")
    for sight in h.sights:
        is_constraint = "SQLITE_CONSTRAINT" in errors(sight.call)
        if not is_constraint and sight.seq < (seen := highest(sight.db, sight.sent)):
            yield f"{sight.call} showed {sight.seq} after {seen} had been seen"


def writes_are_serial(h):
    """P2: each log is one unbroken history of requests that were sent, in an order that agrees with time."""
    highest = h.highest_before("seq")
    for db, log in h.log.items():
        for before, row in pairwise(log.values()):
            if row.seq != before.seq + 1 or row.mark <= before.mark:
                yield f"{db}: {row} follows {before}"
            if h.ops.get(row.op, {}).get("db") != db:
                yield f"{db}: nobody sent {row}"
            elif row.seq <= highest(db, h.first_sent(row.op)):
                yield f"{db}: {row} had been seen before it was sent"
    for id, op in h.ops.items():
        if "name" in op and h.rows_of[id] and h.winner[op["name"]].op != id:
            yield f"{op['name']} was taken twice"


def snapshots_hold(h):
    """A transaction that reads twice sees the same, or is told that it is lost."""
    for call in h.calls:
        for again in results(call, "same head"):
            first = [rows for other in h.calls_of[call["op"]] for rows in results(other, "head")]
            if again != first[-1]:
                yield f"{call} after {first[-1]}"


def writes_are_atomic(h):
    """P4: all that a request or a transaction wrote is there in one piece, or none of it is."""
    for id, op in h.ops.items():
        rows = h.rows_of[id][: op["parts"]]
        if rows and [(r.part, r.seq - rows[0].seq) for r in rows] != [(n, n) for n in range(op["parts"])]:
            yield f"{id} has {op['parts']} parts, and left {rows}"


def writes_apply_once(h):
    """However often a client repeats a key, or a node retries for a client that has none."""
    for id, op in h.ops.items():
        if len(h.rows_of[id]) > op["parts"]:
            yield f"{id} left {h.rows_of[id]}"
        if "rival" in op and h.rows_of[id] and h.rows_of[op["rival"]]:
            yield f"{id} and {op['rival']} both applied under one key"


def repeats_get_the_first_reply(h):
    """A key gets one reply, byte for byte, and with another body it is refused."""
    for id, op in h.ops.items():
        answered = [call for call in h.calls_of[id] if call["commits"] and call["status"] == 200]
        if op["kind"] == "misuse" and answered:
            yield f"{answered[0]} used the key of another request"
        # A COMMIT whose transaction was lost wrote nothing, so its key is not bound.
        if len({call["reply"] for call in answered if "TRANSACTION_LOST" not in errors(call)}) > 1:
            yield f"{id} got different replies: {answered}"


def refused_writes_never_apply(h):
    """A 503, a 429, a 4xx, an SQL error and a ROLLBACK all leave nothing."""
    for id in h.ops:
        calls = h.calls_of[id]
        may_have_run = any(call["commits"] and call["status"] in (200, 504, NO_REPLY) for call in calls)
        failed = any(error != "TRANSACTION_LOST" for call in calls for error in errors(call))
        if h.rows_of[id] and (failed or not may_have_run):
            yield f"{id} is in the log after {[(call['status'], errors(call)) for call in calls]}"


def a_look_settles_a_504(h):
    """A write that a read after its 504 does not find never appears."""
    sights = defaultdict(list)
    for sight in h.sights:
        if results(sight.call, "head"):
            sights[sight.db].append(sight)
    for id, op in h.ops.items():
        calls = [call for call in h.calls_of[id] if call["commits"]]
        statuses = {call["status"] for call in calls}
        if h.rows_of[id] and 504 in statuses and not statuses & {200, NO_REPLY}:
            told, row = max(call["done"] for call in calls), h.rows_of[id][0]
            if look := next((s for s in sights[op["db"]] if s.sent > told and s.seq < row.seq), None):
                yield f"{row} appeared after {calls[-1]} and then {look.call}"


def lost_transactions_did_not_commit(h):
    """A client that is told TRANSACTION_LOST starts again, so it must never be said of one that committed."""
    for call in h.calls:
        if "TRANSACTION_LOST" in errors(call) and h.rows_of[call["op"]]:
            yield f"{call}, yet the log has {h.rows_of[call['op']]}"


def blobs_are_intact(h):
    """A read finds as many blobs as the log says that there were, and the bytes that were stored."""
    at = lambda db, kind: [r.seq for r in h.log.get(db, {}).values() if h.ops.get(r.op, {}).get("kind") == kind]
    grown, shrunk = {db: at(db, "grow") for db in h.log}, {db: [0] + at(db, "shrink") for db in h.log}

    def expected(db, head):
        emptied = shrunk[db][bisect_right(shrunk[db], head) - 1]
        return [seq for seq in grown[db] if emptied < seq <= head]

    for db, final in h.final.items():
        if [seq for (seq,) in final["blob seqs"]] != expected(db, len(final["log"])):
            yield f"{db} ends with the blobs {final['blob seqs']}"
    for call in (call for call in h.calls if h.db(call) in h.log):
        for head, count, seq, digest in (row for rows in results(call, "blob") for row in rows):
            seqs = expected(h.db(call), head)
            if count != len(seqs) or seq not in seqs or digest != h.ops[h.log[h.db(call)][seq].op]["digest"]:
                yield f"{call}, where the blobs were {seqs}"


def epochs_fence(h):
    """P3: an epoch has one owner, and once a later one has been seen it neither writes nor answers."""
    highest = h.highest_before("epoch")
    for d in h.descriptions:
        if d["owner"] not in (None, h.owner.get((d["name"], d["epoch"]))):
            yield f"epoch {d['epoch']} of {d['name']} has two owners"
        if d["epoch"] < highest(d["name"], d["sent"]):
            yield f"{d} is of an epoch that was over"
    for db, log in h.log.items():
        for before, row in pairwise(log.values()):
            over = row.op in h.ops and row.epoch < highest(db, h.first_sent(row.op))
            if over or row.epoch < before.epoch:
                yield f"{db}: {row} was written by an epoch that was over"
    for sight in h.sights:
        if results(sight.call, "head") and sight.epoch < highest(sight.db, sight.sent):
            yield f"{sight.call} was answered by an epoch that was over"


def cut_off_owners_fall_silent(h):
    """P3: with no bucket an owner acknowledges no new write or strict read, and after 2 s no read at all."""
    for fault in (fault for fault in h.faults if fault["kind"] in ("cut_bucket", "stall")):
        for sight in h.sights:
            call = sight.call
            if not fault["in_force"] < sight.sent < sight.done < fault["ended"] or errors(call):
                continue
            if fault["kind"] == "stall" or h.owner.get((sight.db, sight.epoch)) in fault["nodes"]:
                needs_bucket = call["commits"] or call["strict"]
                if needs_bucket or sight.sent > fault["in_force"] + READ_PROOF_S:
                    yield f"{call} was answered during {fault}"


def outages(h):
    """Each gap between two acknowledged writes of a database that is being probed, as (db, from, to)."""
    probes = [call for call in h.calls if h.ops[call["op"]]["kind"] == "probe"]
    ends = min(call["sent"] for call in probes), max(call["sent"] for call in probes)
    times = {h.db(call): list(ends) for call in probes}
    for op in h.acknowledged:
        done = min(call["done"] for call in h.calls_of[op] if call["commits"] and succeeded(call))
        if h.ops[op]["db"] in times and ends[0] < done < ends[1]:
            times[h.ops[op]["db"]].append(done)
    return [(db, *gap) for db in times for gap in pairwise(sorted(times[db]))]


def longest_failover(h, db, start, end):
    """The clock starts again with each fault of the database's owner or successor, and does not run while no node could serve."""
    owners = h.owners_around(db, start, end)
    # One that nobody has asked about, such as a new one, may be on any node.
    faults = [f for f in h.faults if f["kind"] in FLEET_WIDE or not owners or owners.intersection(f["nodes"])]
    excused = [(f["began"], f["ended"] if f["kind"] in FLEET_WIDE else f["began"]) for f in faults]
    longest = 0
    for began, ended in sorted(excused):
        if began < end and ended > start:
            longest, start = max(longest, began - start), ended
    return max(longest, end - start)


def databases_come_back_soon(h):
    """P5: no database goes 20 s without taking a write."""
    for db, start, end in outages(h):
        if end - start > FAILOVER_S and longest_failover(h, db, start, end) > FAILOVER_S:
            yield f"{db} took no write from {start:.1f} to {end:.1f} s"


def requests_end_in_three_ways(h):
    """Answered, not executed or unknown, each with its code, and within the time that a node may hold it."""
    allowed = {(503, "RETRY"), (429, "OVERLOADED"), (504, "OUTCOME_UNKNOWN"), (NOT_SENT, None), (NO_REPLY, None)}
    sql_errors = {
        "name": {"SQLITE_CONSTRAINT", "SKIPPED"},
        "transaction": {"TRANSACTION_LOST"},
        "keyless transaction": {"TRANSACTION_LOST"},
        "snapshot": {"TRANSACTION_LOST"},
        "socket transaction": {"TRANSACTION_LOST"},
        "read-only": {"TRANSACTION_LOST", "SQLITE_READONLY"},
    }
    bad_input = {
        ("misuse", 400, "IDEMPOTENCY_KEY_REUSED"),
        ("rival", 400, "IDEMPOTENCY_KEY_REUSED"),
        ("keyless transaction", 400, "BATON_REUSED"),
        ("socket transaction", 400, "STREAM_CLOSED"),
    }
    freezes = [fault for fault in h.faults if fault["kind"] == "freeze"]
    for call in h.calls:
        kind, ending = h.ops[call["op"]]["kind"], (call["status"], call.get("code"))
        if call["status"] == 200:
            ran_too_long = kind == "scan" and call["done"] - call["sent"] > STATEMENT_S
            is_proper = set(errors(call)) <= ({"SQLITE_INTERRUPT"} if ran_too_long else sql_errors.get(kind, set()))
        else:
            is_proper = ending in allowed or (kind, *ending) in bad_input
        if not is_proper or (call["status"] in (429, 503) and not call["retry_after"]):
            yield f"{call} is none of the three"
        if call["done"] - call.get("turn_came", call["sent"]) > HOLD_S and not any(
            call["node"] in f["nodes"] and f["began"] < call["done"] and call["sent"] < f["ended"] for f in freezes
        ):
            yield f"{call} was held too long"


def batons_carry_on(h):
    """An open stream always gets a baton, keeps its settings, and never slips out of a lost transaction."""
    for call in h.calls:
        if call.get("baton_missing") or any(rows != [[0]] for rows in results(call, "foreign keys")):
            yield f"{call} lost its stream"
    for id, op in h.ops.items():
        if op["kind"] in ("transaction", "socket transaction"):
            answered = [call for call in h.calls_of[id] if call["status"] == 200]
            for before, call in pairwise(answered):
                if errors(before) and results(call, "append"):
                    yield f"{call} ran in a transaction that was lost"


def the_fleet_heals(h):
    """After each scene every node is ready again by itself, and SIGTERM ends a node cleanly within 25 s."""
    for heal in h.heals:
        if heal["dead"] or not heal["healed"]:
            yield f"{heal}"
    for fault in h.faults:
        if fault["kind"] == "drain" and (fault["status"] != 0 or fault["in_force"] - fault["began"] > DRAIN_S):
            yield f"{fault}"


CHECKS = [
    acknowledged_writes_stay,
    nothing_seen_disappears,
    reads_are_fresh,
    writes_are_serial,
    snapshots_hold,
    writes_are_atomic,
    writes_apply_once,
    repeats_get_the_first_reply,
    refused_writes_never_apply,
    a_look_settles_a_504,
    lost_transactions_did_not_commit,
    blobs_are_intact,
    epochs_fence,
    cut_off_owners_fall_silent,
    databases_come_back_soon,
    requests_end_in_three_ways,
    batons_carry_on,
    the_fleet_heals,
]
