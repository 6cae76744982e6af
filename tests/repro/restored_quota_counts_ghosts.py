"""Databases that a tenant creates while `roost backup` runs reach the backup's ledger, but not the backup.
After a restore by docs/backup.md, `roost tenant recount` succeeds and still charges for them, for good:
a tenant with one database is refused a second under a quota of five."""
import json, subprocess, sys, threading, time
from fleet import BIN, KEYS, Fleet, rows, verdict

CONTROL = "--control" in sys.argv
fleet = Fleet()
STORE = f"http://127.0.0.1:{fleet.bucket_port}"


def roost(*words):
    done = subprocess.run([BIN / "roost", *map(str, words)], capture_output=True, text=True, timeout=120,
                          env={**KEYS, "HOME": str(fleet.dir), "TMPDIR": str(fleet.dir)})
    return done.returncode, (done.stdout + done.stderr).strip()


def stop(i):
    fleet.nodes[i].terminate()
    fleet.nodes[i].wait()


def create(i, name):
    return fleet.sql(i, name, "CREATE TABLE t(x)", f"INSERT INTO t {rows(50, 3000)}")[0]


def tenant(i, *words):
    code, text = roost("tenant", *words, "--url", f"http://127.0.0.1:{fleet.ports[i]}")
    assert code == 0, text
    return text


def create_four():
    assert [create(0, f"acme.{n}") for n in range(2, 6)] == [200] * 4


once, is_done = threading.Lock(), []


def meddle(method, path):
    """Only delays: the tenant goes on working between the backup's listing and its first read of a record."""
    if method == "GET" and "/live/" in path and "/entities/" in path and not CONTROL:
        with once:
            if not is_done:
                is_done.append(create_four())


fleet.start(0, bucket="s3://repro/live")
tenant(0, "quota", "acme", "--databases", 5, "--storage", "100MB")
assert create(0, "acme.1") == 200
code, text = roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault",
                   "--endpoint", f"http://127.0.0.1:{fleet.proxy(meddle)}", "--to-endpoint", STORE)
assert code == 0 and (CONTROL or is_done), text
print(text)
if CONTROL:
    create_four()
fleet.kill(0)

fleet.start(1, bucket="s3://repro/vault")
print(tenant(1, "recount", "acme"))
names = json.loads(fleet.http(1, "GET", "/db?prefix=acme.")[1])["databases"]
for name in names[1:]:
    fleet.http(1, "DELETE", f"/db/{name}")
statuses = []
while len(statuses) < 3 and 200 not in statuses:
    time.sleep(11 if statuses else 0)  # A node audits the ledger before a refusal, once in 10 s.
    tenant(1, "recount", "acme")
    statuses.append(create(1, "acme.new"))
verdict(200 in statuses, f"the restored tenant has {names}, under a quota of 5; after each recount, a new database got {statuses}")
