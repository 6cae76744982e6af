"""times.py BIN [nodes=N] [seed=N] [scene=STEP,STEP,...] [old=DIR] [express] [latency=L]

Databases count upwards while clocks go wrong. A time must then name the state of that time, to within 3 s, or be refused.
A step is `WHO:jump:SECONDS`, `WHO:stop`, `WHO:right`, `WHO:drift:SECONDS`, `NODE:hide:SECONDS`, `NODE:leap:SECONDS`,
`NODE:kill`, `NODE:drain`, `NODE:pause:SECONDS` or a wait in seconds. WHO is `store`, `nodes`, or a node's number."""
import datetime, json, signal, sqlite3, struct, subprocess, threading, time
from collections import Counter, defaultdict
from pathlib import Path
from rig import DICE, EXPRESS, OPTIONS, Rig, each, report

NODES, SLACK_S = int(OPTIONS.get("nodes", 2)), 3.2
rig = Rig("--latency", OPTIONS.get("latency", "none"), bucket="s3://" + (EXPRESS if "express" in OPTIONS else "repro"))
subprocess.run(["cc", "-shared", "-fPIC", "-o", rig.dir / "clocks.so", Path(__file__).with_name("clocks.c"), "-ldl"], check=True)
clocks = {who: [0, 0, 0] for who in ["store", *range(NODES)]}
for who in clocks:
    (rig.dir / f"clock-{who}").write_bytes(bytes(24))
    rig.envs[who] = {"LD_PRELOAD": rig.dir / "clocks.so", "CLOCKS": rig.dir / f"clock-{who}"}
rig.processes[0].kill()
rig.processes[0].wait()
rig.spawn("bucket", rig.processes[0].args, rig.envs["store"])
if "old" in OPTIONS:
    rig.builds[0] = Path(OPTIONS["old"])
for i in range(NODES):
    rig.up(i)
PACES = {f"d{k}": pace for k, pace in enumerate([0.5, 0.5, 1, 1, 3, 3, 7, 7, 13, 13])} | {"imported0": 0.5, "imported1": 2, "imported2": 5}
writes, answers, is_over = defaultdict(list), [], threading.Event()
each(lambda db: rig.sql(0, db, "CREATE TABLE t AS SELECT 0 AS n"), PACES)
time.sleep(3)
START = time.time()


def set_clock(who: str | int, place: int, seconds: float) -> None:
    clocks[who][place] = seconds
    with open(rig.dir / f"clock-{who}", "r+b") as file:
        file.write(struct.pack("3q", *(int(it * 1e9) for it in clocks[who])))


def play(step: str) -> None:
    if ":" not in step:
        return time.sleep(float(step))
    name, what, seconds = (step + ":0").split(":")[:3]
    whom, seconds = range(NODES) if name == "nodes" else [name if name == "store" else int(name)], float(seconds)
    for who in whom:
        if what in ("jump", "right"):
            set_clock(who, 0, seconds)
            set_clock(who, 2, 0)
        elif what == "leap":
            set_clock(who, 1, clocks[who][1] + seconds)
        elif what == "stop":
            set_clock(who, 2, time.time() + clocks[who][0])
        elif what == "drift":
            for _ in range(100):
                set_clock(who, 0, clocks[who][0] + seconds / 100)
                time.sleep(0.15 / len(whom))
        elif what == "hide":
            rig.nodes[who].send_signal(signal.SIGSTOP)
            time.sleep(seconds + 0.2)
            for place in (0, 1):
                set_clock(who, place, clocks[who][place] - seconds)
            rig.nodes[who].send_signal(signal.SIGCONT)
        else:
            rig.strike(what, who, seconds)


def draw() -> list[str]:
    """At any moment the store's clock is right, or all the nodes' are."""
    steps = []
    for _ in range(DICE.choice([1, 1, 2])):
        who, node = DICE.choice(["store", "store", "nodes", "0"]), DICE.randrange(NODES)
        size = DICE.choice([5, 8, 15, 40, 100, 3600]) * DICE.choice([1, -1])
        wrong = DICE.choice([f"jump:{size}", f"jump:{size}", "stop", f"drift:{max(min(size, 12), -12)}"] + ["hide:7"] * (who == "0"))
        beside = DICE.choice([[], [f"{node}:kill", "5"], [f"{node}:drain", "5"], [f"{node}:pause:5"]])
        steps += [f"{who}:{wrong}", str(DICE.choice([1, 4, 9])), *beside, f"{who}:right", str(DICE.choice([1, 4, 9]))]
    return steps


def write(db: str) -> None:
    while not is_over.wait(PACES[db] * DICE.uniform(0.5, 1.5)):
        n, sent = len(writes[db]) + 1, time.time()
        writes[db].append([sent, float("inf")])
        (file := sqlite3.connect(":memory:")).execute(f"CREATE TABLE t AS SELECT {n} AS n")
        while (rig.http(DICE.randrange(NODES), "PUT", f"/db/{db}/file", file.serialize(), {"Idempotency-Key": str(n)})[0] != 200 if "imported" in db else
               rig.sql(DICE.randrange(NODES), db, f"UPDATE t SET n = {n} WHERE n < {n}") != (200, [[]])):
            time.sleep(0.1)
        writes[db][-1][1] = time.time()


def ask(db: str, at: float, how: str) -> None:
    text, node, copy = datetime.datetime.fromtimestamp(at, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ"), DICE.randrange(NODES), f"f{DICE.random()}"
    if how == "export":
        status, reply = rig.http(node, "GET", f"/db/{db}/file?at={text}")
    elif how == "bucket":
        done = rig.on_bucket("export", db, copy, "--at", text)
        status, reply = (400, done.stderr.encode()) if done.returncode else (200, (rig.dir / copy).read_bytes())
    else:
        status, reply = rig.http(node, "POST", f"/db/{db}/{how}", json.dumps({"at": text} | ({"to": copy} if how == "fork" else {})))
        if status == 200:
            status, reply = rig.http(node, "GET", f"/db/{copy if how == 'fork' else db}/file")
    n = None
    if status == 200:
        (file := sqlite3.connect(":memory:")).deserialize(reply)
        n = file.execute("SELECT n FROM t").fetchone()[0] if file.execute("SELECT 1 FROM sqlite_schema").fetchone() else -1
    answers.append((db, at, how, time.time(), n, status))


def ask_on() -> None:
    while not is_over.wait(0.1):
        ask(DICE.choice(list(PACES)), max(START, time.time() - 4 - DICE.expovariate(0.1)), "export")


def judge(answers: list[tuple]) -> list[tuple]:
    found, named = [], {}
    for db, at, how, asked, n, _ in answers:
        if n is not None:
            least, most = sum(acked < at - SLACK_S for _, acked in writes[db]), sum(sent < at + SLACK_S for sent, _ in writes[db])
            if not least <= n <= most:
                off = writes[db][n - 1][0] - at if n > most else writes[db][max(n, 0)][1] - at
                found.append((f"wrong state, {'afterwards' if asked > END else 'meanwhile'}", db, how, f"at {at - START:.1f}, asked {asked - START:.1f}: {n} for {least}..{most}, off by {off:.1f} s"))
            if named.setdefault((db, at), n) != n and at > START:
                found.append(("two states", db, how, round(at - START, 1), n, named[db, at]))
    return found


threads = [threading.Thread(target=write, args=(db,), daemon=True) for db in PACES] + [threading.Thread(target=ask_on, daemon=True)]
for thread in threads:
    thread.start()
time.sleep(6)
played = []
for step in OPTIONS["scene"].split(",") if "scene" in OPTIONS else draw():
    played.append(f"{step}@{time.time() - START:.0f}")
    play(step)
time.sleep(5)
is_over.set()
for thread in threads:
    thread.join(60)
time.sleep(4)
END = time.time()
expired = [("history expired", db) for db in PACES if rig.http(0, "GET", f"/db/{db}/file?txid=1")[0] != 200]
moments = [(db, START + 0.5 + k * 2.5) for db in PACES for k in range(int((END - START - 4) / 2.5))]
each(lambda it: ask(*it, "export"), moments, 8)
each(lambda it: ask(*it, "fork"), DICE.sample(moments, 30), 3)
for i in range(NODES):
    rig.kill(i)
each(lambda it: ask(*it, "bucket"), DICE.sample(moments, 30), 3)
rig.up(NODES - 1)
rig.ports = dict.fromkeys(rig.ports, rig.ports[NODES - 1])
each(lambda it: ask(*it, "export"), DICE.sample(moments, 40), 8)
each(lambda db: ask(db, DICE.choice(moments)[1], "restore"), PACES, 3)
rig.keep_logs()
print(" ".join(played))
print(sum(map(len, writes.values())), "commits;", len(answers), "answers:", dict(Counter(it[5] for it in answers)))
for lie in ([("d0", START, "export", END, len(writes["d0"]), 200)], [("d0", END, "export", END, 0, 200)], [("d0", START + 1, "fork", END, n, 200) for n in (0, 1)]):
    assert judge(lie), "the judge missed a lie"
report(expired + judge(answers))
