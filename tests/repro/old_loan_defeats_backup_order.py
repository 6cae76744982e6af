"""`a` was once renamed to `b`, and that was backed up. Then `b` is renamed back, the small `c` is renamed to `b`, and `c` is used again.
The next run replaces `c` first, and is killed as it writes `b`. So c's old contents are under no name. `--control` makes `b` afresh."""
import json, sqlite3, subprocess, sys, threading, time
import layout
from fleet import BIN, KEYS, Fleet, rows, verdict

fleet, writing = Fleet(), threading.Event()
fleet.start(0, bucket="s3://repro/live")
BACKUP = ["backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault"]


def roost(*words, port=fleet.bucket_port):
    return subprocess.Popen([BIN / "roost", *words, "--endpoint", f"http://127.0.0.1:{port}"], env=KEYS, stdout=subprocess.DEVNULL)


def rename(source, to):
    fleet.http(0, "DELETE", f"/db/{to}")
    assert fleet.http(0, "POST", f"/db/{source}/fork", json.dumps({"to": to}))[0] == 200
    assert fleet.http(0, "DELETE", f"/db/{source}")[0] == 200


def meddle(method, path):
    if method == "PUT" and layout.is_request_to_back_up("b", path):
        writing.set()
        time.sleep(60)


def tables(name):
    file = fleet.dir / f"{name}.db"
    return [] if roost("export", name, file, "--bucket", "s3://repro/vault").wait() else [it for it, in sqlite3.connect(file).execute("SELECT name FROM sqlite_master")]


first = "b" if "--control" in sys.argv else "a"
assert fleet.sql(0, first, "CREATE TABLE large AS " + rows(100, 10000))[0] == 200
assert fleet.http(0, "PUT", f"/db/{first}/file", fleet.http(0, "GET", f"/db/{first}/file")[1])[0] == 200
if first == "a":
    rename("a", "b")
assert fleet.sql(0, "a", "CREATE TABLE stale(x)")[0] == fleet.sql(0, "c", "CREATE TABLE precious(x)")[0] == 200
assert roost(*BACKUP).wait() == 0
rename("b", "a")
rename("c", "b")
assert fleet.sql(0, "c", "CREATE TABLE fresh(x)")[0] == 200
run = roost(*BACKUP, port=fleet.proxy(meddle))
fleet.processes.append(run)
assert writing.wait(20)
time.sleep(1)
run.kill()
found = {name: tables(name) for name in "abc"}
verdict(["precious"] in found.values(), f"the backup has {found}")
