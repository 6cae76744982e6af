#!/usr/bin/env python3
"""Cuts a node off from the bucket after each number of writes that a deletion, an import, a fork, a restore or a creation makes, and kills it.

    crash_points.py BINARIES [--late] [--lie]

Each database must then be in the state before or after, in the later one if that was acknowledged, and never DAMAGED. With `--late` the writes
that were cut off land once a successor has committed. `--lie` removes the records.
"""
import json
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "repro"))
import layout
from fleet import KEYS, Fleet, each, verdict

Case = tuple[str, str, int]
fleet, late, counts = Fleet(), threading.Event(), Counter[str]()
CASES = [(act, state, writes) for act in ("delete", "import", "fork", "restore", "write") for state in ("new", "awake", "asleep", "deleted") for writes in range(6)
         if (state in ("awake", "asleep")) == (act != "fork") or act in ("import", "write")]
allowed: dict[str, int] = {}


def name(case: Case) -> str:
    return "-".join(map(str, case))


def meddle(method: str, path: str) -> tuple[int, bytes] | None:
    for db in allowed.keys() & path.split("?")[0].split("/") if method != "GET" else []:
        counts[db] += 1
        if counts[db] > allowed[db]:
            late.wait()
    return None


def put(node: int, db: str, value: str) -> bool:
    return fleet.sql(node, db, "CREATE TABLE IF NOT EXISTS t(k PRIMARY KEY, v, pad)", f"REPLACE INTO t VALUES (1, '{value}', randomblob(200000))")[0] == 200


def prepare(case: Case) -> None:
    db = name(case)
    assert put(0, f"source.{db}", "after")
    if case[1] != "new":
        assert put(0, db, "after") and put(0, db, "before")
    if case[1] == "deleted":
        assert fleet.http(0, "DELETE", f"/db/{db}")[0] == 200
    elif case[1] == "asleep":
        txid = json.loads(fleet.http(0, "GET", f"/db/{db}")[1])["txid"]
        assert fleet.http(0, "POST", f"/db/{db}/restore", json.dumps({"txid": txid}))[0] == 200


def act(case: Case) -> bool:
    db = name(case)
    request = {"delete": ("DELETE", f"/db/{db}"), "import": ("PUT", f"/db/{db}/file", file), "fork": ("POST", f"/db/source.{db}/fork", json.dumps({"to": db})),
               "restore": ("POST", f"/db/{db}/restore", '{"txid": 1}')}.get(case[0])
    return fleet.http(0, *request)[0] == 200 if request else put(0, db, "after")


def state(db: str) -> str:
    for _ in range(5):
        status, results = fleet.sql(1, db, "SELECT v FROM t")
        if status in (200, 500):
            break
    return str(status) if status != 200 else "none" if "no such table" in results[0] or not results[0] else results[0][0][0]


fleet.start(0, endpoint=fleet.proxy(meddle))
each(prepare, CASES)
file = fleet.http(0, "GET", f"/db/source.{name(CASES[0])}/file")[1]
allowed = {name(case): case[2] for case in CASES}
threading.Timer(8, fleet.kill, [0]).start()
acknowledged = each(act, CASES, len(CASES))
time.sleep(1)
if "--lie" in sys.argv:
    for key in layout.sizes(lambda query: fleet.ask_bucket("GET", "/repro" + query)[1].decode(), layout.RECORDS):
        fleet.ask_bucket("DELETE", f"/repro/{key}")
fleet.start(1)
wrong = []
for case, is_done, found in zip(CASES, acknowledged, each(lambda case: state(name(case)), CASES), strict=True):
    after, before = "none" if case[0] == "delete" else "after", "before" if case[1] in ("awake", "asleep") else "none"
    wrong += [(case, is_done, found)] * (found not in (after, after if is_done else before))
if "--late" in sys.argv:
    looked = each(lambda case: "last" if case[2] % 2 and put(1, name(case), "last") else state(name(case)), CASES)
    late.set()
    time.sleep(5)
    fleet.kill(1)
    fleet.start(1)
    wrong += [(case, was, found) for case, was, found in zip(CASES, looked, each(lambda case: state(name(case)), CASES), strict=True) if found == "500" or was == "last" != found]
verified = subprocess.run([sys.argv[1] + "/roost", "verify", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"], env=KEYS, capture_output=True, text=True)
print(*wrong, verified.stdout[-900:], sep="\n")
verdict(bool(wrong or verified.returncode) == ("--lie" in sys.argv), f"{len(wrong)} of {len(CASES)} were wrong, {sum(acknowledged)} acknowledged; verify exits {verified.returncode}")
