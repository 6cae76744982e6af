"""The promises about whole databases. A deletion destroys the log that orders other writes, so here an order is searched for."""

from collections import defaultdict

from clients import UNANSWERED
from orders import PAIRS
from wire import NO_REPLY

# How long a request may go on after its node has died. No fault outlasts a client that has no key.
AFTERLIFE_S = 25
DONE = "done"
CHANGES = ("append", "transaction", "delete", "import", "fork")
ENDINGS = {
    "append": {"REPLY_DELETED"},
    "transaction": {"REPLY_DELETED", "TRANSACTION_LOST"},
    "describe": {"NO_SUCH_DATABASE"},
    "export": {"NO_SUCH_DATABASE"},
    "delete": {"NO_SUCH_DATABASE", "REPLY_DELETED"},
    "import": {"REPLY_DELETED"},
    "damaged import": {"BAD_FILE"},
    "fork": {"NO_SUCH_DATABASE", "DATABASE_EXISTS", "REPLY_DELETED"},
    "repeat": {"NO_SUCH_DATABASE", "REPLY_DELETED"},
}


def sent(order):
    return order["attempts"][0]["sent"]


def done(order):
    return order["attempts"][-1]["done"]


def deeds(order):
    """What an order must have done or may have, each with the times between which it did."""
    deed = order | {"from": sent(order), "until": done(order), "is_certain": True}
    is_answered = order["status"] not in UNANSWERED
    if is_answered and "error" not in order and order["kind"] in (*CHANGES, "look", "describe", "export"):
        yield deed
    is_refused_fork = order["kind"] == "fork" and order["status"] in (404, 409)
    doubts = [a["done"] + AFTERLIFE_S * (a["status"] == NO_REPLY) for a in order["attempts"] if a["status"] in (504, NO_REPLY)]
    if doubts and order["kind"] in CHANGES and (is_refused_fork or not is_answered):
        # Had a fork applied before its last copy was sent, that copy would have found its key.
        not_before = order["attempts"][-1]["sent"] if is_refused_fork else 0
        yield deed | dict(id=order["id"] + "?", until=max(doubts), status=None, is_certain=False, not_before=not_before)


def step(deed, stage, state, now):
    """The deed's next stage and the state after it, if it can take a step here. A list is None if there is no database."""
    kind, status, items = deed["kind"], deed["status"], state[deed["db"]]
    becomes = lambda items: (DONE, state | {deed["db"]: items})
    agrees = lambda items: deed.get("saw", items) is items or (items and list(items) == deed["saw"])
    if kind in ("look", "export"):
        return agrees(items) and becomes(items)
    if kind == "describe":
        return (status == 404) == (items is None) and becomes(items)
    if kind in ("append", "transaction"):
        items = (*(items or ()), deed["id"].rstrip("?"))
        return agrees(items) and becomes(items)
    if kind == "delete":
        return status != (200 if items is None else 404) and becomes(None)
    if kind == "import":
        return becomes((deed["id"].rstrip("?"),))
    # A fork reads its source at one moment, and makes its target at a later one.
    source = state[deed["source"]]
    if status in (404, 409):
        return (source is None if status == 404 else items is not None) and becomes(items)
    if stage is None:
        return source and (source, state)
    return items is None and now >= deed.get("not_before", 0) and becomes(stage)


def reachable(worlds, under_way, now):
    """A world is the pair's state, and how far each deed that is under way has got."""
    found, fresh = set(worlds), list(worlds)
    while fresh:
        state, stages = map(dict, fresh.pop())
        for id, deed in under_way.items():
            if stages.get(id) != DONE and (after := step(deed, stages.get(id), state, now)):
                world = tuple(after[1].items()), frozenset((stages | {id: after[0]}).items())
                if world not in found:
                    found.add(world)
                    fresh.append(world)
    return found


def first_impossible(pair, orders):
    events = [(deed[end], end, deed) for order in orders for deed in deeds(order) for end in ("from", "until")]
    worlds, under_way = {(tuple((db, None) for db in pair), frozenset())}, {}
    for now, end, deed in sorted(events, key=lambda event: event[:2]):
        id = deed["id"]
        if end == "from":
            under_way[id] = deed
            continue
        before, worlds = worlds, reachable(worlds, under_way, now)
        worlds = {(state, stages) for state, stages in worlds if (id, DONE) in stages or not deed["is_certain"]}
        worlds = {(state, frozenset(stage for stage in stages if stage[0] != id)) for state, stages in worlds}
        del under_way[id]
        if not worlds:
            return f"{deed} cannot follow {[state for state, _ in before][:3]}"


def orders_apply_once_at_one_moment(h):
    """All that was said of a pair fits one serial history, which ends in what was read back."""
    for pair in PAIRS:
        orders = [order for order in h.orders if order["db"] in pair]
        if why := first_impossible(pair, orders):
            yield why
        for db in pair:
            if "saw" not in (last := [order for order in orders if order["db"] == db][-1]):
                yield f"{db} could not be read back: {last}"


def orders_end_as_documented(h):
    """Only with their own refusals, and a damaged file always with one. A file has the bytes that were stored."""
    pads = {order["id"]: order.get("pad") for order in h.orders}
    for order in h.orders:
        refusal = order.get("error") or order["code"]
        if order["status"] in UNANSWERED:
            continue
        if refusal not in ENDINGS.get(order["kind"], ()) and (refusal or order["kind"] == "damaged import"):
            yield f"{order}"
        if order.get("integrity", [["ok"]]) != [["ok"]] or any(pads.get(id) != pad for id, pad in order.get("items", [])):
            yield f"{order} is a wrong file"


def keys_outlive_a_replacement(h):
    """A repeat gets the first reply, or is told that a deletion took it, if one can have."""
    by_id = {order["id"]: order for order in h.orders}
    for order in (order for order in h.orders if order["status"] not in UNANSWERED):
        first = by_id[order.get("of", order["id"])]
        if order["status"] == 410:
            deletions = (o for o in h.orders if (o["kind"], o["db"]) == ("delete", order["db"]) and o is not first)
            if not any(sent(first) < deed["until"] and deed["from"] < done(order) for o in deletions for deed in deeds(o)):
                yield f"{order} with no deletion"
        elif order.get("reply") != first.get("reply"):
            yield f"{order} after {first}"


def counts_never_start_again(h):
    """`epoch` and `txid` never fall, and a deletion, an import or a fork takes a `txid` and ends its epoch."""
    # A sleeping database is past the epoch that it names, and short of the next.
    value = lambda order, count: order[count] + 0.5 * (count == "epoch" and order.get("owner", "") is None)
    replaced = {"epoch": lambda epoch: int(epoch) + 0.5, "txid": lambda txid: txid + 1}
    by_db = defaultdict(list)
    for order in h.orders:
        by_db[order["db"]].append(order)
    for count, orders in ((count, orders) for count in ("epoch", "txid") for orders in by_db.values()):
        events = sorted([(sent(o), False, n) for n, o in enumerate(orders)] + [(done(o), True, n) for n, o in enumerate(orders)])
        least, least_when_sent = 0, {}
        for _, is_end, n in events:
            order = orders[n]
            if not is_end:
                least_when_sent[n] = least
            elif count in order and "error" not in order:
                if value(order, count) < least_when_sent[n]:
                    yield f"{order} where {count} was at least {least_when_sent[n]}"
                least = max(least, value(order, count))
            elif order["kind"] in ("delete", "import", "fork") and order["status"] == 200:
                least = max(least, replaced[count](least_when_sent[n]))


CHECKS = [
    orders_apply_once_at_one_moment,
    orders_end_as_documented,
    keys_outlive_a_replacement,
    counts_never_start_again,
]
