"""During a run, `current` is renamed to `previous`, which was in use, and `current` is used again. The run is killed while it
uploads `previous`. The contents, which the backup had, are now in it under neither name. `--control` does not reuse `current`.
With `small` they fit in the record, so the fork has nothing on loan to say where they came from."""
import json, sqlite3, subprocess, sys, threading, time
import layout
from fleet import BIN, KEYS, Fleet, rows, verdict

fleet, once, renamed, uploading = Fleet(), threading.Lock(), threading.Event(), threading.Event()
fleet.start(0, bucket="s3://repro/live")
BACKUP = ["backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault"]


def roost(*words, port=fleet.bucket_port):
    return subprocess.Popen([BIN / "roost", *words, "--endpoint", f"http://127.0.0.1:{port}"], env=KEYS, stdout=subprocess.DEVNULL)


def meddle(method, path):
    name = path.split("?")[0]
    if method == "GET" and "/live/" in name and name.endswith(("/current", "/previous")):
        if once.acquire(blocking=False):
            assert fleet.http(0, "DELETE", "/db/previous")[0] in (200, 204)
            assert fleet.http(0, "POST", "/db/current/fork", json.dumps({"to": "previous"}))[0] in (200, 201)
            assert fleet.http(0, "DELETE", "/db/current")[0] in (200, 204)
            assert "--control" in sys.argv or fleet.sql(0, "current", "CREATE TABLE fresh(x)")[0] == 200
            renamed.set()
        renamed.wait()
    if method == "PUT" and layout.is_request_to_back_up("previous", name):
        uploading.set()
        time.sleep(60)


def tables(name):
    file = fleet.dir / f"{name}.db"
    if roost("export", name, file, "--bucket", "s3://repro/vault").wait():
        return []
    return [it for it, in sqlite3.connect(file).execute("SELECT name FROM sqlite_master")]


assert fleet.sql(0, "previous", "CREATE TABLE stale(x)")[0] == 200
assert fleet.sql(0, "current", "CREATE TABLE precious AS " + (rows(1, 10) if "small" in sys.argv else rows(600, 10000)))[0] == 200
assert roost(*BACKUP).wait() == 0 and tables("current") == ["precious"]
(fleet.dir / "current.db").unlink()
run = roost(*BACKUP, port=fleet.proxy(meddle))
fleet.processes.append(run)
assert uploading.wait(20)
time.sleep(2)
run.kill()
found = {name: tables(name) for name in ("current", "previous")}
verdict(["precious"] in found.values(), f"the backup has {found}")
