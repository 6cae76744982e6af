"""docs/history.md, "After damage": `roost export --bucket --txid N` reads the states that are sound, and an import over the database keeps them.
If the damage is a lost segment, the import drops every commit since the last checkpoint, also those before that segment, which could
be exported until then. With --control no segment is lost."""
import http.client, re, subprocess, sys
from fleet import BIN, KEYS, Fleet, rows, verdict

fleet = Fleet()
LIVE, VAULT = "s3://repro/live", "s3://repro/vault"


def roost(*words):
    done = subprocess.run([BIN / "roost", *map(str, words)], capture_output=True, text=True, timeout=120, cwd=fleet.dir,
                          env={**KEYS, "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"})
    return done.returncode, (done.stdout + done.stderr).strip()


def store(method, key):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + key)
    return connection.getresponse().read().decode()


def segments():
    """Each cell's key and version."""
    listing = fleet.listing("live/")
    cells = [dict(re.findall(r"<(Key|ETag)>([^<]*)", entry)) for entry in listing.split("<Contents>")[1:]]
    return {(cell["Key"], cell["ETag"]) for cell in cells if "/log/" in cell["Key"]}


def insert(count):
    for _ in range(count):
        assert fleet.sql(0, "a", "INSERT INTO t VALUES ('paid')") == (200, [[]])


fleet.start(0, bucket=LIVE)
assert fleet.sql(0, "a", f"CREATE TABLE t AS {rows(300, 3000)}") == (200, [[]])
assert fleet.http(0, "GET", "/db/a/file")[0] == 200  # This makes a checkpoint.
assert roost("backup", "--bucket", LIVE, "--to", VAULT)[0] == 0
insert(6)
before = segments()
insert(1)
lost = segments() - before
insert(6)
fleet.kill(0)
if "--control" not in sys.argv:
    for key, _ in lost:
        store("DELETE", "/" + key)
fleet.start(1, bucket=LIVE)
fleet.sql(1, "a", "SELECT 1")
plain = roost("export", "a", "1.sqlite", "--bucket", LIVE, "--txid", 1)[0]
sound = roost("export", "a", "6.sqlite", "--bucket", LIVE, "--txid", 6, "--allow-older")
if sound[0] == 2:
    sound = roost("export", "a", "6.sqlite", "--bucket", LIVE, "--allow-older")
assert sound[0] == 0, sound
assert roost("export", "a", "a.sqlite", "--bucket", VAULT)[0] == 0
node = "--url", f"http://127.0.0.1:{fleet.ports[1]}"
assert roost("import", "a", "a.sqlite", *node)[0] == 0
code, text = roost("restore", "a", "--txid", 6, *node)
verdict(code == 0, f"before the import, `export --txid 1` exits {plain}, and with --allow-older: {sound[1]} After it, `restore --txid 6` exits {code}: {text}")
