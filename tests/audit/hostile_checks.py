"""What the record of a run of hostile.py must show, and for each check a lie that it must catch."""

import copy
from collections import defaultdict

from wire import NO_REPLY, NOT_SENT

BACK_SOON_S = 20
# A statement has 10 s. The rest is for a starved machine, and stays under the 20 s after which a node answers 504.
ANSWERED_WITHIN_S = 18
# In processor time, which a crowded machine does not stretch. SQL is to leave a shared thread after 10 ms.
SHARED_THREAD_CPU_S = 0.5
FORBIDDEN_ROWS = ["SQLITE_CONSTRAINT"] * 2
UNTOUCHED_SETTINGS = [[1, 0, 0, 1, 0, 0]]
CHECKS = []


def check(table, **lie):
    """The lie changes those fields in the last entry of that table."""

    def register(function):
        CHECKS.append((function, table, lie))
        return function

    return register


@check("death", culprit=None)
def no_node_ends_unbidden(record):
    yield from (death["words"] for death in record["death"] if not death["culprit"])


@check("scene", terms_lost=1)
def no_node_is_sealed(record):
    yield from (scene for scene in record["scene"] if scene["terms_lost"])


@check("attempt", status=403)
def bystanders_are_never_refused(record):
    """While nodes die they may have to try again."""
    for attempt in record["attempt"]:
        allowed = (200, 503, 504, NO_REPLY, NOT_SENT) if attempt["nodes_die"] else (200,)
        if attempt["status"] not in allowed:
            yield attempt


@check("turn", seconds=BACK_SOON_S + 1)
def bystanders_are_back_soon(record):
    yield from (turn for turn in record["turn"] if turn["seconds"] > BACK_SOON_S)


@check("turn", forbidden=[[], []])
def bystanders_get_their_own_answers(record):
    for turn in record["turn"]:
        n = turn["n"]
        seen = [turn[part] for part in ("settings", "insert", "forbidden", "ledger")]
        if seen != [UNTOUCHED_SETTINGS, [[n, 1, "honest"]], FORBIDDEN_ROWS, [[n, n * (n + 1) // 2, 1]]]:
            yield turn


@check("ledger", rows=[])
def acknowledged_writes_stay_and_no_others(record):
    written = defaultdict(list)
    for turn in record["turn"]:
        written[turn["db"]].append([turn["n"], 1, "honest"])
    yield from (ledger["db"] for ledger in record["ledger"] if ledger["rows"] != written[ledger["db"]])


@check("runaway", status=504)
def runaways_are_answered_in_time(record):
    yield from (one for one in record["runaway"] if one["status"] != 200 or one["seconds"] > ANSWERED_WITHIN_S)


@check("aftermath", still_running=1)
def runaways_stop(record):
    yield from (aftermath for aftermath in record["aftermath"] if aftermath["still_running"])


@check("aftermath", shared_cpu_s=SHARED_THREAD_CPU_S * 2)
def runaways_leave_the_shared_threads(record):
    yield from (aftermath for aftermath in record["aftermath"] if aftermath["shared_cpu_s"] > SHARED_THREAD_CPU_S)


@check("interruptions", unchanged=False)
def sql_that_is_cut_short_changes_nothing(record):
    yield from (one for one in record["interruptions"] if one["verdict"] != [["ok"]] or not one["unchanged"])


@check("comparison", ours="SQLITE_ERROR")
def functions_answer_as_stock_sqlites_do(record):
    yield from (one["sql"][-70:] for one in record["comparison"] if one["ours"] != one["stock"])


@check("file", status=500)
def a_file_is_refused_whole_or_can_be_used(record):
    for file in record["file"]:
        if not (file["status"] == 400 and file["unchanged"] or file["status"] == file["used"] == 200):
            yield file


@check("garbage", served=True)
def nothing_is_done_without_a_token(record):
    yield from (garbage for garbage in record["garbage"] if garbage["served"])


@check("remains", exported=500)
def hostile_databases_wake_export_and_delete(record):
    yield from (one for one in record["remains"] if {one["woken"], one["exported"], one["deleted"]} != {200})


@check("verify", status=1)
def the_bucket_verifies(record):
    yield from (verify["output"] for verify in record["verify"] if verify["status"])


@check("crashes", nodes_ended=5)
def quarantine_bounds_the_nodes_that_end(record):
    yield from (one for one in record["crashes"] if not 1 <= one["nodes_ended"] <= one["most"])


@check("hold", status=500)
def quarantine_holds_the_guilty_alone_until_lifted(record):
    yield from (hold for hold in record["hold"] if hold["status"] != hold["due"])


def judge(entries, skipped_tables):
    """A check fails too if its lie goes unnoticed, or if the run never reached its case."""
    record, passed = defaultdict(list, entries), True
    for function, table, lie in CHECKS:
        if table in skipped_tables:
            continue
        found = list(function(record))
        if not found and record[table]:
            doctored = copy.copy(record)
            doctored[table] = record[table][:-1] + [record[table][-1] | lie]
            found = [] if list(function(doctored)) else ["a doctored record passed"]
        elif not found:
            found = ["the run never came to it"]
        print(f"{'FAIL' if found else 'ok  '} {function.__name__}" + f": {len(found)}" * bool(found))
        for violation in found[:5]:
            print(f"       {violation!s:.900}")
        passed &= not found
    return passed
