"""Shows that each check can fail: a real record is given one lie at a time, which its check must catch.

A forgery that finds nothing to work on counts as missed, because the run then never reached its case.
"""

import multiprocessing

import checks
from history import History, results
from record import errors, succeeded

PROCESSES = 4
FORGERIES = []
HONEST = None


def caught_by(check):
    def register(forgery):
        FORGERIES.append((forgery, check))
        return forgery

    return register


def missed(honest):
    """Each forgery works in a forked process, on a copy of the record that costs nothing to make."""
    global HONEST
    HONEST = honest
    with multiprocessing.get_context("fork").Pool(PROCESSES, maxtasksperchild=1) as pool:
        return list(filter(None, pool.map(why_missed, FORGERIES, chunksize=1)))


def why_missed(entry):
    forgery, check = entry
    already = set(check(HONEST))
    try:
        forgery(HONEST)
    except (StopIteration, LookupError):
        return f"{forgery.__name__}: the run has no such case"
    if not set(check(History(HONEST.entries))) - already:
        return f"{forgery.__name__}: {check.__name__} did not notice"


def find(h, kind, test=succeeded):
    """The latest such call, so that there is history before it."""
    return next(call for call in reversed(h.calls) if h.ops[call["op"]]["kind"] == kind and test(call))


def write(h, kind):
    """An acknowledged write, and its database's rows, which may be changed."""
    call = find(h, kind, lambda call: call["commits"] and succeeded(call))
    return call, h.final[h.db(call)]["log"]


def add_row(log, op, part=0):
    seq, mark, epoch, *_ = log[-1]
    log.append([seq + 1, mark + 1, epoch, op, part])


def remove_rows(log, op, part=None):
    log[:] = [row for row in log if row[3] != op or part not in (None, row[4])]


def head_read(h):
    call = find(h, "read", lambda call: results(call, "head") and h.db(call).startswith("busy"))
    return call, results(call, "head")[0][0]


@caught_by(checks.acknowledged_writes_stay)
def a_write_is_lost(h):
    call, log = write(h, "keyless")
    remove_rows(log, call["op"])


@caught_by(checks.acknowledged_writes_stay)
def a_database_is_corrupt(h):
    h.final["bulky-0"]["integrity"][0] = ["Page 7: never used"]


@caught_by(checks.nothing_seen_disappears)
def a_read_shows_a_commit_that_was_undone(h):
    head_read(h)[1][1] += 1


@caught_by(checks.nothing_seen_disappears)
def a_constraint_error_comes_from_a_commit_that_was_undone(h):
    call = find(h, "name", errors)
    remove_rows(h.final[h.db(call)]["log"], h.winner[h.ops[call["op"]]["name"]].op)


@caught_by(checks.nothing_seen_disappears)
def a_key_is_taken_by_a_commit_that_was_undone(h):
    call = find(h, "rival", lambda call: call["status"] == 400 and h.rows_of[h.ops[call["op"]]["rival"]])
    remove_rows(h.final[h.db(call)]["log"], h.ops[call["op"]]["rival"])


@caught_by(checks.reads_are_fresh)
def a_read_is_one_commit_behind(h):
    call, head = head_read(h)
    head[:2] = h.log[h.db(call)][h.highest_before("seq")(h.db(call), call["sent"]) - 1][:2]


@caught_by(checks.writes_are_serial)
def a_write_is_ordered_before_it_was_sent(h):
    call, log = write(h, "keyless")
    log[2][3] = call["op"]


@caught_by(checks.writes_are_serial)
def a_write_lands_in_another_database(h):
    add_row(h.final["sleepy-0"]["log"], write(h, "keyless")[0]["op"])


@caught_by(checks.snapshots_hold)
def a_snapshot_moves(h):
    results(find(h, "snapshot", lambda call: results(call, "same head")), "same head")[0][0][0] += 1


@caught_by(checks.writes_are_atomic)
def half_a_transaction_stays(h):
    call, log = write(h, "transaction")
    remove_rows(log, call["op"], part=1)


@caught_by(checks.writes_apply_once)
def a_keyless_write_applies_twice(h):
    call, log = write(h, "probe")
    add_row(log, call["op"])


@caught_by(checks.writes_apply_once)
def two_bodies_apply_under_one_key(h):
    call, log = write(h, "rival")
    add_row(log, h.ops[call["op"]]["rival"])


@caught_by(checks.repeats_get_the_first_reply)
def a_repeat_gets_another_reply(h):
    find(h, "twins", lambda call: sum(map(succeeded, h.calls_of[call["op"]])) > 1 and succeeded(call))["reply"] = ""


@caught_by(checks.repeats_get_the_first_reply)
def a_key_is_accepted_with_another_body(h):
    find(h, "misuse", lambda call: call["status"] == 400).update(status=200, reply="")


@caught_by(checks.refused_writes_never_apply)
def a_write_that_ran_is_called_not_executed(h):
    write(h, "keyless")[0].update(status=503, steps=[])


@caught_by(checks.refused_writes_never_apply)
def a_write_stays_after_its_constraint_error(h):
    call = find(h, "name", errors)
    add_row(h.final[h.db(call)]["log"], call["op"])


@caught_by(checks.a_look_settles_a_504)
def a_write_commits_long_after_its_504(h):
    write(h, "keyless")[0].update(status=504, steps=[], sent=0, done=1)


@caught_by(checks.lost_transactions_did_not_commit)
def a_lost_transaction_commits(h):
    call = find(h, "transaction", errors)
    add_row(h.final[h.db(call)]["log"], call["op"])


@caught_by(checks.blobs_are_intact)
def a_blob_changes(h):
    results(find(h, "read", lambda call: any(results(call, "blob"))), "blob")[0][0][3] = ""


@caught_by(checks.blobs_are_intact)
def a_deleted_blob_comes_back(h):
    call, _ = write(h, "shrink")
    h.final[h.db(call)]["blob seqs"].insert(0, [3])


@caught_by(checks.epochs_fence)
def a_fenced_owner_writes(h):
    next(final["log"] for final in h.final.values() if final["log"][-2][2] > 1)[-1][2] = 1


@caught_by(checks.epochs_fence)
def a_fenced_owner_answers(h):
    head_read(h)[1][2] = 0


@caught_by(checks.epochs_fence)
def two_nodes_own_one_epoch(h):
    h.descriptions.append(next(d for d in h.descriptions if d["owner"]) | {"owner": "another"})


@caught_by(checks.cut_off_owners_fall_silent)
def a_cut_off_owner_acknowledges(h):
    cut = next(fault for fault in h.faults if fault["kind"] == "cut_bucket")
    sight = next(
        s for s in h.sights
        if h.ops[s.call["op"]]["kind"] == "probe" and h.owner.get((s.db, s.epoch)) in cut["nodes"]
    )
    sight.call.update(sent=cut["in_force"] + 0.1, done=cut["in_force"] + 0.2)


def long_fault(h):
    return next(f for f in h.faults if f["kind"] not in checks.FLEET_WIDE and f["ended"] - f["began"] > 21)


def refuse_for_21_s(h, db, start):
    for call in h.calls:
        if h.db(call) == db and start < call["done"] < start + 21:
            call.update(status=503, steps=[])


@caught_by(checks.databases_come_back_soon)
def a_failover_takes_21_s(h):
    refuse_for_21_s(h, "busy-0", long_fault(h)["began"])


@caught_by(checks.databases_come_back_soon)
def an_outage_of_21_s_hides_behind_another_nodes_fault(h):
    """That fault comes 2.5 s in, so the outage would pass if it started the clock again."""
    start = long_fault(h)["began"] - 2.5
    struck = {node for fault in h.faults if start < fault["began"] < start + 21 for node in fault["nodes"]}
    probed = sorted({db for db, _, _ in checks.outages(h)})
    refuse_for_21_s(h, next(db for db in probed if not struck & h.owners_around(db, start - 2, start + 23)), start)


@caught_by(checks.requests_end_in_three_ways)
def a_request_ends_in_a_fourth_way(h):
    find(h, "probe").update(status=500, code="DAMAGED", steps=[])


@caught_by(checks.requests_end_in_three_ways)
def a_request_hangs(h):
    find(h, "read back")["done"] += 25


@caught_by(checks.batons_carry_on)
def a_stream_forgets_its_settings(h):
    results(find(h, "stream", lambda call: results(call, "foreign keys")), "foreign keys")[0][0][0] = 1


@caught_by(checks.batons_carry_on)
def a_lost_transaction_slips_into_autocommit(h):
    lost = find(h, "transaction", errors)
    h.calls.append(lost | {"sent": lost["sent"] + 1e-6, "steps": [["append", [[2, 2, 2]]]]})


@caught_by(checks.the_fleet_heals)
def a_node_never_comes_back(h):
    h.heals[0]["healed"] = False


@caught_by(checks.the_fleet_heals)
def a_drain_crashes(h):
    next(fault for fault in h.faults if fault["kind"] == "drain")["status"] = 101
