"""What is promised about faults that are partial or that last, and a forgery for each check."""

import checks
from doctored import caught_by
from record import succeeded

# A seal that a fault has caused can begin as it ends, when some nodes get through before others.
AFTERMATH_S = 5
# A wake is several round trips, so on a slow route it takes seconds though no request is late.
NOTICEABLE_S = 10


def chores(h):
    """Each as (op, from, to). One that was never answered ends when its client gave up."""
    for id, op in h.ops.items():
        if "chore" in op:
            answers = [call["done"] for call in h.calls_of[id] if succeeded(call)]
            yield op, h.first_sent(id), min(answers, default=max(call["done"] for call in h.calls_of[id]))


def chores_get_done_soon(h):
    """P5: within 20 s a database can also be made, read from cold pages, and written in bulk."""
    for op, start, end in chores(h):
        if checks.longest_failover(h, op["db"], start, end) > checks.FAILOVER_S + op.get("allowed_s", 0):
            yield f"{op['db']} could not {op['chore']} from {start:.1f} to {end:.1f} s"


def logged(h, fault, after_s=0):
    return [line for line in h.entries["line"] if fault["began"] < line["at"] < fault["ended"] + after_s]


def a_fault_of_the_whole_bucket_seals_nobody(h):
    """A takeover would only add to the trouble. A node that was struck itself may be sealed, of course."""
    for fault in (fault for fault in h.faults if fault["kind"] == "whole_bucket"):
        others = [f for f in h.faults if f["kind"] != "whole_bucket" and f["began"] < fault["ended"]]
        struck = {node for f in others if f["ended"] > fault["began"] for node in f["nodes"]}
        for line in logged(h, fault, AFTERMATH_S):
            if ("this term was sealed" in line["text"] or "giving up" in line["text"]) and line["node"] not in struck:
                yield f"{line} during {fault}"


def a_sick_node_says_so(h):
    """If a fault of its own kept a database waiting, the node has logged a warning or refused `/ready`."""
    waits = [(start, end) for _, start, end in [*checks.outages(h), *chores(h)]]
    for fault in (fault for fault in h.faults if fault["kind"] in ("gray", "whole_bucket")):
        if any(min(end, fault["ended"]) - max(start, fault["began"]) > NOTICEABLE_S for start, end in waits):
            said = [line for line in logged(h, fault, 1) if line["level"] != "INFO"]
            said += [no for no in h.entries["unready"] if fault["began"] < no["at"] < fault["ended"]]
            if not any(word["node"] in fault["nodes"] for word in said):
                yield f"nothing was said of {fault}"


def no_alarm_is_false(h):
    """No scene damages the bucket, so no node may say that it is damaged, and `verify` must pass it."""
    for line in h.entries["line"]:
        if line["level"] == "ERROR" and "damage" in line["text"]:
            yield f"{line}"
    for verification in h.entries["verification"]:
        if verification["status"] != 0:
            yield f"{verification}"


def every_fault_bites(h):
    """A scene whose meddling met no request has tested nothing."""
    for fault in h.faults:
        if fault.get("hits") == 0:
            yield f"{fault}"


CHECKS = [
    chores_get_done_soon,
    a_fault_of_the_whole_bucket_seals_nobody,
    a_sick_node_says_so,
    no_alarm_is_false,
    every_fault_bites,
]


def first(h, kind):
    return next(fault for fault in h.faults if fault["kind"] == kind)


def hold_up_a_chore(h, seconds):
    began = first(h, "gray")["began"]
    h.faults[:] = [fault for fault in h.faults if not began < fault["began"] < began + seconds]
    op = next(op for op, start, _ in chores(h) if start > began)
    for call in h.calls_of[op["id"]]:
        call.update(sent=began, done=began + seconds)


@caught_by(chores_get_done_soon)
def a_chore_takes_21_s(h):
    hold_up_a_chore(h, 21)


@caught_by(a_fault_of_the_whole_bucket_seals_nobody)
def a_node_is_sealed_as_the_bucket_heals(h):
    at = first(h, "whole_bucket")["ended"] + 1
    h.entries["line"].append(dict(node="n0", at=at, level="WARN", text="this term was sealed"))


@caught_by(a_sick_node_says_so)
def a_sick_node_keeps_quiet(h):
    hold_up_a_chore(h, 11)
    h.entries.update(line=[], unready=[])


@caught_by(no_alarm_is_false)
def a_node_cries_damage(h):
    h.entries["line"].append(dict(node="n0", at=1, level="ERROR", text="an object is damaged"))


@caught_by(no_alarm_is_false)
def verify_fails_a_sound_bucket(h):
    h.entries["verification"][0]["status"] = 1


@caught_by(every_fault_bites)
def a_meddling_meets_no_request(h):
    first(h, "gray")["hits"] = 0
