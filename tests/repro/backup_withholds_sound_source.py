"""`main` is backed up, imported anew, written, and only then forked to `scratch`. The bucket loses a layer that only `scratch` has.
No later run copies `main`, which is sound, and none carries the deletion of `gone` over. `--control` damages nothing.
With `record`, a database that was never forked or replaced, and is in the backup, has its record damaged: no deletion is carried over."""
import http.client, json, sqlite3, subprocess, sys, time
from fleet import BIN, KEYS, Fleet, rows, verdict

fleet = Fleet()
fleet.start(0, bucket="s3://repro/live")
BACKUP = ["backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault"]


def roost(*words):
    return subprocess.run([BIN / "roost", *words, "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"], env=KEYS).returncode


def store(method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, path, body)
    return connection.getresponse().read().decode()


def tables(name):
    file = fleet.dir / f"{name}.db"
    return None if roost("export", name, file, "--bucket", "s3://repro/vault") else [it for it, in sqlite3.connect(file).execute("SELECT name FROM sqlite_master")]


for name in ("main", "gone", "plain"):
    assert fleet.sql(0, name, "CREATE TABLE old(x)")[0] == 200
assert roost(*BACKUP) == 0
if "record" not in sys.argv:
    assert fleet.sql(0, "seed", "CREATE TABLE imported AS " + rows(600, 10000))[0] == 200
    assert fleet.http(0, "PUT", "/db/main/file", fleet.http(0, "GET", "/db/seed/file")[1])[0] == 200
    assert fleet.http(0, "POST", "/db/main/fork", json.dumps({"to": "scratch"}))[0] == 200
    for i in range(30):  # Until it has a layer of its own.
        assert fleet.sql(0, "scratch", f"CREATE TABLE own{i} AS " + rows(300, 10000))[0] == 200
        time.sleep(1)
        if "layers/scratch/" in fleet.listing("live/"):
            break
    else:
        raise RuntimeError("no layer")
assert fleet.sql(0, "main", "CREATE TABLE precious(x)")[0] == 200
assert fleet.http(0, "DELETE", "/db/gone")[0] == 200
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
for key in [] if "--control" in sys.argv else fleet.keys("live/"):
    if "record" in sys.argv and key.endswith("entities/plain"):
        store("PUT", "/repro/" + key, b"garbage")
    if "layers/scratch/" in key:
        store("DELETE", "/repro/" + key)
codes = [roost(*BACKUP) for _ in range(3)]
assert roost("export", "main", fleet.dir / "live.db", "--bucket", "s3://repro/live") == 0, "main is not sound"
main, gone = tables("main"), tables("gone")
verdict("precious" in main and gone is None, f"three runs exited {codes}. In the backup main has {main}, and the deleted database has {gone}")
