"""`roost backup` of a format 5 fleet with thousands of awake databases often stops for good, with no fault, no request, no message and no exit.
`survey::vouched` reads four parts of the catalogue ahead with `buffered`, and those are polled only while a copy's slot is free. One is left holding
the `logged_epochs` mutex, and all 250 copies then wait for it in `state_as_of`. With --control the fleet has 500 databases, too few to fill the slots.
With --s3 the commands see the latency of S3."""
import json, os, sys, time
from fleet import KEYS, Fleet, each, verdict

COUNT, ROUNDS, AT_ONCE = 500 if "--control" in sys.argv else 8000, 10, int(os.environ.get("AT_ONCE", 4))
fleet = Fleet()
fleet.start(0, "--bucket-writes-per-s", 20_000, "--bucket-reads-per-s", 20_000, bucket="s3://repro/live")
assert set(each(lambda n: fleet.sql(0, f"d{n}", "CREATE TABLE t(x)")[0], range(COUNT), 48)) == {200}
control = lambda command: fleet.ask_bucket("POST", "/_control", json.dumps(command))[1]


def hangs(run):
    """Whether a run, into a prefix of its own, asks nothing of the bucket for 20 s. One that is well under way is ended, to save time."""
    if "--s3" in sys.argv:
        control({"inject": {"callers": {"one": run}, "fault": {"latency": "s3"}}})
    backup = fleet.spawn(run, ["roost", "backup", "--bucket", "s3://repro/live", "--to", f"s3://repro/{run}",
                               "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"], KEYS | {"AWS_ACCESS_KEY_ID": run})
    last, since = None, time.time()
    while backup.poll() is None and time.time() - since < 20 and (last or {}).get("gets", 0) < 1500:
        time.sleep(0.3)
        if (now := json.loads(control("stats"))["by_caller"].get(run)) != last:
            last, since = now, time.time()
    assert not backup.poll(), (fleet.dir / f"{run}.log").read_text()
    backup.kill()
    return time.time() - since >= 20


for round in range(ROUNDS):
    if hung := sum(each(hangs, [f"run{round}-{n}" for n in range(AT_ONCE)])):
        break
verdict(not hung, f"{hung} of {(round + 1) * AT_ONCE} backups of {COUNT} databases went silent for 20 s, and did not exit")
