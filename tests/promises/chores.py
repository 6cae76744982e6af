"""Clients that run an operator's commands on many databases, and often kill them. A command's line in the record has `exit` and `output`."""
import copy, itertools, subprocess, time
from concurrent.futures import ThreadPoolExecutor

from load import BULK, HOT, LEDGERS, LOOK, Client, now, read_file

MIGRATED, IDLE_S = [f"chore.job{k}" for k in range(6)], 10
# The fleet has that much less of a bucket that throttles.
BACKUP_REQUESTS_PER_S = 150


def command(c: Client, kind: str, words: list, seconds: float, **notes: object) -> int:
    """Runs `roost`, and kills it after so many seconds."""
    env, began = {**c.run.env, "AWS_ACCESS_KEY_ID": kind, "ROOST_TOKEN": c.run.tokens["admin"]}, now()
    env["ROOST_URL"] = ",".join(f"http://127.0.0.1:{port}" for port in c.rng.sample(list(c.run.ports.values()), len(c.run.ports)))
    with subprocess.Popen([c.run.roost, *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=env) as child:
        try:
            output = child.communicate(timeout=seconds)[0]
        except subprocess.TimeoutExpired:
            child.kill()
            output = child.communicate()[0]
    c.run.note(kind=kind, t0=began, t1=now(), exit=child.returncode, output=output[-1000:], **notes)
    return child.returncode


def archivist(c: Client) -> None:
    """Backs the fleet up again and again, until the load ends and one run has finished. After each later run, finished or not, it reads the backup."""
    words = ["backup", *c.run.bucket, "--to", c.run.vault[1], "--to-endpoint", c.run.vault[3], "--requests-per-s", BACKUP_REQUESTS_PER_S]
    file, since = c.run.dir / "from-the-backup.sqlite", None
    for is_cut_short in itertools.cycle([True, False]):
        if not c.going(4) and (since or now() > c.run.ends + 30):
            break
        began = now()
        if command(c, "archive", words, c.rng.uniform(1, 8) if is_cut_short else c.run.ends + (0 if since else 60) - began) == 0:
            since = began
        for db in HOT + BULK[:1] + c.rng.sample(LEDGERS, 12) if since else []:
            code = command(c, "unpack", ["export", db, file, *c.run.vault], 60)
            got = [f"exit code {code}"] if code else read_file(file.read_bytes(), [LOOK, "SELECT * FROM blobs"])
            c.run.note(kind="backup_copy", db=db, since=since, t1=now(), got=got)


def look_at_jobs(c: Client, db: str) -> None:
    c.until(c.sql("migrated", db, ["SELECT job FROM t"], keyed=False))


def migrator(c: Client) -> None:
    """Runs each job twice at once, kills one of the two, and runs it again until it succeeds."""
    for job in itertools.count():
        def run(seconds: float) -> int:
            return command(c, "job", ["sql", "--prefix", "chore.job", "--job", f"job-{job}", "--parallel", 2, f"INSERT INTO t VALUES ({job})"],
                           seconds, job=job)
        with ThreadPoolExecutor() as pool:
            list(pool.map(run, [c.rng.uniform(0.1, 1), c.rng.uniform(0.1, 5)]))
        while c.going(0.5) and run(c.run.ends - now()) != 0:
            pass
        if not c.going(2):
            return
        look_at_jobs(c, c.rng.choice(MIGRATED))


def reaper(c: Client, delay: float) -> None:
    """Lets some databases fall asleep, and then deletes the idle ones while it writes to most. One is written between a listing and its deletion."""
    def send(kind: str, db: str, *statements: str, **notes: object) -> None:
        copy.copy(c).until(c.sql(kind, db, statements, **notes))  # A client holds one reply at a time.

    def write(db: str, after: float = 0) -> None:
        time.sleep(after)
        send("stir", db, "CREATE TABLE IF NOT EXISTS t(x)", "INSERT INTO t VALUES (1)", prefix=prefix)

    time.sleep(delay)
    while now() + 90 < c.run.ends:
        prefix = f"chore.idle{next(c.ids)}."
        dbs = [f"{prefix}{k}" for k in range(8)]
        with ThreadPoolExecutor(len(dbs)) as pool:
            list(pool.map(lambda db: send("tidy", db, "CREATE TABLE t(x)"), dbs))
            time.sleep(max(0, min(80, c.run.ends - now())))
            page = c.until(c.op("idlers", None, "GET", f"/db?prefix={prefix}&idle={IDLE_S}s", keyed=False, who="admin"), 20)
            for idler in page["got"][0]["details"][:1] if page["status"] == 200 else []:
                write(idler["name"])
                c.until(c.op("stale_delete", idler["name"], "DELETE", f"/db/{idler['name']}/txid/{idler['txid']}"))
            writes = pool.map(write, dbs[:6], [c.rng.uniform(0, 2) for _ in dbs])
            command(c, "reap", ["delete", "--prefix", prefix, "--idle", f"{IDLE_S}s", "--parallel", 2, "--yes"], 20, prefix=prefix)
            list(writes)
            list(pool.map(lambda db: send("reaped", db, "SELECT count(*) FROM t", keyed=False, who="reader"), dbs))


JOBS = [("admin", archivist), ("chore", migrator), *(("chore", reaper, 13 * k) for k in range(6))]
