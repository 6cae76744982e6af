"""`roost upgrade` has ended, and one node gives a cursor. Another, whose reads of `fleet` fail for a moment, still works in format 4. The deletions that it acknowledges then
never reach the feed, and the timers that it imports never come due. With `--control` the cursor is taken once both nodes give one.

Breaks docs/changes.md: "None is missed", and docs/timers.md: "An acknowledged timer comes due".
"""
import json, sqlite3, subprocess, sys, threading, time
from fleet import BIN, KEYS, Fleet, each, verdict

file = sqlite3.connect(":memory:")
file.executescript("CREATE TABLE roost_timers(name TEXT PRIMARY KEY, due_ms INTEGER NOT NULL, payload); INSERT INTO roost_timers VALUES ('a', 0, 0)")
image, fleet, is_deaf = file.serialize(), Fleet(), threading.Event()


def cursor_of(node: int) -> str:
    while (reply := fleet.http(node, "GET", "/changes"))[0] != 200:
        time.sleep(0.05)
    return json.loads(reply[1])["cursor"]


def change(name: str) -> int:
    return (fleet.http(1, "DELETE", f"/db/{name}") if name in deleted else fleet.http(1, "PUT", f"/db/{name}/file", image))[0]


fleet.start(0, env=KEYS | {"ROOST_TEST_FORMAT": "4"})
fleet.nodes[0].terminate()
fleet.nodes[0].wait()
fleet.start(0)
fleet.start(1, endpoint=fleet.proxy(lambda method, path: (503, b"") if is_deaf.is_set() and path.split("?")[0].endswith("/fleet") else None))
time.sleep(2)
names = fleet.databases_on(1, 8)
deleted, imported = names[:4], names[4:]
assert fleet.http(0, "GET", "/changes")[0] == 400
if "--control" not in sys.argv:
    is_deaf.set()
subprocess.run([BIN / "roost", "upgrade", "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"], env=KEYS, check=True)
if "--control" in sys.argv:
    cursor_of(1)
cursor = cursor_of(0)
threading.Timer(3, is_deaf.clear).start()
changed = {name for name, status in zip(names, each(change, names)) if status == 200}
shown, came, deadline = set(), set(), time.time() + 45
while (changed - shown or changed - came - set(deleted)) and time.time() < deadline:
    status, body = fleet.http(0, "GET", f"/changes?wait=1s&cursor={cursor}")
    if status == 200:
        cursor = json.loads(body)["cursor"]
        shown |= {entry["db"] for entry in json.loads(body)["changes"] if entry["txid"] > 1}
    status, body = fleet.http(0, "POST", "/due?ttl=1h")
    came |= {due["db"] for due in json.loads(body)["due"]} if status == 200 else set()
missed, asleep = changed - shown, changed - came - set(deleted)
verdict(not missed and not asleep, f"of {len(changed)} changes after its cursor the feed missed {len(missed)}, and {len(asleep)} imported timers never came due")
