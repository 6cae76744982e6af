#!/usr/bin/env python3
"""Backs a fleet up while its nodes start and die under load, and holds every kept generation against the clients' record.

Backup runs overlap, and are killed and frozen. Each database has a writer that settles its keys, clients that wait for its changes, and in some a
keeper who deletes, restores or renames it. `generations_judge.py` has the checks and a lie for each. It talks only to loopback.
"""
import argparse, http.client, itertools, json, random, shutil, signal, subprocess, sys, threading, time
from pathlib import Path

import generations_judge as judge

sys.path.append(str(Path(__file__).resolve().parents[1] / "repro"))
from fleet import BIN, KEYS, Fleet, each  # noqa: E402

now = time.monotonic
TABLE = "CREATE TABLE IF NOT EXISTS t(id INTEGER PRIMARY KEY, body)"
WRITTEN = [f"{kind}{k}" for kind, count in [("plain", 16), ("sleepy", 12), ("deleted", 6), ("restored", 6)] for k in range(count)]
RENAMED = [f"renamed{k}" for k in range(4)]


def pipeline(*statements: str) -> dict:
    return {"requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements] + [{"type": "close"}]}


class Play:
    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.ids, self.nodes, self.ends = args, itertools.count(1), list(range(args.nodes)), float("inf")
        self.fleet = Fleet(*"--latency cloud --lost-reply-fraction 0.005 --late-write-fraction 0.01 --stall-fraction 0.002".split(), "--writes-per-s", args.writes_per_s)
        self.file, self.busy = open(args.out / "record.jsonl", "ab", buffering=0), [threading.Lock() for _ in self.nodes]

    def note(self, **event: object) -> None:
        self.file.write(json.dumps({"t1": now(), **event}).encode() + b"\n")

    def going(self, pause: float = 0) -> bool:
        time.sleep(max(0, min(pause, self.ends - now())))
        return now() < self.ends

    def send(self, method: str, path: str, body: dict | None = None, headers: dict | None = None, timeout: float = 30) -> dict:
        node, began = random.choice(self.nodes), now()
        link = http.client.HTTPConnection("127.0.0.1", self.fleet.ports[node], timeout=timeout)
        try:
            link.request(method, path, body and json.dumps(body), headers or {})
            reply = link.getresponse()
            status, got, txid = reply.status, json.loads(reply.read()), reply.getheader("Roost-Txid")
        except (OSError, http.client.HTTPException):
            status, got, txid = 0, {}, None
        finally:
            link.close()
        errors = [result["error"]["message"] for result in got.get("results", []) if result["type"] == "error"]
        return {"t0": began, "t1": now(), "node": node, "status": status, "got": got, "code": got.get("code"), "errors": errors, "txid": int(txid) if txid else got.get("txid")}

    def until(self, *request: object) -> dict:
        began = now()
        while (e := self.send(*request))["status"] in (0, 429, 503, 504) and now() < began + 150:
            time.sleep(0.2)
        return e | {"t0": began}

    def key(self, id: int | None = None) -> dict:
        return {"Idempotency-Key": f"k{id or next(self.ids)}", "Roost-Not-After": str(int(time.time()) + 480)}

    def writer(self, db: str, rng: random.Random) -> None:
        """Often gives up on a write before its reply can have come, and then settles its key."""
        fence = {"Roost-Fence": self.fences[db]} if db in self.fences else {}
        while self.going(rng.uniform(0, 110) if db.startswith("sleepy") else rng.expovariate(2)):
            id, began = next(self.ids), now()
            write = pipeline(TABLE, f"INSERT INTO t VALUES ({id}, randomblob({rng.choice([100] * 20 + [5000] * 8 + [300_000])}))")
            e = self.send("POST", f"/db/{db}/v3/pipeline", write, self.key(id) | fence, rng.choice([0.001, 0.02, 0.1, 3, 3, 25]))
            if settles := e["status"] in (0, 429, 503, 504):
                e = self.until("POST", f"/db/{db}/settle", None, self.key(id))
            self.note(**e | {"t0": began, "got": None}, kind="write", db=db, id=id, settled=settles)

    def waiter(self, db: str, rng: random.Random) -> None:
        seen = 0
        while self.going(rng.uniform(0, 150) if db.startswith("sleepy") else rng.choice([0, 0.05, 0.3, 1])):
            after, wait_s = max(0, seen - rng.choice([0, 0, 0, 1, -3])) // (step := rng.choice([1, 1, 50])) * step, rng.choice([0, 1, 3, 10, 30])
            e = self.send("GET", f"/db/{db}?after_txid={after}&wait={wait_s}s", timeout=rng.choice([0.5, 90, 90, 90]))
            self.note(**e, kind="wait", db=db, after=after, wait_s=wait_s)
            seen = e["txid"] or seen

    def keeper(self, db: str, rng: random.Random) -> None:
        while self.going(rng.uniform(1, 12)):
            if db.startswith("deleted"):
                self.note(**self.until("DELETE", f"/db/{db}", None, self.key()), kind="delete", db=db)
            elif txid := self.send("GET", f"/db/{db}")["txid"]:
                time.sleep(1)
                self.note(**self.until("POST", f"/db/{db}/restore", {"txid": txid}, self.key()), kind="restore", db=db, to=txid)

    def renamer(self, family: str, rng: random.Random) -> None:
        name = f"{family}.0"
        while self.going(rng.uniform(0, 6)):
            began, later = now(), f"{family}.{rng.randrange(10 ** 9)}"
            assert (e := self.until("POST", f"/db/{name}/fork", {"to": later}, self.key()))["status"] == 200, e
            assert (e := self.until("DELETE", f"/db/{name}", None, self.key()))["status"] == 200, e
            self.note(kind="rename", db=family, t0=began, to=(name := later))

    def start(self, node: int, bucket: str = "s3://repro", wait: bool = False) -> None:
        self.fleet.start(node, "--bucket-writes-per-s", self.args.writes_per_s, env=KEYS | {"AWS_ACCESS_KEY_ID": f"n{node}"}, bucket=bucket, wait=wait, threads=1)

    def control(self, order: dict) -> int:
        link = http.client.HTTPConnection("127.0.0.1", self.fleet.bucket_port)
        link.request("POST", "/_control", json.dumps(order))
        return json.loads(link.getresponse().read())

    def await_ready(self, node: int) -> None:
        began = now()
        while not (is_ready := self.fleet.http(node, "GET", "/ready", timeout=2)[0] == 200) and now() < began + 120:
            time.sleep(0.2)
        self.note(kind="ready", node=node, t0=began, is_ready=is_ready)

    def inflict(self, fault: str, node: int, rng: random.Random) -> None:
        fleet, process = self.fleet, self.fleet.nodes[node]
        if fault == "freeze":
            process.send_signal(signal.SIGSTOP)
            time.sleep(rng.choice([2, 5, 15]))
            process.send_signal(signal.SIGCONT)
        elif fault == "cut":
            lift = self.control({"inject": {"callers": {"one": f"n{node}"}, "fault": "cut"}})
            time.sleep(rng.choice([3, 14]))
            self.control({"lift": lift})
        else:
            if fault == "drain":
                process.terminate()
                process.wait()
            for _ in range(rng.randint(3, 7) if fault == "restarts" else 0):
                fleet.kill(node)
                self.start(node)
                time.sleep(rng.uniform(0.2, 4))
            fleet.kill(node)
            shutil.rmtree(fleet.dir / f"n{node}", ignore_errors=True)
            self.start(node)

    def faults(self, _: str, rng: random.Random) -> None:
        while self.going(rng.uniform(1, 8)):
            node, fault = rng.choice(self.nodes), rng.choice(["kill", "restarts", "restarts", "drain", "freeze", "cut"])
            with self.busy[node]:
                began = now()
                self.inflict(fault, node, rng)
                self.note(kind="fault", fault=fault, node=node, t0=began)
                self.await_ready(node)

    def roost(self, *words: object) -> subprocess.Popen:
        command = [BIN / "roost", *map(str, words), "--json", "--endpoint", f"http://127.0.0.1:{self.fleet.bucket_port}"]
        self.fleet.processes.append(child := subprocess.Popen(command, env=KEYS, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        return child

    def back_up(self, _: str, rng: random.Random) -> None:
        while self.going(rng.uniform(0, 5)):
            began, fate = now(), rng.choice(["none", "none", "kill", "freeze"])
            run = self.roost("backup", "--bucket", "s3://repro", "--to", "s3://vault", "--keep", self.args.keep)
            if fate != "none":
                time.sleep(rng.uniform(0.5, 12))
                run.send_signal(signal.SIGKILL if fate == "kill" else signal.SIGSTOP)
                self.going(rng.uniform(5, 50) * (fate == "freeze"))
                run.send_signal(signal.SIGCONT)
            self.note(kind="backup", t0=began, output=run.communicate()[0], exit=run.returncode, fate=fate)

    def read_all(self, generation: int | None) -> None:
        def read(db: str) -> None:
            e = self.until("POST", f"/db/{db}/v3/pipeline", pipeline("SELECT id FROM t"))
            rows = e["got"]["results"][0]["response"]["result"]["rows"] if e["status"] == 200 and not e["errors"] else []
            self.note(**e | {"got": None}, kind="contents", db=db, generation=generation, ids=[int(row[0]["value"]) for row in rows])
            if db in self.fences:
                e = self.until("POST", f"/db/{db}/v3/pipeline", pipeline("DELETE FROM t WHERE id < 0"), {"Roost-Fence": self.fences[db]})
                self.note(**e, kind="fence", db=db, generation=generation)
        names, after = [], ""
        while after is not None:
            page = self.until("GET", "/db" + (after and f"?after={after}"))["got"]
            names, after = names + page["databases"], page["next"]
        each(read, {*names, *WRITTEN})
        self.note(kind="names", generation=generation, names=names)

    def check_generation(self, generation: int) -> None:
        began, prefix = now(), f"s3://drill/{generation}"
        for words in (["verify"], ["backup", "restore", "--to", prefix]):
            if "restore" in words:
                run = self.roost(*words, "--bucket", "s3://vault", "--generation", generation)
                time.sleep(random.uniform(1, 6))
                run.kill()
                if run.wait() == 0:
                    continue
            run = self.roost(*words, "--bucket", "s3://vault", "--generation", generation)
            self.note(kind="command", words=words, generation=generation, t0=began, output=run.communicate()[0], exit=run.returncode)
        self.start(100 + generation, prefix)
        self.await_ready(100 + generation)

    def play(self) -> None:
        fleet, args = self.fleet, self.args
        for node in self.nodes:
            self.start(node)
        each(self.await_ready, self.nodes)
        each(lambda db: self.until("POST", f"/db/{db}/v3/pipeline", pipeline(TABLE, "INSERT INTO t VALUES (0, randomblob(1000000))"), self.key()), WRITTEN + [f"{db}.0" for db in RENAMED], 8)
        self.fences = {db: self.until("POST", f"/db/{db}/lease", {"name": "run", "ttl": "5s"}, self.key())["got"]["fence"] for db in WRITTEN[:28:2]}
        jobs = [(self.writer, db) for db in WRITTEN] + [(self.renamer, db) for db in RENAMED] + [(self.back_up, "")] * 3 + [(self.faults, "")] * (1 + (args.nodes > 4))
        jobs += [(self.waiter, db) for db in WRITTEN[12:] for _ in range(1 if db.startswith("sleepy") else 8)] + [(self.keeper, db) for db in WRITTEN[28:]]
        self.ends = now() + args.seconds
        each(lambda job: job[1][0](job[1][1], random.Random(f"{args.seed} {job[0]}")), enumerate(jobs), len(jobs))
        self.read_all(None)
        for node in self.nodes:
            fleet.kill(node)
        listed = self.roost("backup", "list", "--bucket", "s3://vault").communicate()[0]
        self.note(kind="generations", output=listed)
        generations = [kept["generation"] for kept in json.loads(listed)["generations"]]
        each(self.check_generation, generations)
        for generation in generations:
            self.nodes = [100 + generation]
            self.read_all(generation)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", help="the directory that has roost and roost-lab; it must come first")
    parser.add_argument("--out", type=Path, required=True, help="a directory for the record and the logs; if it has a record, that is judged again")
    for flag, default in [("--seed", 1), ("--seconds", 200), ("--nodes", 3), ("--writes-per-s", 3500), ("--keep", 3)]:
        parser.add_argument(flag, type=int, default=default)
    args = parser.parse_args()
    signal.signal(signal.SIGHUP, signal.SIG_IGN)  # Or what is frozen would die if the shell behind this run ended.
    if not (args.out / "record.jsonl").exists():
        args.out.mkdir(parents=True, exist_ok=True)
        play = Play(args)
        try:
            play.play()
        finally:
            for log in play.fleet.dir.glob("*.log"):
                shutil.copy(log, args.out)
            play.fleet.stop()
    return judge.report([json.loads(line) for line in open(args.out / "record.jsonl")])


if __name__ == "__main__":
    sys.exit(not main())
