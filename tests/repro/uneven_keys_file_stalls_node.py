"""Trigger: every other read of the --keys file takes 2 s (DELAY), as on a mount whose cache expires. The file never changes. A named pipe stands in.
Promise: D43. Cause: 2656a927 exempts a slow file only while the last TWO reads were slow. With --control the file is read at once."""
from fleet import *

DELAY = 0 if "--control" in sys.argv else float(os.environ.get("DELAY", 2))
f = Fleet()
roost = lambda *a: subprocess.run([BIN / "roost", *a], cwd=f.dir, env={}, capture_output=True, text=True, check=True).stdout.strip()
roost("token", "keygen", "--key", "k.key", "--keys", "k.pub")
auth = {"Authorization": "Bearer " + roost("token", "create", "--prefix", "t.", "--key", "k.key")}
pem, pipe, delay = (f.dir / "k.pub").read_bytes(), f.dir / "slow.pub", 0
os.mkfifo(pipe)


def serve_the_file():
    for read in itertools.count():
        with open(pipe, "wb") as file:
            os.mkfifo(f.dir / "next")  # So that each read gets one copy.
            os.replace(f.dir / "next", pipe)
            time.sleep(delay * (read % 2))
            file.write(pem)


threading.Thread(target=serve_the_file, daemon=True).start()
f.start(0, "--keys", pipe)
assert f.sql(0, "t.a", "CREATE TABLE t(x)", headers=auth)[0] == 200
delay = DELAY
time.sleep(6)


def client(k):
    times, end = [], time.time() + 20
    while (began := time.time()) < end:
        status = f.http(0, "GET", "/health")[0] if k == 0 else f.sql(0, "t.a", "INSERT INTO t VALUES (1)", headers=auth)[0]
        times.append((time.time() - began, status))
        time.sleep(0.05)
    return times


health, *writers = each(client, range(7))
writes = sum(writers, [])
stalled = sum(t for t, _ in health if t > 0.5)
print("statuses", {s for _, s in writes + health}, "writes", len(writes), f"slowest {max(writes)[0]:.2f} s")
verdict(stalled < 3, f"in 20 s, /health (which needs no token) stood still for {stalled:.1f} s, in {sum(t > 0.5 for t, _ in health)} stalls; {len(writes)} writes were done")
