#!/usr/bin/env python3
"""Backs up and exports a busy, sound fleet while its nodes fail, are deployed and are upgraded, and checks txids, timers and the feed meanwhile.

    deploys.py BINARIES [older=DIR] [seed=N] [seconds=N] [nodes=N] [warm=N] [budget=N] [faults=A,B] [logs=DIR]

Each counted database is a list that only grows, so a count names its state. Each database with a timer is changed once, so no later commit hides a miss.
With `older` the fleet begins on that build, and is rolled and upgraded among the faults. Each check is then told a lie.
"""
import bisect, http.client, itertools, json, random, shutil, signal, sqlite3, subprocess, threading, time, uuid
from collections import Counter, defaultdict
from pathlib import Path

from rig import BIN, DICE, KEYS, OPTIONS, Rig, each, report

now, RETRY, CLOSE = time.monotonic, (0, 429, 503, 504), {"type": "close"}
NODES, OLDER = list(range(int(OPTIONS.get("nodes", 3)))), OPTIONS.get("older")
FAULTS = OPTIONS.get("faults", "kill,drain,pause,cut,drain-frozen,drain-killed,kill-all").split(",")
HOT, WARM = [f"hot{k}" for k in range(4)], [f"warm{k}" for k in range(int(OPTIONS.get("warm", 120)))]
TABLE, COUNT = "CREATE TABLE t(n INTEGER PRIMARY KEY, id, pad)", "SELECT count(*) FROM t"
TIMERS = "CREATE TABLE {0}(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload); INSERT INTO {0} VALUES ('a', 5, 0)"
rig = Rig("--latency", "cloud", "--lost-reply-fraction", 0.003, "--late-write-fraction", 0.003, flags=("--bucket-writes-per-s", OPTIONS.get("budget", 3500)))
over, quiet, numbers = threading.Event(), threading.Event(), itertools.count()
replies, copies, timers, cursors, generations, found, tally = [], [], {}, {}, [], [], Counter()
came, fed = set(), defaultdict(lambda: defaultdict(int))


def ask(method, path, body=None, headers=None, node=None):
    link = http.client.HTTPConnection("127.0.0.1", rig.ports[random.choice(NODES) if node is None else node], timeout=random.choice([3, 8, 25]))
    try:
        link.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers or {})
        reply = link.getresponse()
        got = json.loads(reply.read())
        found.extend([("a 500", path, got)] * (reply.status == 500))
        return reply.status, got, int(reply.getheader("Roost-Txid") or 0)
    except (OSError, http.client.HTTPException):
        return 0, {}, 0
    finally:
        link.close()


def keyed(method, path, body=None, node=None):
    key = {"Idempotency-Key": uuid.uuid4().hex}
    while (reply := ask(method, path, body, key, node))[0] in RETRY:
        time.sleep(0.2)
    return reply


def sql(db, requests, baton=None, is_keyed=True, node=None):
    """Each request's rows or error code, or None with no answer; the txid; and the baton."""
    body = {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": it}} if isinstance(it, str) else it for it in requests]}
    status, got, txid = (keyed if is_keyed else ask)("POST", f"/db/{db}/v3/pipeline", body, node=node)
    results = status == 200 and [it["error"]["code"] if it["type"] == "error" else [[v.get("value") for v in row] for row in it["response"].get("result", {}).get("rows", [])]
                                 for it in got["results"]]
    return results or None, txid, got.get("baton")


def is_sound(results):
    return results and not any(isinstance(it, str) for it in results)


def note(how, db, t0, txid, count=None, id=None):
    replies.append({"how": how, "db": db, "t0": t0, "t1": now(), "txid": txid, "count": count, "id": id})


def write(db):
    t0, id = now(), uuid.uuid4().hex
    results, txid, _ = sql(db, [f"INSERT INTO t VALUES (NULL, '{id}', randomblob({random.choice([50] * 30 + [20_000])})) RETURNING n", CLOSE])
    note("write", db, t0, txid, int(results[0][0][0]), id) if is_sound(results) else found.append(("a write failed", db, results))


def transact(db):
    t0, id = now(), uuid.uuid4().hex
    results, txid, baton = sql(db, ["BEGIN IMMEDIATE", COUNT])
    if not is_sound(results):
        return tally.update([f"begin: {results and results[0]}"])
    note("step", db, t0, txid, count := int(results[1][0][0]))
    results, txid, _ = sql(db, [f"INSERT INTO t VALUES ({count + 1}, '{id}', 0)", "COMMIT", CLOSE], baton)
    if is_sound(results):
        note("commit", db, t0, txid, count + 1, id)
    elif results and results[1] == "TRANSACTION_LOST":
        note("lost", db, t0, 0, id=id)
    else:
        tally.update([f"commit: {results}"])


def read(db):
    t0, requests = now(), random.choice([[COUNT], ["SELECT 1"], ["BEGIN", COUNT, "COMMIT"], [COUNT, "SELECT 1"], ["SELECT 1", COUNT], ["SELECT * FROM missing"], None])
    if requests is None:
        status, got, _ = ask("GET", f"/db/{db}")
        return status == 200 and note("description", db, t0, got["txid"])
    results, txid, _ = sql(db, [*requests, CLOSE], is_keyed=False)
    if results:
        note("; ".join(requests), db, t0, txid, int(results[requests.index(COUNT)][0][0]) if COUNT in requests and is_sound(results) else None)


def bring_timer(_):
    db, how, t0 = f"timer{next(numbers)}", random.choice(["import", "import", "sql", "rename", "fork"]), now()
    if how in ("sql", "rename"):
        statements = TIMERS.format("roost_timers" if how == "sql" else "later").split(";") + ["ALTER TABLE later RENAME TO roost_timers"] * (how == "rename")
        results = sql(db, ["BEGIN", *statements, "COMMIT", CLOSE])[0]
        is_done = is_sound(results)
    else:
        file = sqlite3.connect(":memory:")
        file.executescript(TIMERS.format("roost_timers"))
        is_done = keyed("PUT", f"/db/{db}/file", file.serialize())[0] == 200
        if is_done and how == "fork" and keyed("POST", f"/db/{db}/fork", {"to": db + ".fork"})[0] == 200:
            timers[db + ".fork"] = {"how": "forked", "t0": t0, "t1": now()}
    if is_done:
        timers[db] = {"how": how, "t0": t0, "t1": now()}


def take_timers():
    while not quiet.wait(0.2):
        came.update(due["db"] for due in ask("POST", "/due?wait=2s&ttl=20s&limit=1000")[1].get("due", []))


def follow(node):
    """Takes its cursor from one node as soon as that gives one."""
    while (reply := ask("GET", "/changes", node=node))[0] != 200:
        if quiet.wait(0.1):
            return
    cursors[node], cursor = now(), reply[1]["cursor"]
    while not quiet.wait(0.3):
        status, got, _ = ask("GET", f"/changes?wait=2s&cursor={cursor}")
        cursor = got.get("cursor", cursor)
        for change in got.get("changes", []):
            fed[node][change["db"]] = max(fed[node][change["db"]], change["txid"])
        if status not in (200, *RETRY):
            found.append(("the feed refused its cursor", status, got, round(now() - cursors[node], 1)))


def export(db, since=None, *flags, bucket=None):
    t0, file = since or now(), rig.dir / f"{uuid.uuid4()}.sqlite"
    run = rig.on_bucket("export", db, file, *flags, bucket=bucket)
    if run.returncode or "DAMAGED" in run.stdout + run.stderr.upper():
        return found.append(("an export failed", db, bucket, run.returncode, run.stderr[-500:]))
    copies.append({"how": "from a backup" if bucket else "export", "db": db, "t0": t0, "ids": [id for id, in sqlite3.connect(file).execute("SELECT id FROM t ORDER BY n")]})
    file.unlink()


def back_up(_):
    t0, run = now(), rig.on_bucket("backup", "--to", "s3://vault", "--keep", 99, "--json")
    if run.returncode or "DAMAGED" in (run.stdout + run.stderr).upper().replace('"DAMAGED":0', ""):
        return found.append(("a backup failed", run.returncode, round(t0 - began), run.stdout[-400:], run.stderr[-400:]))
    generations.append((generation := json.loads(run.stdout.splitlines()[-1])["totals"]["generation"], t0))
    threading.Thread(target=each, args=(lambda db: export(db, t0, "--generation", generation, bucket="s3://vault"), HOT + random.sample(WARM, 6), 2), daemon=True).start()


def read_all(node=None):
    return dict(each(lambda db: (db, [id for id, in sql(db, ["SELECT id FROM t ORDER BY n", CLOSE], node=node)[0][0]]), HOT + WARM, 64))


def drill(kept):
    (generation, t0), node = kept, 100 + kept[0]
    run = rig.on_bucket("backup", "restore", "--generation", generation, "--to", f"s3://drill/{generation}", bucket="s3://vault")
    if run.returncode:
        return found.append(("a restore failed", generation, run.stdout[-300:], run.stderr[-300:]))
    rig.start(node, bucket=f"s3://drill/{generation}", threads=1)
    copies.extend({"how": "restored", "db": db, "t0": t0, "ids": ids} for db, ids in read_all(node).items())
    if ask("POST", "/due?prefix=none", node=node)[0] == 400:
        tally["restored fleets upgraded"] += not rig.on_bucket("upgrade", bucket=f"s3://drill/{generation}").returncode
    wanted, deadline = {db for db, it in timers.items() if it["t1"] < t0}, now() + 45
    while wanted and now() < deadline and not time.sleep(0.2):
        wanted -= {due["db"] for due in ask("POST", "/due?wait=2s&ttl=10s&limit=1000", node=node)[1].get("due", [])}
    found.extend(("a restored timer never came", db, generation) for db in wanted)


def strike(kind, node):
    process = rig.nodes[node]
    print(f"{now() - began:.0f} s: {kind} n{node}", flush=True)
    tally[kind] += 1
    if kind == "kill-all":
        each(lambda it: rig.strike("kill", it, DICE.uniform(0, 5)), NODES)
    elif kind.startswith("drain-"):
        process.terminate()
        time.sleep(DICE.choice([DICE.uniform(0, 1.5), DICE.uniform(0, 6)]))
        if kind == "drain-frozen":
            rig.strike("pause", node, DICE.uniform(2, 14))
        process.send_signal(signal.SIGKILL if kind == "drain-killed" else signal.SIGCONT)
        process.wait()
        shutil.rmtree(rig.dir / f"n{node}", ignore_errors=True)
        rig.up(node, wait=False)
    else:
        rig.strike(kind, node, DICE.uniform(1, 13))
    time.sleep(DICE.uniform(4, 9))
    for it in set(NODES) - set(rig.alive()):
        found.append(("a node ended by itself", it, (rig.dir / f"n{it}.log").read_text()[-400:]))
        rig.up(it, wait=False)


def upgrade():
    """Its first run is killed."""
    command = [BIN / "roost", "upgrade", "--bucket", rig.bucket, "--endpoint", rig.endpoint]
    for limit in itertools.chain([DICE.uniform(1, 6)], itertools.repeat(150)):
        try:
            if not subprocess.run(command, env=KEYS, capture_output=True, timeout=limit).returncode:
                return print(f"{now() - began:.0f} s: upgraded", flush=True)
        except subprocess.TimeoutExpired:
            tally["upgrade killed"] += 1
        time.sleep(1)


def judge(replies, copies, came, fed):
    wrong, of = [], defaultdict(list)
    for e in replies:
        of[e["db"]].append(e)
    for db, events in of.items():
        ids, made = final[db], {e["count"]: e["txid"] for e in events if e["id"] and e["txid"]}
        wrong += [("applied twice", db)] * (len(set(ids)) < len(ids))
        ended = sorted(events, key=lambda e: e["t1"])
        ends = [e["t1"] for e in ended]
        most = {field: [0, *itertools.accumulate((e[field] or 0 for e in ended), max)] for field in ("txid", "count")}
        before = lambda e, field: most[field][bisect.bisect_left(ends, e["t0"])]
        for e in events:
            if e["how"] == "lost":
                wrong += [("a lost transaction applied", e)] * (e["id"] in ids)
                continue
            wrong += [("a txid went back", e, before(e, "txid"))] * (0 < e["txid"] < before(e, "txid") and (e["how"] != "SELECT 1" or e["t0"] > rolled))
            if (count := e["count"]) is not None:
                wrong += [("stale", e)] * (count < before(e, "count"))
                wrong += [("vanished", e)] * bool(count > len(ids) or e["id"] and ids[count - 1] != e["id"])
                if e["txid"] and not made.get(count, 0) <= e["txid"] < made.get(count + 1, 2 ** 64):
                    wrong.append(("a txid names another state", e, made.get(count), made.get(count + 1)))
            if e["id"]:
                wrong += [("the feed missed a commit", node, e) for node, since in cursors.items() if e["t0"] > since and fed[node][db] < e["txid"]]
        wrong += [("a copy is wrong", it["how"], db, len(it["ids"]), before(it, "count")) for it in copies
                  if it["db"] == db and (len(it["ids"]) < before(it, "count") or it["ids"] != ids[:len(it["ids"])])]
    wrong += [("the feed missed a name", node, db, it) for db, it in timers.items() for node, since in cursors.items() if it["t0"] > since and not fed[node][db]]
    return wrong + [("a timer never came", db, it["how"], round(it["t0"] - began), round(it["t1"] - began)) for db, it in timers.items() if db not in came]


def lies():
    changed = lambda **fields: [e | fields if e is lie else e for e in replies]
    lie, commit = next(e for e in reversed(replies) if e["how"] == COUNT), next(e for e in replies if e["how"] == "write")
    told = {"a txid went back": (changed(txid=1), copies, came, fed), "a txid names another state": (changed(txid=1), copies, came, fed),
            "stale": (changed(count=0), copies, came, fed), "vanished": (changed(count=10 ** 9), copies, came, fed),
            "a lost transaction applied": ([*replies, commit | {"how": "lost"}], copies, came, fed),
            "a copy is wrong": (replies, [it | {"ids": it["ids"][:1]} for it in copies], came, fed), "a timer never came": (replies, copies, set(), fed),
            "the feed missed a commit": (replies, copies, came, defaultdict(Counter)), "the feed missed a name": (replies, copies, came, defaultdict(Counter))}
    return {kind: any(it[0] == kind for it in judge(*record)) for kind, record in told.items()}


def repeat(acts, dbs, pause):
    while not over.wait(random.uniform(0, 2 * pause)):
        random.choice(acts)(random.choice(dbs))


threading.excepthook = lambda it: found.append(("the probe itself failed", repr(it.exc_value), it.exc_traceback.tb_lineno))
rig.builds = dict.fromkeys(NODES, Path(OLDER)) if OLDER else {}
for node in NODES:
    rig.up(node)
each(lambda db: sql(db, [TABLE, CLOSE]), HOT + WARM, 64)
began = now()
loads = [([write, write, write, transact], [db], 0.05) for db in HOT * 3] + [([read], [db], 0.05) for db in HOT * 2] + [([write, write, read, transact], WARM, 0.4)] * 30
loads += [([export], HOT, 0.3), ([export], WARM, 0.3), ([export], WARM + HOT * 20, 0.3), ([back_up], [None], 0.5)] + [([bring_timer], [None], 0.8)] * 4
clients = [threading.Thread(target=repeat, args=load, daemon=True) for load in loads]
for thread in clients + [threading.Thread(target=follow, args=[node], daemon=True) for node in NODES] + [threading.Thread(target=take_timers, daemon=True)]:
    thread.start()
time.sleep(12)
rolled = began  # The last release gives a query that reads no table any earlier txid.
if OLDER:
    for node in NODES:
        rig.builds[node] = BIN
        strike(DICE.choice(["drain", "kill", "drain-frozen", "drain-killed"]), node)
    rolled = now()
    clients.append(threading.Timer(DICE.uniform(0, 4), upgrade))
    clients[-1].start()
while now() < began + int(OPTIONS.get("seconds", 150)):
    strike(DICE.choice(FAULTS), DICE.choice(NODES))
over.set()
for thread in clients:
    thread.join()
drills = threading.Thread(target=each, args=(drill, {generations[0], generations[len(generations) // 2], generations[-1]} if generations else []))
drills.start()
final, deadline = read_all(), now() + 60
while now() < deadline and any("never came" in it[0] or "feed" in it[0] for it in judge(replies, [], came, fed)):
    time.sleep(3)
quiet.set()
verified = rig.on_bucket("verify")
drills.join()
rig.keep_logs()
caught = lies()
print(Counter(e["how"] for e in replies), Counter(it["how"] for it in copies), Counter(it["how"] for it in timers.values()), tally, sep="\n")
print(f"{len(replies)} replies, {len(generations)} backups, {sum(caught.values())} lies caught; the longest write took {max(e['t1'] - e['t0'] for e in replies if e['how'] == 'write'):.1f} s")
report(found + judge(replies, copies, came, fed) + [("a lie passed", kind) for kind in caught if not caught[kind]] + [("verify", verified.stdout[-500:])] * bool(verified.returncode))
