"""A deletion gets 504 while the bucket holds its last write. `GET /db/NAME/record` asks no owner, so it still shows the database,
and the deletion lands afterwards. With `bucket`, the look is `roost inspect --bucket`."""
import json, subprocess, sys, threading, time
from fleet import BIN, KEYS, Fleet, verdict

PLACE = "s3://repro/live"
fleet, released, swaps = Fleet(), threading.Event(), None


def hold_second_swap(method, path):
    if swaps is not None and method == "PUT" and path.split("?")[0].endswith(key):
        swaps.append(path)
        if len(swaps) > 1:
            released.wait(60)


def record():
    if "bucket" in sys.argv[2:]:
        environment = {**KEYS, "ROOST_ENDPOINT": f"http://127.0.0.1:{fleet.bucket_port}"}
        return json.loads(subprocess.check_output([BIN / "roost", "inspect", "a", "--bucket", PLACE, "--json"], env=environment))
    return json.loads(fleet.http(0, "GET", "/db/a/record")[1])


fleet.start(0, bucket=PLACE, endpoint=fleet.proxy(hold_second_swap))
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
key, swaps = record()["key"], []
assert fleet.http(0, "DELETE", "/db/a")[0] == 504
first = record().get("deleted")
released.set()
assert any(record().get("deleted") or time.sleep(0.5) for _ in range(60))
verdict(first is not False, f"after the 504 the record showed deleted = {first}, and later True")
