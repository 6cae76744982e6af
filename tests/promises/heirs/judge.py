"""Holds a record against the promises. `judge.py RECORD` judges one again, and `--lies` then doctors it once for each check."""
import bisect, copy, json, sys
from collections import Counter, defaultdict
from typing import Any

GONE = "gone"


def judge(record: list[dict]) -> tuple[Counter, dict[str, list]]:
    """How often each check was made, and what broke it."""
    made, broken = Counter(), defaultdict(list)
    kinds, of = defaultdict(list), defaultdict(lambda: defaultdict(list))
    for event in record:
        kinds[event["k"]].append(event)
        of[event["k"]][event.get("db")].append(event)

    def check(name: str, holds: Any, *evidence: Any) -> None:
        made[name] += 1
        if not holds:
            broken[name].append(evidence)

    def possible(db: str, t0: float, t1: float) -> list[tuple[int, str]]:
        """The states that a database can have had in that time, each with its place in the history."""
        changes = of["change"][db]
        first, last = sum(c["t1"] < t0 for c in changes), sum(c["t0"] < t1 for c in changes)
        return [(k, changes[k - 1]["state"] if k else GONE) for k in range(first, last + 1)]

    for db, changes in list(of["change"].items()):
        writes, owners = [c for c in changes if c["what"] == "write"], {}
        for write in writes:
            check("a write finds all before it, once", write["found"] == write["state"], write)
            check("an epoch has one owner", owners.setdefault(write["epoch"], write["owner"]) == write["owner"], write)
        for a, b in zip(writes, writes[1:]):
            check("txids rise and epochs never fall", a["txid"] < b["txid"] and a["epoch"] <= b["epoch"], a, b)
    for db, reads in list(of["read"].items()):
        changes, seen = of["change"][db], []
        for read in sorted(reads, key=lambda r: r["t1"]):
            places = [k for k, state in possible(db, read["t0"], read["t1"]) if state == read["state"]]
            check(f"fresh and durable: {read['how']}", places, read, possible(db, read["t0"], read["t1"]))
            if places and read["how"] not in ("backup", "bucket"):
                check("no read goes back", places[-1] >= max((k for t, k in seen if t < read["t0"]), default=0), read)
                seen.append((read["t1"], places[0]))
            if places and read["txid"] is not None and read["state"] != GONE:
                fits = lambda k: (changes[k - 1]["txid"] or 0) <= read["txid"] and all(read["txid"] < (c["txid"] or 2**64) for c in changes[k:])
                check("a read's txid names its state", any(map(fits, places)), read)
            if read["how"] == "tail" and read["txid"] is not None and not any(f["fault"] == "leap" for f in kinds["fault"]):
                check("a tail waits", read["txid"] > read["after"] or read["t1"] - read["t0"] > 11, read)
    for db, reader in {(page["db"], page["reader"]) for page in kinds["followed"]}:
        appends, rows, acknowledged, most = of["append"][db], [], 0, 0
        for page in (page for page in of["followed"][db] if page["reader"] == reader):
            rows += page["rows"]
            while acknowledged < len(appends) and appends[acknowledged]["t1"] < page["t0"]:
                most, acknowledged = max(most, int(appends[acknowledged]["row"][0])), acknowledged + 1
            check("a hot tail is fresh", len(rows) >= most, page)
        check("a hot tail shows each row once", sorted(rows) == sorted(a["row"] for a in appends), db, reader, len(rows), len(appends))
    for listing in kinds["listing"]:
        for db in {name for name in of["change"] if name.startswith(listing["prefix"])} | set(listing["names"]):
            check("a listing is right", any((state != GONE) == (db in listing["names"]) for _, state in possible(db, listing["t0"], listing["t1"])), db, listing["t0"], listing["t1"])
    for fence in kinds["fence"]:
        check("a fence holds until the next grant", fence["held"] == fence["should_hold"], fence)

    set_by = {c["timer"][2]: c for c in kinds["change"] if c.get("timer")}
    for due in kinds["due"]:
        db, change = due["db"], set_by.get(due["payload"])
        check("a timer was committed", change and change["t0"] < due["t1"] and change["timer"][:2] == [due["name"], due["due_ms"]], due)
        check("no timer is early", due["due_ms"] <= due["t1"] * 1000, due)
        ends = [d for d in of["done"][db] if d["payload"] == due["payload"]]
        if change and change["db"] == db:
            ends += [c for c in of["change"][db] if c["t0"] > change["t0"] and (c["what"] in ("delete", "import") or (c.get("timer") or [0])[0] == due["name"])]
        is_revived = lambda end: any(c["what"] == "restore" and c["t1"] > end["t0"] and c["t0"] < due["t1"] for c in of["change"][db])
        check("an ended timer stays so", all(end["t1"] > due["t0"] or is_revived(end) for end in ends), due, ends)
    for done in kinds["done"]:
        dues = [d for d in of["due"][done["db"]] if d["name"] == done["name"]]
        mine = [d for d in dues if d["fence"] == done["fence"]]
        check("a timer's fence is for one worker", len(mine) == 1 and not any(d["t0"] > mine[0]["t1"] and d["t1"] < done["t0"] for d in dues), done, dues)
        check("a timer's fence is for its row", done["deleted"] == [[done["payload"]]], done)
    for quiet in kinds["quiet"]:
        for read in kinds["read"]:
            if read["how"] == "last" and quiet["timers"]:
                left = [t for t in read["timers"] if not any(d["payload"] == t[2] and d["t1"] > quiet["t0"] - 60 for d in of["due"][read["db"]] if d["attempt"] > 2)]
                check("every timer comes due", not left, read)
                check("every dead run comes due", read["run"] == "free", read)
    for restored in kinds["restored"]:
        came = {(d["db"], d["name"]) for d in kinds["restored due"] if restored["t0"] <= d["t0"] <= restored["t1"]}
        for read in kinds["read"]:
            if read.get("generation") == restored["generation"]:
                for timer in read["timers"]:
                    check("a backup's timers come due", (read["db"], timer[0]) in came, read)

    readers = defaultdict(list)
    for page in kinds["feed"]:
        readers[page["reader"]].append(page)
    for reader, pages in readers.items():
        entries = defaultdict(list)
        for page in pages:
            for entry in (entry for entry in page["changes"] if not entry["db"].startswith("hot") or page["prefix"]):
                entries[entry["db"]].append(entry | {"t1": page["t1"]})
                check("the feed shows only one's own", entry["db"].startswith(page["prefix"]), reader, entry)
        for db, shown in entries.items():
            numbered = sorted((e["t0"], e["txid"] - (e["k"] == "change")) for e in of["read"][db] if e["txid"] is not None and e["state"] != GONE and e["how"] != "tail")
            for entry in shown:
                later = numbered[bisect.bisect(numbered, (entry["t1"], 0)):]
                check("the feed shows only what is durable", all(txid >= entry["txid"] for _, txid in later), reader, entry, later[:1])
                check("the feed calls only the deleted so", not entry["deleted"] or any(c["state"] == GONE and c["t0"] < entry["t1"] for c in of["change"][db]), reader, entry)
        for db, changes in list(of["change"].items()):
            if changes and db.startswith(pages[0]["prefix"]) and changes[-1]["t0"] > pages[0]["t1"]:
                least = 0
                for change in changes:
                    least = change["txid"] or least + 1
                least = max([least] + [d["txid"] for d in of["done"][db] if d["t0"] > pages[0]["t1"]])
                newest = max(entries.get(db, []), key=lambda e: (e["txid"], e["t1"]), default=None)
                check("the feed misses nothing", newest and newest["txid"] >= least and newest["deleted"] == (changes[-1]["state"] == GONE), reader, changes[-1], least, newest)

    for event in kinds["odd"] + kinds["died"] + kinds["unready"]:
        check("nothing else goes wrong", False, event)
    for command in kinds["command"]:
        is_gone = command["what"] == "export" and any(state == GONE for _, state in possible(command["db"], command["t0"], command["t1"]))
        check("commands succeed", command["code"] == 0 or is_gone, command)
    return made, broken


def report(record: list[dict]) -> bool:
    made, broken = judge(record)
    for name, count in sorted(made.items()):
        print(f"{'BROKEN ' + str(len(broken[name])) + ' of' if broken[name] else 'held'} {count}: {name}")
        for evidence in broken[name][:3]:
            print("     ", json.dumps(evidence)[:800])
    changes = [e for e in record if e["k"] == "change"]
    print(dict(Counter(c["what"] for c in changes)))
    faults = [e for e in record if e["k"] == "fault"]
    for fault, later in zip(faults, [f["t0"] for f in faults[1:]] + [2e9]):
        waits = [c["t1"] - c["t0"] for c in changes if c["what"] == "write" and fault["t0"] - 2 < c["t0"] < later - 2]
        print(f"{fault['fault']} {max(waits, default=0):.0f} s", end="; ")
    print("were the longest waits")
    return not any(broken.values())


def lies(record: list[dict]) -> bool:
    def last(doctored: list[dict], kind: str, **fields: Any) -> dict:
        return [e for e in doctored if e["k"] == kind and e.get("state") != GONE and all(e.get(k) == v for k, v in fields.items())][-1]

    def go_back(doctored: list[dict]) -> None:
        write = last(doctored, "change", what="write")
        before = last(doctored[:doctored.index(write)], "change", db=write["db"])
        doctored += [{"k": "read", "how": "read", "db": write["db"], "txid": None, "state": c["state"], "t0": write["t0"] + t, "t1": write["t0"] + t + 1e-4} for c, t in ((write, 1e-4), (before, 1e-3))]

    def hide_change(doctored: list[dict]) -> None:
        write = last(doctored, "change", what="write")
        for page in (e for e in doctored if e["k"] == "feed"):
            page["changes"] = [c for c in page["changes"] if c["db"] != write["db"] or c["txid"] < write["txid"]]

    def add_entry(doctored: list[dict], **fields: Any) -> None:
        read = last(doctored, "read", how="last")
        next(e for e in doctored if e["k"] == "feed" and e["prefix"])["changes"].append({"db": read["db"], "txid": 1, "deleted": False} | fields)

    def hand_again(doctored: list[dict], delay: float) -> None:
        done = last(doctored, "done")
        doctored.append(last(doctored, "due", fence=done["fence"]) | {"t0": done["t1"] + delay, "t1": done["t1"] + delay})

    told = {f"fresh and durable: {how}": lambda d, how=how: last(d, "read", how=how).update(state="1:1:0") for how in ("read", "strict", "quick", "tail", "export", "bucket", "backup", "last")} | {
        "a write finds all before it, once": lambda d: last(d, "change", what="write").update(found="0:0:0"),
        "an epoch has one owner": lambda d: d.append(last(d, "change", what="write") | {"owner": "another"}),
        "txids rise and epochs never fall": lambda d: last(d, "change", what="write").update(epoch=0),
        "no read goes back": go_back,
        "a read's txid names its state": lambda d: last(d, "read", how="read").update(txid=0),
        "a tail waits": lambda d: (lambda tail: tail.update(after=tail["txid"], t0=tail["t1"] - 1))(last(d, "read", how="tail")),
        "a hot tail is fresh": lambda d: next(e for e in d if e["k"] == "followed" and e["rows"]).update(t0=2e9),
        "a hot tail shows each row once": lambda d: last(d, "followed")["rows"].append(["1", "never durable"]),
        "a listing is right": lambda d: last(d, "listing").update(names=[]),
        "a fence holds until the next grant": lambda d: last(d, "fence", should_hold=False).update(held=True),
        "a timer was committed": lambda d: last(d, "due").update(payload="rolled back"),
        "no timer is early": lambda d: (lambda due: due.update(t1=due["due_ms"] / 1000 - 0.01))(last(d, "due")),
        "an ended timer stays so": lambda d: hand_again(d, 1),
        "a timer's fence is for one worker": lambda d: hand_again(d, 0),
        "a timer's fence is for its row": lambda d: last(d, "done").update(deleted=[["a later one"]]),
        "every timer comes due": lambda d: last(d, "read", how="last")["timers"].append(["t0", "0", "never handed out"]),
        "every dead run comes due": lambda d: last(d, "read", how="last").update(run="lapsed"),
        "a backup's timers come due": lambda d: last(d, "read", how="backup")["timers"].append(["t9", "0", "never handed out"]),
        "the feed shows only one's own": lambda d: add_entry(d, db="another's"),
        "the feed shows only what is durable": lambda d: add_entry(d, txid=10**6),
        "the feed calls only the deleted so": lambda d: add_entry(d, deleted=True),
        "the feed misses nothing": hide_change,
        "commands succeed": lambda d: last(d, "command", what="verify").update(code=1),
    }
    (made, before), missed = judge(record), []
    for name in made.keys() & told.keys():
        told[name](doctored := copy.deepcopy(record))
        missed += [name] * (len(judge(doctored)[1][name]) <= len(before[name]))
    print(f"{len(made.keys() & told.keys())} lies were told; not caught: {missed}")
    return not missed


if __name__ == "__main__":
    with open(sys.argv[1]) as file:
        loaded = json.load(file)
    sys.exit(not all([report(loaded), "--lies" not in sys.argv or lies(loaded)]))
