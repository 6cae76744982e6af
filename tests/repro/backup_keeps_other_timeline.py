"""The live prefix is put back from a copy that was made with every node stopped, as docs/bucket.md allows. `roost backup`
compares only txids, so it then exits 0 and calls a database unchanged, though the backup has the abandoned rows and
lacks the acknowledged ones. `--check-all` and `verify` pass too, and a restore loses those commits."""
import http.client, subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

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


def store(method, key, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + key, body)
    reply = connection.getresponse()
    assert reply.status < 300, (method, key, reply.status)
    return reply.read()


def backup(*flags):
    return roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault", "--endpoint", STORE, *flags)


def session(i, *statements):
    fleet.start(i, bucket="s3://repro/live")
    for sql in statements:
        assert fleet.sql(i, "agent-7", sql)[0] == 200
    stop(i)


session(0, "CREATE TABLE t(x)", "INSERT INTO t VALUES ('first')")
copy = {key: store("GET", "/" + key) for key in fleet.keys("live/")}
assert backup()[0] == 0
if not CONTROL:
    session(1, "DELETE FROM t")  # The mistake, which the timer carries over.
    assert backup()[0] == 0
    for key in fleet.keys("live/"):
        store("DELETE", "/" + key)
    for key, body in copy.items():
        store("PUT", "/" + key, body)
    code, said = roost("verify", "--bucket", "s3://repro/live", "--endpoint", STORE)
    assert code == 0, f"the copy of a stopped fleet does not verify: {said}"
session(2, "INSERT INTO t VALUES ('second')")

runs = [backup(), backup("--check-all"), roost("verify", "--bucket", "s3://repro/vault", "--endpoint", STORE)]
print(*runs, sep="\n")
if runs[0][0] != 0:
    verdict(True, "the backup was refused")
fleet.start(3, bucket="s3://repro/vault")
found = fleet.sql(3, "agent-7", "SELECT x FROM t")[1][0]
verdict(found == [["first"], ["second"]], f"'first' and 'second' were acknowledged before a backup that exited 0, and it has {found}")
