"""The checks of past.py. Each yields, for each case, whether it held and the line of the record that it is about. Each has a lie that it must catch."""
import bisect, collections, copy, functools, math, re
from collections.abc import Callable, Iterator
from typing import NamedTuple

from load import RETRY

Cases = Iterator[tuple[bool, dict]]
EXPORTS, CLOCK_SLACK_S, DELETION_S = ("export", "bucket_export", "final"), 0.01, 15 * 60
DOUBT_MARGIN_S = 4
NOT_KEPT = ("HISTORY_EXPIRED", "NO_HISTORY")


class Life(NamedTuple):
    txid: int
    made: float
    ended: float


class Record:
    def __init__(self, lines: list[dict]) -> None:
        self.kinds, self.commits = collections.defaultdict(list), collections.defaultdict(list)
        for e in {e.get("op", -k - 1): e for k, e in enumerate(lines)}.values():  # Of a request's copies, the last.
            self.kinds[e["kind"]].append(e)
        outputs = {e["of"]: e["output"] for e in self.kinds["unpack"]}
        for e in self.kinds["bucket_export"]:
            e |= {"message": outputs[e["op"]], "code": "HISTORY_EXPIRED" if re.search("is not kept|keeps no earlier states", outputs[e["op"]]) else None}
        self.retain_s = self.kinds["load"][0]["retain_s"]
        self.births, self.deaths = {e["to"]: e for e in self.done("fork")}, {e["db"]: e for e in self.kinds["delete"]}
        self.makers = {e["state"]: e for e in self.done("write", "import")}
        for e in sorted(self.done("write", "import", "restore"), key=txid_of):
            self.commits[e["db"]].append(e)

    def done(self, *kinds: str) -> list[dict]:
        return [e for kind in kinds for e in self.kinds[kind] if e["status"] == 200]

    def states_at(self, db: str, txid: int) -> set[int]:
        """It is one of several if a restore or a fork named it by a time at which commits were in flight."""
        k = bisect.bisect_right(self.commits[db], txid, key=txid_of)
        e = self.commits[db][k - 1] if k else self.births.get(db)
        return set() if e is None else {e["state"]} if "state" in e else self.states_asked(e)

    def states_between(self, db: str, since: float, until: float, below: float = math.inf) -> set[int]:
        commits = [e for e in self.commits[db] if txid_of(e) < below]
        least = max((txid_of(e) for e in commits if e["t1"] < since), default=-1)
        return self.states_at(db, least).union(*(self.states_at(db, txid_of(e)) for e in commits if txid_of(e) > least and e["since"] < until))

    def states_asked(self, e: dict) -> set[int]:
        point = e["point"]
        if "txid" in point:
            return self.states_at(e["db"], point["txid"])
        since, until = (point["at"] - CLOCK_SLACK_S, point["at"] + CLOCK_SLACK_S) if point else (e["since"], e["t1"])
        return self.states_between(e["db"], since, until, txid_of(e) if e["kind"] == "restore" else math.inf)

    @functools.cache
    def rows_of(self, state: int) -> list[list]:
        rows = {}
        while e := self.makers.get(state):
            for slot, body in e.get("stores") or [(slot, None) for slot in e["removes"]]:
                rows.setdefault(slot, body)
            state = e["kind"] == "write" and parent_of(e) != state and parent_of(e)
        return sorted([slot, body] for slot, body in rows.items() if body)

    def shows(self, e: dict, states: set[int]) -> bool:
        return any(e["got"][:2] == [[["ok"]], [[state]]] and e["got"][2] == self.rows_of(state) for state in states)

    def may_be_deleted(self, db: str, by: float) -> bool:
        return db in self.deaths and self.deaths[db]["since"] < by

    def life_of(self, e: dict) -> Life:
        """A state ends when the next commit was first sent, which is no later than when it stopped being the latest."""
        point, commits = e["point"], self.commits[e["db"]]
        if "at" in point:
            txid = max((txid_of(c) for c in commits if c["t1"] <= point["at"] - CLOCK_SLACK_S), default=-1)
            return Life(txid, max((c["since"] for c in commits if c["t1"] <= point["at"]), default=-math.inf), point["at"])
        made = max((c["since"] for c in commits if txid_of(c) <= point["txid"]), default=-math.inf)
        return Life(point["txid"], made, max(made, next((c["since"] for c in commits if txid_of(c) > point["txid"]), math.inf)))

    def refusals(self) -> Iterator[dict]:
        """An extent refuses the last state that had ended before its oldest."""
        yield from (e for kind in (*EXPORTS, "restore", "fork") for e in self.kinds[kind] if e["code"] in NOT_KEPT)
        for e in self.done("extent"):
            commits = self.commits[e["db"]]
            if (k := bisect.bisect_right(commits, ends_of(e)[0], key=txid_of)) >= 2:
                yield e | {"point": {"txid": txid_of(commits[k - 2])}}

    def is_time_in_doubt(self, e: dict) -> bool:
        """A sealer cannot tell a stalled write from a hidden pause, so the manual lets it refuse the times of a fault."""
        is_near = lambda fault: fault["t0"] - DOUBT_MARGIN_S <= e["point"]["at"] <= fault["t1"] + DOUBT_MARGIN_S
        return "A clock may have been wrong" in (e.get("message") or "") and any(map(is_near, self.kinds["fault"]))

    def may_have_gone(self, e: dict) -> bool:
        """Whether the state that was asked for may have expired or been deleted. An upgrade excuses nothing."""
        return self.may_be_deleted(e["db"], e["t1"]) or bool(e["point"]) and self.life_of(e).ended < e["t1"] - self.retain_s


def ends_of(extent: dict) -> tuple[int, int]:
    return extent["got"][0]["oldest"]["txid"], extent["got"][0]["newest"]["txid"]


def txid_of(e: dict) -> int:
    return e["txid"] if e["kind"] == "write" else e["got"][0]["txid"]


def parent_of(write: dict) -> int | None:
    return None if any(isinstance(got, str) for got in write["got"]) else write["got"][1][0][0]


def writes_follow_the_state_before(r: Record) -> Cases:
    """So no commit is lost, and a restore or a fork has applied once, with the state that it named."""
    for db, commits in r.commits.items():
        for before, e in zip([None, *commits], commits):
            is_alone = before is None or txid_of(before) < txid_of(e) and before["since"] < e["t1"]
            yield is_alone and (e["kind"] != "write" or parent_of(e) in r.states_at(db, txid_of(e) - 1)), e


def exports_are_as_it_was_seen(r: Record) -> Cases:
    return ((r.shows(e, r.states_asked(e)), e) for e in r.done(*EXPORTS))


def nothing_expires_early(r: Record) -> Cases:
    return ((r.may_have_gone(e), e) for e in r.refusals())


def all_else_is_answered(r: Record) -> Cases:
    for e in (e for kind in (*EXPORTS, "restore", "fork", "write", "import", "describe", "extent", "delete") for e in r.kinds[kind]):
        yield e["status"] == 200 or e["code"] in NOT_KEPT or r.is_time_in_doubt(e) or e["status"] == 404 and e["kind"] != "delete" and r.may_be_deleted(e["db"], e["t1"]), e


def forks_outlive_their_sources(r: Record) -> Cases:
    for e in r.kinds["final"]:
        if e["db"] in r.births and r.may_be_deleted(r.births[e["db"]]["db"], e["since"]):
            yield e["status"] == 200 and r.shows(e, r.states_asked(e)), e


def the_deleted_and_the_refused_are_absent(r: Record) -> Cases:
    return ((e["status"] == 404, e) for e in r.kinds["absent"])


def the_deleted_leave_the_bucket(r: Record) -> Cases:
    return ((e["before"] > 0 and not e["left"], e) for e in r.kinds["emptied"])


def a_backup_can_be_served(r: Record) -> Cases:
    last = r.kinds["archive"][-1]
    yield from ((e["exit"] == 0 or e is not last and e["exit"] == -9, e) for e in r.kinds["archive"])
    for e in r.kinds["from_backup"]:
        db = e["db"]
        if e["status"] == 200:
            was_deleted = db in r.deaths and r.deaths[db]["t1"] < last["t0"]
            yield not was_deleted and r.shows(e, r.states_between(db, last["t0"], last["t1"])), e
        else:
            yield e["status"] == 404 and (r.may_be_deleted(db, last["t1"]) or (r.births.get(db) or r.commits[db][0])["t1"] > last["t0"]), e


def no_node_ends_and_the_buckets_verify(r: Record) -> Cases:
    """Beside running nodes, `verify` may leave what keeps changing unchecked."""
    yield from ((e["exit"] == 0 or e["exit"] == 1 and "UNCHECKED" in e["output"], e) for e in r.kinds["verify"])
    yield from ((not e["by_itself"] and e["peak_mb"] <= e["limit_mb"], e) for e in r.kinds["process"])


def with_no_node_all_is_verified(r: Record) -> Cases:
    yield from ((e["exit"] == 0, e) for e in r.kinds["verify"] if not e["is_running"])


def stale(r: Record, exports: list[dict]) -> tuple[dict, dict]:
    """An export that is whole, but one write behind."""
    e, before = next((e, before) for e in exports if (maker := r.makers[e["got"][1][0][0]])["kind"] == "write" and (before := parent_of(maker)) not in r.states_asked(e))
    return e, {"got": [[["ok"]], [[before]], r.rows_of(before)]}


def short_of_a_row(e: dict) -> tuple[dict, dict]:
    return e, {"got": [*e["got"][:2], e["got"][2][1:]]}


def refused(requests: Iterator[dict]) -> tuple[dict, dict]:
    return next(requests), {"status": 410, "code": "HISTORY_EXPIRED"}


# Each check, with a line of the record and a change to it that the check must catch.
CHECKS: dict[Callable[[Record], Cases], Callable[[Record], tuple[dict, dict]]] = {
    writes_follow_the_state_before: lambda r: (r.makers[parent_of(r.done("write")[-1])], {"status": RETRY[0]}),
    exports_are_as_it_was_seen: lambda r: stale(r, [e for e in r.done("export") if "at" in e["point"]]),
    nothing_expires_early: lambda r: refused(e for e in r.done("restore") if not r.may_have_gone(e)),
    all_else_is_answered: lambda r: (r.done("export")[0], {"status": 500, "code": "DAMAGED"}),
    forks_outlive_their_sources: lambda r: short_of_a_row(next(forks_outlive_their_sources(r))[1]),
    the_deleted_and_the_refused_are_absent: lambda r: (r.kinds["absent"][0], {"status": 200}),
    the_deleted_leave_the_bucket: lambda r: (r.kinds["emptied"][0], {"left": ["a layer"]}),
    a_backup_can_be_served: lambda r: short_of_a_row(r.done("from_backup")[0]),
    no_node_ends_and_the_buckets_verify: lambda r: (r.kinds["verify"][0], {"exit": 7}),
    with_no_node_all_is_verified: lambda r: (r.kinds["verify"][-1], {"exit": 1, "output": "UNCHECKED"}),
}


def report(lines: list[dict]) -> bool:
    r, is_well = Record(lines), True
    assert not r.kinds["trouble"], f"A client of the checker failed: {r.kinds['trouble'][0]['text']}"
    for check, lie in CHECKS.items():
        cases = list(check(r))
        broken = [e for held, e in cases if not held]
        print(f"{check.__name__}: {len(broken)} of {len(cases)} cases broken")
        for e in list({(e["kind"], e.get("code")): e for e in reversed(broken)}.values())[:4]:
            print("   ", {name: f"{value!s:.300}" for name, value in e.items() if name not in ("sent", "stores", "queries", "who", "key", "timeout")})
        if broken or not cases:
            print(f"FAILED {check.__name__}: {broken[0] if broken else 'not exercised'!s:.300}")
            is_well = False
            continue
        line, change = lie(r)
        if all(held for held, _ in check(Record([e | change if e is line else copy.copy(e) for e in lines]))):
            print(f"FAILED {check.__name__}: it missed its lie")
            is_well = False
    for kind in ("write", "import", "restore", "fork", "delete", *EXPORTS, "from_backup"):
        waits = [e["t1"] - e["since"] for e in r.kinds[kind]]
        print(f"{kind}: {dict(collections.Counter(e['code'] or e['status'] for e in r.kinds[kind]))}, the longest in {max(waits, default=0):.1f} s")
    print(f"{len(r.kinds['fault'])} faults.", *(f"{e['count']} archives as the faults ended." for e in r.kinds["archives"]), *(f"{e['before']} objects of layers, and {len(e['left'])} left {e['took']:.0f} s after the last deletion." for e in r.kinds["emptied"]))
    return is_well
