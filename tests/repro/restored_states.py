"""Earlier states must be as their clients saw them, and be kept for the retention, whatever happens to the nodes.

Two clients write to each database, and read all of it before and after each write, in the same transaction. Others restore, export and fork
states that were seen, by transaction and by time. Meanwhile nodes are killed and wiped, frozen and drained, and the bucket loses replies and
applies writes late. At the end every node is killed, and states are exported from the bucket alone. Further arguments: the seconds, and a seed.
"""
import collections, hashlib, http.client, json, random, shutil, signal, sqlite3, subprocess, sys, time, uuid
from contextlib import closing
from typing import Any, NamedTuple

from fleet import BIN, KEYS, Fleet, each, verdict

SECONDS, SEED = (int(it) for it in sys.argv[2:4] or (70, 1))
RETAIN_S, NODES, DATABASES = 25, range(3), [f"db{k}" for k in range(8)]
LOOK = "SELECT group_concat(id || ':' || length(x) || hex(substr(x, 1, 4)) || hex(substr(x, length(x) / 2, 4)) || hex(substr(x, -4))) FROM t"


class State(NamedTuple):
    txid: int
    digest: str
    # It was the latest at some time after this.
    since: float
    # Its own time, if a client asked while it was the latest.
    at: str | None = None


seen: dict[str, list[State]] = {db: [] for db in DATABASES}
counts: collections.Counter[str] = collections.Counter()
wrong: list[str] = []


def start(i: int) -> None:
    fleet.start(i, "--retain", f"{RETAIN_S}s")


def ask(method: str, path: str, body: Any = None) -> tuple[int, bytes, int]:
    """The status, the body and the transaction of the first answer that is final."""
    headers, deadline = {"Idempotency-Key": uuid.uuid4().hex}, time.time() + 120
    while time.time() < deadline:
        with closing(http.client.HTTPConnection("127.0.0.1", fleet.ports[random.choice(NODES)], timeout=15)) as link:
            try:
                link.request(method, path, body and json.dumps(body), headers)
                reply = link.getresponse()
                answer = reply.status, reply.read(), int(reply.getheader("Roost-Txid", -1))
                assert b"DAMAGED" not in answer[1][:300], answer
                if reply.status < 500 and reply.status != 429:
                    return answer
            except (OSError, http.client.HTTPException):
                pass
        time.sleep(0.1)
    raise TimeoutError(path)


def digest(text: str | None) -> str:
    return hashlib.sha256((text or "").encode()).hexdigest()[:12]


def sql(db: str, *statements: str) -> tuple[list[str], int]:
    """A digest of each row that they return, and the transaction."""
    steps = [{"type": "execute", "stmt": {"sql": it}} for it in statements]
    status, body, txid = ask("POST", f"/db/{db}/v3/pipeline", {"requests": [*steps, {"type": "close"}]})
    assert status == 200 and b'"error"' not in body, body
    return [digest(row[0].get("value")) for it in json.loads(body)["results"][:-1] for row in it["response"]["result"]["rows"]], txid


def digest_of_file(file: bytes) -> str:
    with closing(sqlite3.connect(":memory:")) as stock:
        stock.deserialize(file[:18] + b"\1\1" + file[20:])
        assert stock.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return digest(stock.execute(LOOK).fetchone()[0])


def write(db: str, rng: random.Random) -> None:
    blob, some = f"randomblob({int(10 ** rng.uniform(1.5, 5.7))})", "id IN (SELECT id FROM t ORDER BY random() LIMIT 2)"
    change = rng.choice(["SELECT 1 WHERE 0", f"UPDATE t SET x = {blob} WHERE {some}", f"DELETE FROM t WHERE {some}"])
    began = time.time()
    (before, after), txid = sql(db, "BEGIN IMMEDIATE", LOOK, change, f"INSERT INTO t (x) VALUES ({blob})", LOOK, "COMMIT")
    newest = json.loads(ask("GET", f"/db/{db}/history")[1])["newest"]
    seen[db] += [State(txid - 1, before, began), State(txid, after, began, newest["at"] if newest["txid"] == txid else None)]


def choose(db: str, rng: random.Random) -> tuple[State, str, int | str]:
    """Most are near the end of the retention."""
    wanted = time.time() - rng.choice([rng.uniform(0, 3 * RETAIN_S), RETAIN_S - rng.uniform(1, 5)])
    state = min(seen[db], key=lambda it: (abs(it.since - wanted), rng.random()))
    return state, *(("at", state.at) if state.at and rng.random() < 0.7 else ("txid", state.txid))


def judge(how: str, db: str, state: State, found: str | None) -> None:
    """`found` is None if the state was said to have expired."""
    counts[how if found else "expired"] += 1
    if found != state.digest and (found or time.time() - state.since < RETAIN_S):
        wrong.append(f"{how} of {db} gave {found} for {state} at {time.time()}")


def go_back(db: str, rng: random.Random) -> None:
    (state, field, value), how, found = choose(db, rng), rng.choice(["export", "export", "fork", "restore"]), None
    if how == "export":
        status, body, _ = ask("GET", f"/db/{db}/file?{field}={value}")
    else:
        copy = {"to": uuid.uuid4().hex} if how == "fork" else {}
        status, body, _ = ask("POST", f"/db/{db}/{how}", {field: value, **copy})
    assert status in (200, 201, 410), body
    if status != 410 and how == "restore":
        # The next write reads this transaction, and must agree.
        seen[db].append(State(json.loads(body)["txid"], found := state.digest, state.since))
    elif status != 410:
        found = digest_of_file(body) if how == "export" else sql(copy["to"], LOOK)[0][0]
    judge(how, db, state, found)


def keep_doing(job: tuple[int, tuple[str, Any]]) -> None:
    number, (db, deed) = job
    rng, is_sleepy = random.Random(f"{SEED} {number}"), DATABASES.index(db) % 2
    while time.time() < end:
        deed(db, rng)
        time.sleep(min(rng.expovariate(0.12 if is_sleepy else 20 if deed is write else 1), 8))


def harm() -> None:
    rng = random.Random(SEED)
    while time.time() < end - 5:
        for fault in rng.sample([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP], 3):
            time.sleep(rng.uniform(2, 5))
            node = fleet.nodes[i := rng.choice(NODES)]
            node.send_signal(fault)
            counts[fault.name] += 1
            if fault == signal.SIGSTOP:
                time.sleep(rng.uniform(3, 14))
                node.send_signal(signal.SIGCONT)
            else:
                node.wait()
                shutil.rmtree(fleet.dir / f"n{i}")
                start(i)
            if time.time() > end - 5:
                return


def from_the_bucket(*words: Any) -> subprocess.CompletedProcess[str]:
    place = ["--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"]
    return subprocess.run([BIN / "roost", *map(str, words), *place], env=KEYS, capture_output=True, text=True)


def export_from_the_bucket(job: tuple[int, str]) -> None:
    number, db = job
    (state, field, value), file = choose(db, random.Random(number)), fleet.dir / f"{number}.sqlite"
    ended = from_the_bucket("export", db, file, f"--{field}", value)
    assert not ended.returncode or "is not kept" in ended.stderr, ended.stderr
    judge("export with no node", db, state, None if ended.returncode else digest_of_file(file.read_bytes()))


fleet = Fleet("--latency", "cloud", "--lost-reply-fraction", 0.01, "--late-write-fraction", 0.01, "--conflict-fraction", 0.01)
each(start, NODES)
for name in DATABASES:
    sql(name, "CREATE TABLE t (id INTEGER PRIMARY KEY, x)")
    write(name, random.Random(SEED))
end = time.time() + SECONDS
jobs = list(enumerate((db, deed) for db in DATABASES for deed in (write, write, go_back)))
each(lambda job: keep_doing(job) if job else harm(), [None, *jobs])
assert len(fleet.alive()) == len(NODES), "a node has stopped by itself"
each(fleet.kill, NODES)
each(export_from_the_bucket, enumerate(DATABASES * 4), threads=8)
if (verified := from_the_bucket("verify")).returncode:
    wrong.append(verified.stdout + verified.stderr)
for name, states in seen.items():
    first: dict[int, str] = {}
    wrong += [f"{name} had two states at {it.txid}" for it in states if first.setdefault(it.txid, it.digest) != it.digest]
assert all(counts[it] for it in ("export", "fork", "restore", "expired", "export with no node")), counts
verdict(not wrong, f"{sum(map(len, seen.values()))} states were seen; {dict(counts)}; {len(wrong)} were wrong {wrong[:5]}")
