"""What is promised to a tenant beside greedy ones, and a forgery for each check."""

import copy

import checks
from doctored import caught_by, find
from record import errors

# What a fault costs may be felt for this long after it: a failover, and the databases' way back.
AFTERMATH_S = 25
RULED = [(403, "TENANT_SUSPENDED"), (429, "RATE_LIMITED")]


def is_calm(h, call):
    return h.db(call).startswith("calm.")


def is_near_a_fault(h, began, ended):
    return any(fault["began"] < ended and began < fault["ended"] + AFTERMATH_S for fault in h.faults)


def the_calm_are_not_refused(h):
    """P6: a tenant that asks for little gets no 429 and is never short of memory."""
    for call in h.calls:
        if is_calm(h, call) and (call["status"] == 429 or "SQLITE_NOMEM" in errors(call)):
            yield f"{h.db(call)}: {call}"


def the_calm_can_move_files(h):
    """P6: nor are its small exports, imports and forks refused."""
    for transfer in h.entries["transfer"]:
        if transfer["status"] == 429:
            yield f"{transfer}"


def only_faults_fail_the_calm(h):
    """P6: without a fault it gets no 503 or 504 either, and loses no transaction."""
    for call in [call for call in h.calls if is_calm(h, call)] + h.entries["transfer"]:
        has_failed = call["status"] in (503, 504) or "steps" in call and "TRANSACTION_LOST" in errors(call)
        if has_failed and not is_near_a_fault(h, call["sent"], call["done"]):
            yield f"{call}"


def requests_end_as_documented(h):
    """In one of the usual three ways, or by a rule that an operator has made for the greedy tenant."""
    is_ruled = lambda call: not is_calm(h, call) and (call["status"], call.get("code")) in RULED
    unruled = copy.copy(h)
    unruled.calls = [call for call in h.calls if not is_ruled(call)]
    return checks.requests_end_in_three_ways(unruled)


def overload_seals_nobody(h):
    """A node that no fault has struck lately keeps its term, however busy it is."""
    for line in h.entries["line"]:
        if "this term was sealed" in line["text"] or "giving up" in line["text"]:
            its_faults = [fault for fault in h.faults if line["node"] in fault["nodes"]]
            if not any(fault["began"] < line["at"] < fault["ended"] + AFTERMATH_S for fault in its_faults):
                yield f"{line}"


def memory_stays_within_its_limit(h):
    """No process ever had more resident than its `--memory-mb`."""
    for peak in h.entries["memory"]:
        if peak["mib"] > peak["limit"]:
            yield f"{peak}"


def rules_hold(h):
    """What the scenes of quotas and tokens have asked, and what they were told."""
    for finding in h.entries["rule"]:
        if not finding["holds"]:
            yield f"{finding}"


CHECKS = [
    the_calm_are_not_refused,
    the_calm_can_move_files,
    only_faults_fail_the_calm,
    requests_end_as_documented,
    overload_seals_nobody,
    memory_stays_within_its_limit,
    rules_hold,
]


@caught_by(the_calm_are_not_refused)
def a_calm_write_is_refused(h):
    find(h, "probe")["status"] = 429


@caught_by(the_calm_can_move_files)
def a_calm_transfer_is_refused(h):
    h.entries["transfer"][0]["status"] = 429


@caught_by(only_faults_fail_the_calm)
def a_calm_write_is_left_in_doubt_before_any_fault(h):
    next(call for call in h.calls if is_calm(h, call))["status"] = 504


@caught_by(requests_end_as_documented)
def the_calm_tenant_is_told_that_it_is_suspended(h):
    find(h, "probe").update(status=403, code="TENANT_SUSPENDED")


@caught_by(overload_seals_nobody)
def a_busy_node_is_sealed(h):
    """Long after its last fault."""
    at = max(fault["ended"] for fault in h.faults) + AFTERMATH_S + 1
    h.entries["line"].append(dict(node="n0", at=at, level="WARN", text="this term was sealed"))


@caught_by(memory_stays_within_its_limit)
def a_node_outgrows_its_memory(h):
    h.entries["memory"][0]["mib"] += h.entries["memory"][0]["limit"]


@caught_by(rules_hold)
def a_weak_token_is_obeyed(h):
    h.entries["rule"][0]["holds"] = False
