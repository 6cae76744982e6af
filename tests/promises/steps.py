#!/usr/bin/env python3
"""Interactive transactions in every mode, default readers and keyed batches, while nodes die, often again as they start.

    steps.py BINARIES SEED SECONDS [--writes N] [--many N] [--whole N] [--gap SECONDS] [--older DIR] [--trouble FRACTION] [--flood] [--proxy]

Each database has two chains, in tables of their own, and each row names the row before it. So the final chains say what any reply should have shown.
`--writes` is the fleet's budget, and `--many` adds databases with a commit every few seconds: together they make the nodes leave wills.
`--whole` adds databases that are also deleted, imported, forked and fenced.
"""
import copy
import itertools
import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "repro"))
import fleet as fleets
from fleet import KEYS, Fleet, StoppedClock, each, verdict


def option(flag: str, default: Any) -> Any:
    return type(default)(sys.argv[sys.argv.index(flag) + 1]) if flag in sys.argv else default


NEW, OLDER, NODES = fleets.BIN, option("--older", ""), range(3)
HOT, MANY = [f"hot{i}" for i in range(6)], [f"many{i}" for i in range(option("--many", 0))]
HEADS = [f"SELECT coalesce((SELECT id FROM {table} ORDER BY n DESC LIMIT 1), '')" for table in "ab"]
CLOSE, dice, began = {"type": "close"}, random.Random(int(sys.argv[2])), time.monotonic()
fleet, done = Fleet("--latency", "cloud", "--lost-reply-fraction", option("--trouble", 0.003), "--late-write-fraction", option("--trouble", 0.003)), threading.Event()
seen: list[dict[str, Any]] = []
refused: list[str] = []
COUNT, WHOLE = "SELECT '<' || count(*) || '>' FROM t", [f"whole{i}" for i in range(option("--whole", 0))]
counts: Counter[str] = Counter()
acts: dict[str, list[str]] = defaultdict(list)
fences: dict[str, list[str | None]] = defaultdict(list)
surprises: list[str] = []
codes: Counter[str] = Counter()
stalls: dict[tuple[int, str, bool], float] = defaultdict(float)
clocks, hidden_ns = {}, dict.fromkeys(NODES, 0)


def stall(node: int, is_reply: bool) -> Callable[[str, str], None]:
    return lambda method, _: time.sleep(max(0, stalls[node, method, is_reply] - time.monotonic()))


def hinder(node: int, method: str, is_reply: bool, seconds: float) -> None:
    """The proxy delays one kind of request or its replies, but is slow. Without it the bucket fails them."""
    stalls[node, method, is_reply] = time.monotonic() + seconds
    if not routes[node]:
        errors = {"proxy_errors": {"requests": "reads" if method == "GET" else "writes", "status": 502}}
        fault = errors if not is_reply else "stall" if method == "GET" else {"late_writes": {"fraction": 1.0}}
        status, number = fleet.ask_bucket("POST", "/_control", json.dumps({"inject": {"callers": {"one": f"n{node}"}, "fault": fault}}))
        assert status == 200
        threading.Timer(seconds, fleet.ask_bucket, ["POST", "/_control", json.dumps({"lift": json.loads(number)})]).start()


routes = [fleet.proxy(stall(i, False), before_reply=stall(i, True)) if "--proxy" in sys.argv else None for i in NODES]
for i in NODES:
    clocks[i] = StoppedClock(type("Folder", (), {"dir": (fleet.dir / f"clock{i}").mkdir() or fleet.dir / f"clock{i}"}))


def start(i: int, wait: bool = False) -> None:
    fleets.BIN = Path(OLDER) if OLDER and (len(fleet.nodes) == 0 or dice.random() < 0.4) else NEW
    fleet.start(i, "--bucket-writes-per-s", option("--writes", 3500), env=clocks[i].env | {"AWS_ACCESS_KEY_ID": f"n{i}"}, endpoint=routes[i], wait=wait)


def send(db: str, baton: str | None, requests: list[Any], mode: str = "", is_keyed: bool = False) -> tuple[str | None, list[Any] | None]:
    """The baton and each request's rows or error code, or no results if that stays unknown."""
    body = json.dumps({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": r}} if isinstance(r, str) else r for r in requests]})
    headers = ({"Roost-Read": mode} if mode else {}) | ({"Idempotency-Key": uuid.uuid4().hex} if is_keyed else {})
    for _ in range(40 if is_keyed else 1):
        status, reply = fleet.http(random.choice(NODES), "POST", f"/db/{db}/v3/pipeline", body, headers, timeout=random.choice([0.2, 3, 25]) if is_keyed else 25)
        if status == 200:
            results = json.loads(reply)["results"]
            codes.update(r["error"]["code"] for r in results if r["type"] == "error")
            return json.loads(reply)["baton"], [
                r["error"]["code"] if r["type"] == "error" else [[v.get("value") for v in row] for row in r["response"].get("result", {}).get("rows", [])] for r in results]
        codes[json.loads(reply)["code"] if status else "silence"] += 1
        if status == 500:
            print(db, reply, flush=True)
        time.sleep(0.3)
    return None, None


def is_sound(results: list[Any] | None) -> bool:
    return results is not None and not any(isinstance(result, str) for result in results)


def note(db: str, table: int, row: str, sent: float, how: str) -> None:
    seen.append({"db": db, "table": table, "id": row, "sent": sent, "got": time.monotonic(), "how": how})


def read(db: str) -> None:
    sent, table = time.monotonic(), random.randrange(2)
    if is_sound(results := send(db, None, [HEADS[table], CLOSE])[1]):
        note(db, table, results[0][0][0], sent, "read")


def batch(db: str) -> None:
    sent, table, row = time.monotonic(), random.randrange(2), uuid.uuid4().hex
    if is_sound(send(db, None, [f"INSERT INTO {'ab'[table]}(id, before) VALUES ('{row}', ({HEADS[table]}))", CLOSE], is_keyed=True)[1]):
        note(db, table, row, sent, "batch")


def transact(db: str) -> None:
    mode = random.choice(["", "" if OLDER else "provisional"])
    begin = "BEGIN IMMEDIATE" if mode else random.choice(["BEGIN", "BEGIN IMMEDIATE"])
    sent, table, row, end = time.monotonic(), random.randrange(2), uuid.uuid4().hex, random.choice(["COMMIT", "COMMIT", "ROLLBACK", CLOSE])
    baton, results = send(db, None, [begin], mode)
    if not is_sound(results):
        return
    baton, results = send(db, baton, [HEADS[table]], mode, random.random() < 0.5)
    if not is_sound(results):
        return
    [[[head]]], writes = results, random.random() < 0.8
    if not mode:
        note(db, table, head, sent, "step")
    if writes:
        baton, results = send(db, baton, [f"INSERT INTO {'ab'[table]}(id, before) VALUES ('{row}', '{head}')"], mode, random.random() < 0.5)
        if not is_sound(results):
            send(db, baton, [CLOSE], mode)
            return
    results = send(db, baton, [end, CLOSE][:1 + (end != CLOSE)], mode, random.random() < 0.7)[1]
    if is_sound(results):
        note(db, table, row if writes and end == "COMMIT" else head, sent, f"{mode} {'close' if end == CLOSE else end}")
    if end != "COMMIT" or results and results[0] == "TRANSACTION_LOST":
        refused.append(row)


def whole(db: str) -> None:
    """One client keeps a counter, beside whole-database requests and a fence, and so knows every answer."""
    def ask(method: str, path: str, body: Any = None, **headers: str) -> tuple[int, bytes]:
        headers |= {} if method == "GET" else {"Idempotency-Key": uuid.uuid4().hex}
        while (reply := fleet.http(random.choice(NODES), method, f"/db/{path}", body, headers))[0] in (0, 429, 503, 504):
            time.sleep(0.5)
        return reply

    def run(db: str, *statements: str, **headers: str) -> tuple[int, bytes]:
        return ask("POST", f"{db}/v3/pipeline", json.dumps({"requests": [*({"type": "execute", "stmt": {"sql": s}} for s in statements), CLOSE]}), **headers)

    def expect(act: str, reply: tuple[int, bytes], status: int, part: str = "") -> bytes:
        acts[db].append(f"{act}@{time.monotonic() - began:.0f}")
        if reply[0] != status or part.encode() not in reply[1]:
            surprises.append(f"{db} {acts[db][-8:]}: wanted {status} {part}, got {reply[0]} {reply[1][-300:]!r}")
        return reply[1]

    act = random.choice(["add"] * 20 + ["read"] * 6 + ["delete", "import", "fork", "lease", "lease"]) if counts[db] else "add"
    if act == "add":
        counts[db] += 1
        fence = {"Roost-Fence": fences[db][-1]} if fences[db] and fences[db][-1] else {}
        expect(act, run(db, "CREATE TABLE IF NOT EXISTS t(x)", "INSERT INTO t VALUES (1)", COUNT, **fence), 200, f"<{counts[db]}>")
    elif act == "lease":
        if fences[db] and fences[db][-1]:
            expect("release", ask("POST", f"{db}/lease", json.dumps({"name": "a", "ttl": "0s", "fence": fences[db][-1]})), 200)
        fences[db].append(json.loads(expect(act, ask("POST", f"{db}/lease", '{"name": "a", "ttl": "1h"}'), 200)).get("fence"))
        for old in filter(None, fences[db][-3:-1]):
            expect("fenced", run(db, "INSERT INTO t VALUES (1)", **{"Roost-Fence": old}), 409, "FENCED")
    elif act == "read":
        expect(act, run(db, COUNT), 200, f"<{counts[db]}>")
    elif act == "fork":
        expect(act, ask("POST", f"{db}/fork", json.dumps({"to": (child := f"{db}.{uuid.uuid4().hex}")})), 200)
        expect("child", run(child, COUNT), 200, f"<{counts[db]}>")
    else:
        expect(act, ask("DELETE", db) if act == "delete" else ask("PUT", f"{db}/file", expect("export", ask("GET", f"{db}/file"), 200)), 200)
        counts[db] *= act == "import"
        fences[db].append(None)


def repeat(acts: list[Callable[[str], None]], databases: list[str], pause_s: float) -> None:
    for db in itertools.cycle(databases):
        if done.wait(random.random() * pause_s):
            return
        random.choice(acts)(db)


def fault() -> None:
    kind = dice.choice(["kill", "kill twice", "kill all", "kill all twice", "kill two", "drain", "freeze", "freeze", "stall and kill", "stall", "stall all"])
    i, method, is_reply = dice.choice(NODES), dice.choice(["GET", "PUT"]), dice.random() < 0.5
    print(f"{time.monotonic() - began:.0f} {kind} n{i} {method} {is_reply} seen={len(seen)}", flush=True)
    if "stall" in kind:
        for node in NODES if "all" in kind else [i]:
            hinder(node, method, is_reply, dice.uniform(3, 8))
        time.sleep(1.5)
    if kind == "freeze":
        paused = time.monotonic_ns()
        fleet.nodes[i].send_signal(signal.SIGSTOP)
        time.sleep(dice.uniform(3, 10))
        hinder(i, method, is_reply, 2)
        hidden_ns[i] += time.monotonic_ns() - paused - 300_000_000
        clocks[i].hide(hidden_ns[i])
        fleet.nodes[i].send_signal(signal.SIGCONT)
    elif kind == "drain":
        fleet.nodes[i].terminate()
        fleet.nodes[i].wait()
        start(i)
    elif "kill" in kind:
        for _ in range(1 + ("twice" in kind)):
            victims = NODES if "all" in kind else [i, (i + 1) % 3] if "two" in kind else [i]
            for node in victims:
                fleet.kill(node)
                shutil.rmtree(fleet.dir / f"n{node}", ignore_errors=True)
                time.sleep(dice.uniform(1, 5) * ("two" in kind))
            for node in victims:
                start(node)
            time.sleep(dice.uniform(1, 10))
    time.sleep(dice.uniform(2, option("--gap", 10)))
    for node in set(NODES) - set(fleet.alive()):
        print("ENDED BY ITSELF", node, (fleet.dir / f"n{node}.log").read_text()[-600:], flush=True)
        start(node)


def judge(chains: dict[str, list[list[list[str]]]], seen: list[dict[str, Any]], refused: list[str]) -> list[str]:
    faults, places = [], {}
    for db, table in itertools.product(chains, range(2)):
        ids = ["", *(row for row, _ in chains[db][table])]
        faults += [f"twice: {db}"] * (len(set(ids)) < len(ids)) + [f"unserial: {db}"] * (ids[:-1] != [before for _, before in chains[db][table]])
        places |= {(db, table, row): n for n, row in enumerate(ids)}
    faults += [f"applied: {row}" for row in {row for *_, row in places} & set(refused)]
    newest: dict[tuple[str, int], int] = defaultdict(int)
    least = {}
    for _, is_reply, n in sorted((s[edge], edge == "got", n) for n, s in enumerate(seen) for edge in ("sent", "got")):
        chain = seen[n]["db"], seen[n]["table"]
        if not is_reply:
            least[n] = newest[chain]
        elif (place := places.get((*chain, seen[n]["id"]))) is None:
            faults.append(f"vanished: {seen[n]}")
        else:
            faults += [f"stale: {seen[n]}"] * (place < least[n])
            newest[chain] = max(newest[chain], place)
    return faults


def lies_pass(chains: dict[str, list[list[list[str]]]]) -> list[str]:
    db, table, row = next((s["db"], s["table"], s["id"]) for s in seen if s["how"] == "batch")
    doubled, late = copy.deepcopy(chains), {"db": db, "table": table, "sent": time.monotonic(), "got": time.monotonic() + 1}
    doubled[db][table].append([row, "nothing"])
    told = {"twice": judge(doubled, seen, refused), "unserial": judge(doubled, seen, refused), "applied": judge(chains, seen, [row]),
            "vanished": judge(chains, [*seen, late | {"id": "never"}], refused), "stale": judge(chains, [*seen, late | {"id": ""}], refused)}
    return [kind for kind, faults in told.items() if not any(fault.startswith(kind) for fault in faults)]


def insist(db: str, requests: list[Any]) -> list[Any]:
    return next(results for _ in range(4) if is_sound(results := send(db, None, [*requests, CLOSE], is_keyed=True)[1]))


for i in NODES:
    start(i, wait=True)
each(lambda db: insist(db, [f"CREATE TABLE {table}(n INTEGER PRIMARY KEY, id, before)" for table in "ab"]), HOT + MANY)
loads = [([transact], [db], 0.05) for db in HOT * 2] + [([read, read, batch], [db], 0.1) for db in HOT * 3]
loads += [([batch, batch, read], MANY[k::40], 0.3) for k in range(40 * bool(MANY))] + [([batch], HOT[:1], 0)] * 200 * ("--flood" in sys.argv)
loads += [([whole], WHOLE[k::60], 1) for k in range(60 * bool(WHOLE))]
clients = [threading.Thread(target=repeat, args=load, daemon=True) for load in loads]
for client in clients:
    client.start()
until = time.monotonic() + int(sys.argv[3])
time.sleep(10)
while time.monotonic() < until:
    fault()
done.set()
for client in clients:
    client.join()
chains = dict(zip(HOT + MANY, each(lambda db: insist(db, [f"SELECT id, before FROM {table} ORDER BY n" for table in "ab"])[:2], HOT + MANY), strict=True))
faults = surprises + judge(chains, seen, refused) + [f"uncaught lie: {kind}" for kind in lies_pass(chains)] + ["DAMAGED"] * ("DAMAGED" in codes)
print(*faults[:20], Counter(s["how"] for s in seen), Counter(act.split("@")[0] for life in acts.values() for act in life), codes, sep="\n")
print([line for i in NODES for line in fleet.http(i, "GET", "/metrics")[1].decode().splitlines() if line.startswith("roost_inheritances")])
verified = subprocess.run([NEW / "roost", "verify", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"], env=KEYS, capture_output=True, text=True)
print(verified.stdout[-800:], verified.stderr[-400:])
print(*Counter(line[28:130] for i in NODES for line in (fleet.dir / f"n{i}.log").read_text().splitlines() if "ERROR" in line or "panic" in line).most_common(8), sep="\n")
verdict(not faults and not verified.returncode, f"{len(faults)} faults in {len(seen)} answers; verify exits {verified.returncode}")
