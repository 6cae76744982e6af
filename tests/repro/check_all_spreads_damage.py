"""A layer has several parts. One is damaged in the backup and another in the original, so each can be repaired from the other. `roost backup --check-all`,
the manual's remedy for the first, overwrites the backup's sound part with the original's damaged one. Then no sound copy of it is left anywhere."""
import http.client, re, subprocess, sys
import layout
from fleet import BIN, KEYS, Fleet, rows, verdict

CONTROL = sys.argv[2:] == ["--control"]
fleet = Fleet(nodes=1)
roost = lambda *args: subprocess.run([BIN / "roost", *args], capture_output=True, text=True, timeout=100,
                                     env={**KEYS, "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"})


def store(method, path, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, path, body)
    reply = connection.getresponse()
    assert reply.status < 300, (method, path, reply.status)
    return reply.read()


def damage(path):
    spoilt = bytearray(store("GET", path))
    spoilt[50_000] ^= 1
    store("PUT", path, spoilt)


assert fleet.sql(0, "agent-7", "CREATE TABLE t(x)", f"INSERT INTO t {rows(1500, 4000)}") == (200, [[], []])
assert fleet.http(0, "GET", "/db/agent-7/file")[0] == 200  # This makes a checkpoint, as falling asleep would.
assert roost("backup", "--bucket", "s3://repro", "--to", "s3://vault").returncode == 0
second, first = re.search(r"<Key>(([^<]*/layers/[^<]*)\.1)</Key>", fleet.listing()).groups()
damage(f"/repro/{second}")
second, first = (layout.copy_of(key, fleet.keys(bucket="vault")) for key in (second, first))
sound = store("GET", f"/vault/{second}")
if not CONTROL:
    damage(f"/vault/{first}")
ran = roost("backup", "--bucket", "s3://repro", "--to", "s3://vault", "--check-all")
is_sound = store("GET", f"/vault/{second}") == sound
verdict(is_sound, f"the backup's {second} is {'still sound' if is_sound else 'now damaged too'}; exit code {ran.returncode}: {ran.stderr.split('error: ')[-1].strip()}")
