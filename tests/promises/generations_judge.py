"""The checks of `generations.py`, and a lie for each. A check yields, for each case, whether it holds and what it judged."""
import collections, json
from collections.abc import Callable, Iterator

Cases = Iterator[tuple[bool, object]]
# How long after a change a wait must end: P5's 20 s for each of two failovers.
LATE_S = 40


class Record:
    def __init__(self, events: list[dict]) -> None:
        self.kinds, self.of = collections.defaultdict(list), collections.defaultdict(list)
        for e in events:
            self.kinds[e["kind"]].append(e)
            self.of[e["kind"], e.get("db")].append(e)
        # Runs that overlap may name one generation, which must then be as new as the last of them promises.
        self.runs = {json.loads(e["output"].splitlines()[-1])["totals"]["generation"]: e for e in sorted(self.kinds["backup"], key=lambda e: e["t0"]) if e["exit"] == 0}

    def done(self, kind: str, db: str) -> list[dict]:
        return [e for e in self.of[kind, db] if e["status"] == 200 and not e["errors"]]

    def states(self, db: str) -> list[dict]:
        """The replies that named a durable transaction."""
        return [e for kind in ("write", "restore", "wait") for e in self.done(kind, db) if e["txid"]]

    def span(self, e: dict) -> tuple[float, float]:
        """When the state that was read back may be from. A run that was killed after it had finished has told no number."""
        if e["generation"] is None:
            return e["t0"], e["t1"]
        run = self.runs.get(e["generation"], {"t0": 0, "t1": e["t0"]})
        return run["t0"], run["t1"]


def writes_stay(r: Record) -> Cases:
    for e in r.kinds["contents"]:
        ids, (began, ended), db = set(e["ids"]), r.span(e), e["db"]
        undoers = [u for kind in ("delete", "restore") for u in r.of[kind, db] if u["t0"] < ended]
        for w in r.done("write", db):
            if w["t1"] < began and not any(u["t1"] > w["t0"] and u.get("to", 0) < w["txid"] for u in undoers):
                yield w["id"] in ids, (e["generation"], w)


def undone_writes_go(r: Record) -> Cases:
    for e in r.kinds["contents"]:
        ids, db = set(e["ids"]), e["db"]
        for u in r.done("delete", db) + r.done("restore", db):
            for w in r.done("write", db) if u["t1"] < r.span(e)[0] else []:
                if w["t1"] < u["t0"] and w["txid"] > u.get("to", 0):
                    yield w["id"] not in ids, (e["generation"], w, u)


def cancelled_writes_never_appear(r: Record) -> Cases:
    for e in r.kinds["contents"]:
        ids = set(e["ids"])
        yield from ((w["id"] not in ids, (e["generation"], w)) for w in r.of["write", e["db"]] if w["code"] == "CANCELLED")


def copies_are_of_one_moment(r: Record) -> Cases:
    for e in r.kinds["contents"]:
        if e["db"].startswith(("plain", "sleepy")):
            written = [0] + [w["id"] for w in r.done("write", e["db"])]
            yield e["ids"] == written[:max(1, len(e["ids"]))], (e["generation"], e["db"], e["status"], e["errors"])


def writes_end_in_a_verdict(r: Record) -> Cases:
    for w in r.kinds["write"]:
        yield w["status"] == 200 and not w["errors"] or w["settled"] and w["code"] == "CANCELLED" or w["code"] == "REPLY_DELETED" and bool(r.of["delete", w["db"]]), w


def renamed_databases_stay(r: Record) -> Cases:
    for e in r.kinds["names"]:
        for family in {rename["db"] for rename in r.kinds["rename"]}:
            copies = [c for c in r.kinds["contents"] if c["generation"] == e["generation"] and c["db"].startswith(family + ".")]
            yield any(c["ids"] == [0] for c in copies), (e["generation"], family)


def only_a_restore_ends_a_fence(r: Record) -> Cases:
    return ((e["code"] == (e["generation"] and "FENCED"), e) for e in r.kinds["fence"])


def commands_succeed(r: Record) -> Cases:
    return ((e["exit"] == 0 or e.get("fate") == "kill" and e["exit"] == -9, e) for e in r.kinds["backup"] + r.kinds["command"])


def nodes_get_ready(r: Record) -> Cases:
    return ((e["is_ready"], e) for e in r.kinds["ready"])


def waits_are_fresh(r: Record) -> Cases:
    for db in {e["db"] for e in r.kinds["wait"]}:
        states = sorted(r.states(db), key=lambda e: e["t1"], reverse=True)
        newest = {"txid": 0}
        for e in sorted(r.done("wait", db), key=lambda e: e["t0"]):
            while states and states[-1]["t1"] < e["t0"]:
                newest = max(newest, states.pop(), key=lambda state: state["txid"])
            yield e["txid"] >= newest["txid"], (e, newest)


def waits_last_their_time(r: Record) -> Cases:
    return ((e["t1"] - e["t0"] >= e["wait_s"] - 0.05, e) for e in r.kinds["wait"] if e["status"] == 200 and e["txid"] <= e["after"])


def waits_miss_no_change(r: Record) -> Cases:
    for e in r.kinds["wait"]:
        if e["status"] == 200 and e["t1"] - e["t0"] > 0.9:
            due = e["t0"] + e["wait_s"] - 0.5 if e["txid"] <= e["after"] else e["t1"] - LATE_S
            missed = [w for w in r.done("write", e["db"]) if w["txid"] > e["after"] and max(w["t1"], e["t0"]) < due]
            yield not missed, (e, missed[:1])


def only_a_deletion_gives_404(r: Record) -> Cases:
    for e in r.kinds["wait"]:
        if e["status"] == 404:
            made = max((w["t0"] for w in r.done("write", e["db"]) if w["t1"] < e["t0"]), default=0)
            yield any(d["t1"] > made and d["t0"] < e["t1"] for d in r.of["delete", e["db"]]), e


def deletions_end_waits(r: Record) -> Cases:
    """A wait that was under way for all of a deletion does not say that nothing has changed."""
    for e in r.kinds["wait"]:
        for d in r.done("delete", e["db"]):
            if e["status"] in (200, 404) and e["t0"] + 1 < d["t0"] and d["t1"] + 1 < min(e["t1"] + 1.5, e["t0"] + e["wait_s"]):
                yield e["status"] == 404 or e["txid"] > e["after"], (e, d)


def changed(kind: str, lie: Callable[[dict], dict]) -> Callable[[list[dict]], list[dict]]:
    return lambda events: [e | lie(e) if e["kind"] == kind else e for e in events]


def every_id(e: dict) -> dict:
    return {"ids": range(100_000)}


LIES = {
    writes_stay: changed("contents", lambda e: {"ids": e["ids"][:1] + e["ids"][2:]} if e["generation"] else {}),
    undone_writes_go: changed("contents", every_id),
    cancelled_writes_never_appear: changed("write", lambda e: {"code": "CANCELLED"} if e["settled"] else {}),
    copies_are_of_one_moment: changed("contents", lambda e: {"ids": e["ids"][:-2] + e["ids"][-1:]}),
    writes_end_in_a_verdict: changed("write", lambda e: {"code": "KEYS_LOST"}),
    renamed_databases_stay: changed("contents", lambda e: {"ids": []} if e["generation"] and e["db"].startswith("renamed0") else {}),
    only_a_restore_ends_a_fence: changed("fence", lambda e: {"code": None}),
    commands_succeed: changed("command", lambda e: {"exit": 7}),
    nodes_get_ready: changed("ready", lambda e: {"is_ready": False}),
    waits_are_fresh: changed("wait", lambda e: {"txid": e["txid"] and e["txid"] - 1}),
    waits_last_their_time: changed("wait", lambda e: {"wait_s": e["wait_s"] + 1}),
    waits_miss_no_change: changed("wait", lambda e: {"txid": e["after"], "t1": e["t1"] + 1}),
    only_a_deletion_gives_404: changed("wait", lambda e: {"status": 404} if e["db"] == "plain12" else {}),
    deletions_end_waits: changed("wait", lambda e: {"status": 200, "txid": e["after"]} if e["status"] == 404 else {}),
}


def report(events: list[dict]) -> bool:
    record, is_well = Record(events), True
    for check, lie in LIES.items():
        cases = list(check(record))
        broken = [case for holds, case in cases if not holds]
        is_caught = sum(not holds for holds, _ in check(Record(lie(events)))) > len(broken)
        print(f"{check.__name__}: {len(broken)} of {len(cases)} cases broken; its lie was {'caught' if is_caught else 'MISSED'}", *(f"\n    {str(case)[:700]}" for case in broken[:3]))
        is_well &= is_caught and not broken
    print(", ".join(f"{len(events)} {kind}" for kind, events in record.kinds.items()))
    return is_well
