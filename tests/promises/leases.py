"""Workers that take turns on a database by a lease, and go on writing under fences that they should have given up.

A grant's `op` stands for its holder. Each row of `work` has its holder, and the id of the row of that lease's name that came before it.
"""
import json, time

from load import RETRY, Client, file_of, now, outcome

CONTESTED, RESET = [f"lease.contested{k}" for k in range(4)], [f"lease.reset{k}" for k in range(4)]
KEPT, DORMANT = [f"lease.kept{k}" for k in range(6)], [f"lease.dormant{k}" for k in range(12)]
LEASED, SLEEP_S = CONTESTED + RESET + KEPT + DORMANT, 80
TABLE = "CREATE TABLE IF NOT EXISTS work(seq INTEGER PRIMARY KEY, name, id, holder, follows)"
LAST = "(SELECT id FROM work WHERE name = '{}' ORDER BY seq DESC LIMIT 1)"


def wait_for_leases(c: Client) -> None:
    """A fleet that begins on an earlier build has none until its upgrade."""
    while not c.run.upgraded.exists() and c.going(0.2):
        pass


def ask_for(c: Client, db: str, name: str, ttl: int) -> dict | None:
    """The notes of a new holder, which has looked at the last row, or None."""
    op = c.op("grant", db, "POST", f"/db/{db}/lease", json.dumps({"name": name, "ttl": f"{ttl}s"}), c.rng.random() < 0.5, name=name, ttl=ttl)
    if (e := c.until(op) if op["key"] else c.send(op))["status"] != 200:
        return None
    held = {"name": name, "holder": e["op"], "held": e["got"][0]["fence"]}
    if op["key"] and c.rng.random() < 0.3:
        c.repeat_later(op, 0, 5, 30)
    c.until(c.sql("handover", db, ["SELECT " + LAST.format(name)], keyed=False, **held))
    return held


def renew(c: Client, db: str, held: dict, ttl: int) -> dict:
    body = json.dumps({"name": held["name"], "ttl": f"{ttl}s", "fence": held["held"]})
    return c.send(c.op("renewal", db, "POST", f"/db/{db}/lease", body, keyed=False, ttl=ttl, **held), c.rng.choice([4, 30]))


def write(c: Client, db: str, held: dict) -> dict:
    """One row under a fence: in one request, in one whose body is slow on its way, or in a transaction that dawdles before its COMMIT."""
    id, dice = next(c.ids), c.rng.random()
    notes = {**held, "fence": held["held"], "id": id}
    insert = f"INSERT INTO work VALUES (NULL, '{held['name']}', {id}, {held['holder']}, {LAST.format(held['name'])}) RETURNING follows"
    if dice < 0.15:
        if outcome(e := c.until(c.sql("fenced", db, [c.rng.choice(["BEGIN", "BEGIN IMMEDIATE"]), insert], close=False, **notes))) != "OK":
            return e
        time.sleep(c.rng.uniform(0, 1.5))
        op = c.sql("fenced", db, ["COMMIT"], c.baton, commits=True, follows=e["got"][1][0][0], **notes)
    else:
        op = c.sql("fenced", db, [insert], keyed=dice < 0.8, commits=True, **notes)
    if not op["key"]:
        return c.send(op, 10, meanwhile=lambda: time.sleep(c.rng.choice([0, 0, 1])))
    if outcome(e := c.until(op)) == "OK" and c.rng.random() < 0.1:
        c.repeat_later(op, 3, 10, 40)
    return e


def worker(c: Client, db: str, name: str) -> None:
    """Renews its lease for a while. Then it releases it, or writes on until it is fenced. Now and then it tries a fence that it had long ago."""
    wait_for_leases(c)
    earlier = []
    while c.going(0.3):
        c.repeat_what_is_due()
        if earlier and c.rng.random() < 0.2:
            old = c.rng.choice(earlier[-c.rng.choice([1, 5, 100]):])
            write(c, db, old) if c.rng.random() < 0.7 else renew(c, db, old, c.rng.choice([0, 2]))
        if not (held := ask_for(c, db, name, ttl := c.rng.choice([1, 2, 4]))):
            continue
        earlier.append(held)
        renews_until, releases = now() + c.rng.uniform(0, 5), c.rng.random() < 0.3
        while c.going(0.05) and now() < renews_until + (0 if releases else ttl + 3) and write(c, db, held)["code"] != "FENCED":
            if now() < renews_until:
                renew(c, db, held, ttl)
        if releases:
            renew(c, db, held, 0)


def keeper(c: Client, db: str) -> None:
    """Has no rival, so its fence must outlast every failover, whether or not its time has run out. After a release it takes the lease again."""
    wait_for_leases(c)
    while c.going(0.5):
        if held := ask_for(c, db, "run", ttl := c.rng.choice([1, 10])):
            ends = now() + c.rng.uniform(5, 40)
            while now() < ends and c.going(0.5):
                write(c, db, held) if c.rng.random() < 0.7 else renew(c, db, held, ttl)
            while renew(c, db, held, 0)["status"] in RETRY and c.going(0.3):
                pass


def napper(c: Client, db: str) -> None:
    """Lets its database fall asleep with one fence ended and one in force, and wakes it under either."""
    wait_for_leases(c)
    fences = []
    while c.going(5):
        for _ in range(2):
            while c.going(0.5) and not (held := ask_for(c, db, "run", 1)):
                pass
            if c.going():
                fences.append(held)
                write(c, db, held)
        time.sleep(max(0, min(SLEEP_S, c.run.ends - now())))
        for held in c.rng.sample(fences[-3:], len(fences[-3:])):
            write(c, db, held)


def resetter(c: Client, db: str) -> None:
    """Puts back a state in which an earlier fence was in force, by a restore or from an export, or imports an empty table."""
    wait_for_leases(c)
    txids, files = [], [file_of(TABLE)]
    while c.going(2):
        if (e := c.until(c.op("saved", db, "GET", f"/db/{db}/file", keyed=False, queries=["SELECT * FROM work"]), 15))["status"] == 200:
            txids, files = txids[-2:] + [e["txid"]], files[-2:] + [c.reply]
        if txids and c.going(2):
            restore = c.op("reset", db, "POST", f"/db/{db}/restore", json.dumps({"txid": c.rng.choice(txids)}))
            c.until(c.rng.choice([restore, c.op("reset", db, "PUT", f"/db/{db}/file", c.rng.choice(files))]), 15)


def look_at_work(c: Client, db: str) -> None:
    c.until(c.sql("worked", db, ["SELECT * FROM work"], keyed=False), 25)


JOBS = ([("lease", worker, db, name) for db in CONTESTED + RESET for name in ["run"] * 3 + ["other"] * 2 * (db in CONTESTED[:2])]
        + [("lease", keeper, db) for db in KEPT] + [("lease", napper, db) for db in DORMANT] + [("lease", resetter, db) for db in RESET])
