"""A database is renamed, by a fork and a deletion, after `roost backup` has listed the names and before it reads that database.
The run exits 0, and the backup has it under neither name. With `--control` the rename comes before the run."""
import json, subprocess, sys, threading
from fleet import BIN, KEYS, Fleet, verdict

fleet, once = Fleet(), threading.Lock()
fleet.start(0, bucket="s3://repro/live")


def roost(*words, port=fleet.bucket_port):
    return subprocess.run([BIN / "roost", *words, "--endpoint", f"http://127.0.0.1:{port}"], env=KEYS, capture_output=True, text=True, check=True).stdout


def rename():
    if once.acquire(blocking=False):
        assert fleet.http(0, "POST", "/db/former/fork", json.dumps({"to": "latter"}))[0] in (200, 201)
        assert fleet.http(0, "DELETE", "/db/former")[0] in (200, 204)


def meddle(method, path):
    if method == "GET" and "/live/" in path and path.split("?")[0].endswith("/former"):
        rename()


BACKUP = ["backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault"]
assert fleet.sql(0, "former", "CREATE TABLE t AS SELECT 1")[0] == 200
roost(*BACKUP)
if "--control" in sys.argv:
    rename()
said = roost(*BACKUP, port=fleet.proxy(meddle)).strip()
assert roost("list", "--bucket", "s3://repro/live").split() == ["latter"]
names = roost("list", "--bucket", "s3://repro/vault").split()
verdict(bool(names), f"the backup has {names}: {said}")
