"""Many large commits and stalls of the bucket take a node of 256 MiB with 16 threads past --memory-mb.

150 databases get SQL that writes 1 to 16 MB, mostly zeros.
"""
import random
from fleet import *

MEMORY_MB, SECONDS = 256, 100
fleet = Fleet("--latency", "cloud", "--stream-mb-s", 80)
fleet.start(0, "--memory-mb", MEMORY_MB, "--disk-mb", 100, "--retain", "90s", threads=16)
names = [f"db{k}" for k in range(150)]
each(lambda db: fleet.sql(0, db, "CREATE TABLE b(k INTEGER PRIMARY KEY, o, v)"), names)
ends = time.time() + SECONDS


def goes_on() -> bool:
    return time.time() < ends and fleet.peak_mb(0) <= MEMORY_MB


def control(order: dict[str, object]) -> object:
    link = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    link.request("POST", "/_control", json.dumps(order))
    return json.loads(link.getresponse().read())


def stall() -> None:
    while time.sleep(10) or goes_on():
        fault = control({"inject": {"callers": "all", "fault": "stall"}})
        time.sleep(6)
        control({"lift": fault})


def write(db: str) -> None:
    dice = random.Random(db)
    while time.sleep(dice.random() * 1.4) or goes_on():
        count, first, mark = 10 * dice.randint(1, 16), dice.randrange(100), dice.random()
        blob = dice.choice(["zeroblob"] * 9 + ["randomblob"])
        keys = f"WITH RECURSIVE c(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM c WHERE i < {first + count})"
        replace = f"REPLACE INTO b {keys} SELECT i, {mark}, {blob}(100000) FROM c"
        update = f"UPDATE b SET o = {mark}, v = {blob}(99000) WHERE k < {count}"
        fleet.sql(0, db, dice.choice([replace] * 3 + [update]), headers={"Idempotency-Key": str(mark)})


threading.Thread(target=stall, daemon=True).start()
each(write, names, len(names))
peak_mb = fleet.peak_mb(0)
verdict(peak_mb <= MEMORY_MB, f"a node of {MEMORY_MB} MiB had {peak_mb} resident")
