#!/usr/bin/env python3
"""Checks history, forks, deletion and backups on databases of 1 to 50 MB, under the faults of check.py and with a retention that runs out.

It exits with 1 if a check is broken, had nothing to judge, or misses the lie that it is then told. `past_load.py` has the clients, and `past_judge.py` the checks.
"""
import argparse, contextlib, copy, itertools, json, sys, time, urllib.error, urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import check, past_judge, past_load
from check import NODES, NUMBERS, each
from load import Client, now
from past_load import ask, export

sys.path.append(str(Path(__file__).resolve().parents[1] / "repro"))
import layout


class Fleet(check.Fleet):
    def client(self) -> Client:
        return Client(self.run, next(NUMBERS), "past")

    def export_from_bucket(self, db: str) -> None:
        """This load has no ledgers, and its clients read the bucket all the time."""

    def deploy(self) -> None:
        for n in NODES:
            time.sleep(2)
            self.inflict(self.rng.choice(["drain", "kill_wipe"]), n, 0, self.rng)
            self.ready("deployed")

    def upgrade(self) -> None:
        """As the faults begin, so that the nodes and the databases change their format among them."""
        time.sleep(max(0, self.run.began + check.QUIET_S + 5 - now()))
        while self.roost("upgrade", *self.bucket)[1]:
            assert now() < self.run.ends, "The fleet could not be upgraded."
            time.sleep(1)
        self.run.note(kind="upgraded")

    def serve_the_backup(self, dbs: list[str]) -> None:
        run = copy.copy(self.run)
        run.ports = {"drill": self.port + 17}
        command = ["roost", "serve", *run.vault, "--name", "drill", "--data", "drill", "--keys", "roost.pub", "--threads", 2, "--memory-mb", check.MEMORY_MB,
                   "--disk-mb", 128, "--listen", f"127.0.0.1:{self.port + 17}", "--peer-listen", f"127.0.0.1:{self.port + 18}"]
        node, deadline = self.spawn("drill", *command), now() + 60
        # A restored fleet refuses earlier tokens until its operator accepts them.
        while ask(Client(run, next(NUMBERS), "past"), "drill", dbs[0], "GET")["status"] == 401:
            assert now() < deadline, "The restored fleet accepts no earlier token."
            self.roost("fleet", "set", *run.vault, "--accept-earlier-tokens")
            time.sleep(2)
        each(lambda db: export(Client(run, next(NUMBERS), "past"), db, kind="from_backup"), dbs, 4)
        node.kill()

    def keys(self, kind: str) -> list[str]:
        while True:
            with contextlib.suppress(urllib.error.HTTPError):  # The bucket loses some replies.
                return list(layout.sizes(lambda query: urllib.request.urlopen(f"{self.bucket[3]}/check{query}").read().decode(), kind))

    def delete_all(self, dbs: list[str]) -> None:
        """Half of them first, which must take nothing from the others."""
        before = len(self.keys(layout.LAYERS))
        self.rng.shuffle(dbs)
        each(lambda db: ask(self.client(), "delete", db, "DELETE"), dbs[::2], 8)
        time.sleep(20)
        self.read_back(dbs[1::2])
        each(lambda db: ask(self.client(), "delete", db, "DELETE"), dbs[1::2], 8)
        began, noted = now(), None
        # From here on the fleet is idle, so whoever runs this may give its cores to other work.
        self.run.record.with_name("waiting").touch()
        while (left := self.keys(layout.LAYERS)) and now() < began + past_judge.DELETION_S:
            if left != noted:
                self.run.note(kind="lingering", after=now() - began, count=len(left), some=left[:20])
                noted = left
            time.sleep(3)
        self.run.note(kind="emptied", before=before, left=left, took=now() - began)

    def read_back(self, dbs: list[str]) -> None:
        self.restart_on_empty_disks()
        each(lambda db: export(self.client(), db, kind="final"), dbs, 10)

    def verify(self, bucket: list[str], is_running: bool = False) -> None:
        output, code = self.roost("verify", *bucket)
        self.run.note(kind="verify", output=output[-1000:], exit=code, is_running=is_running)

    def play_the_past(self, seconds: int, retain_s: int, older: Path | None) -> None:
        run = self.run
        run.env["ROOST_RETAIN"], run.deployed = f"{retain_s}s", self.dir / "deployed"
        self.next_build = {n: itertools.chain([older.resolve()] if older else [], itertools.repeat("roost")) for n in NODES}
        self.open()
        run.began, run.ends = now(), now() + seconds
        run.note(kind="load", t1=run.ends, seed=run.seed, retain_s=retain_s)
        workers = [self.process(past_load.work, run, k, 4) for k in range(4)]
        if older:
            time.sleep(10)
            self.deploy()
        run.deployed.touch()
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda act: act(), [lambda: self.inflict_all(seconds)] + [self.upgrade] * bool(older)))
        run.note(kind="archives", count=len(self.keys("archives")))
        for worker in workers:
            worker.join()
        record = past_judge.Record([json.loads(line) for line in open(run.record)])
        made = sorted({*record.births, *record.commits})
        living = [db for db in made if db not in record.deaths]
        each(lambda act: act(), [lambda: self.read_back(living), lambda: self.verify(self.bucket, is_running=True), lambda: self.verify(run.vault) or self.serve_the_backup(made)])
        self.restart_on_empty_disks(meanwhile=lambda: self.verify(self.bucket))
        refused = [e["to"] for e in record.kinds["fork"] if 400 <= e["status"] < 429]
        each(lambda db: ask(self.client(), "absent", db, "GET"), [*record.deaths, *refused], 8)
        self.delete_all(living)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, nargs="?", help="the directory that has roost and roost-lab")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300, help="of load")
    parser.add_argument("--retain-s", type=int, default=100, help="longer than a database takes to fall asleep, and well under half of the load")
    # Gains a check of the upgrade among faults (journal/checking-format-4.md). Off because it needs another release's binary. Turn it on before a release.
    parser.add_argument("--older", type=Path, metavar="ROOST", help="begin with this earlier build, replace it a node at a time, and upgrade the fleet among the faults")
    parser.add_argument("--out", type=Path, help="a new directory for the record and the nodes' logs (default: a temporary one, which is kept)")
    parser.add_argument("--record", type=Path, help="judge this record again, and start no fleet")
    args = parser.parse_args()
    if not (args.record or args.binaries):
        parser.error("give the binaries or --record")
    if not args.record:
        args.record = check.prepare(args.out)
        fleet = Fleet(args.binaries, args.seed, args.record, check.FAULTS + check.MORE_FAULTS, False, None)
        try:
            fleet.play_the_past(args.seconds, args.retain_s, args.older)
        finally:
            fleet.stop()
    print(f"The record is {args.record}")
    return past_judge.report([json.loads(line) for line in open(args.record)])


if __name__ == "__main__":
    sys.exit(not main())
