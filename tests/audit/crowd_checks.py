"""The promises about crowds, and a lie for each."""

from collections import defaultdict

from doctored import caught_by, find
from history import results
from record import errors, succeeded

# A request has 20 s, and may wait for half of what is left of them at the owner.
LEAST_WAIT_S = 9
# These limits are of memory, and the rest of the load can reach them.
TOO_MANY_COMMITS = "commits"


def a_crowd_waits_and_is_not_refused(h):
    """A request is refused for the length of a queue only when its time is running out."""
    for call in h.calls:
        if h.ops[call["op"]]["kind"] == "crowd" and call["status"] == 429:
            if call["done"] - call["sent"] < LEAST_WAIT_S and TOO_MANY_COMMITS not in call["message"]:
                yield f"{call} was refused early"


def a_crowd_lets_its_transaction_end(h):
    """A transaction's steps pass those who are waiting for it. So it commits, unless its epoch ends first."""
    for id, op in h.ops.items():
        if op.get("holds_up_a_crowd") and id not in h.acknowledged:
            epochs = {rows[0][2] for call in h.calls_of[id] for rows in results(call, "head")}
            if any(row.epoch in epochs for row, _ in h.rows(op["db"], "crowd")):
                yield f"{id} ended with {[(call['status'], errors(call)) for call in h.calls_of[id]]}"


def routes_name_the_node_that_answered(h):
    """`Roost-Route` has two tags. The first stands for one node, through all of its restarts."""
    tags = defaultdict(set)
    for call in (call for call in h.calls if "route" in call):
        if len(call["route"]) == 2:
            tags[call["node"]].add(call["route"][0])
        else:
            yield f"{call} has no route"
    if not sum(map(len, tags.values())) == len(set().union(*tags.values())) == len(tags):
        yield f"the nodes had the tags {dict(tags)}"


CHECKS = [a_crowd_waits_and_is_not_refused, a_crowd_lets_its_transaction_end, routes_name_the_node_that_answered]


@caught_by(a_crowd_waits_and_is_not_refused)
def one_of_a_crowd_is_refused_at_once(h):
    call = find(h, "crowd")
    call.update(status=429, message="Too many requests", steps=[], done=call["sent"] + 2)


@caught_by(a_crowd_lets_its_transaction_end)
def a_commit_waits_behind_the_crowd_until_it_is_lost(h):
    is_its_commit = lambda call: h.ops[call["op"]].get("holds_up_a_crowd") and call["commits"] and succeeded(call)
    find(h, "transaction", is_its_commit)["steps"] = [["plain", "TRANSACTION_LOST"]]


@caught_by(routes_name_the_node_that_answered)
def a_route_names_another_node(h):
    call = find(h, "crowd")
    call["route"] = find(h, "crowd", lambda other: succeeded(other) and other["node"] != call["node"])["route"]
