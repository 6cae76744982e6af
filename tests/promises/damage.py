#!/usr/bin/env python3
"""Gives databases random lives, removes or sets back their objects while no node runs, and then asks for each in a random way.

    damage.py BINARIES SEED [--older DIR] [--backup] [--restored] [--upgrade] [--wills] [--repair] [--kill] [--lie]

The answer must be the latest state or DAMAGED, and never DAMAGED for a database that was left alone. `--older` lives the lives on
an earlier release, and upgrades. `--backup` asks a fleet that is restored after the damage. `--restored` damages one that was restored before.
`--repair` first deletes or replaces each, and does harm again. `--wills` gives so few writes that nodes leave wills. `--lie` takes the catalogue's word away.
"""
import json
import random
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "repro"))
import fleet as fleets
import layout
from fleet import KEYS, Fleet, each, verdict

NEW, seed = fleets.BIN, int(sys.argv[2])
fleet = Fleet()
NAMES = [f"d{i}x" for i in range(240)]
dice = {name: random.Random(f"{seed}{name}") for name in NAMES}
latest: dict[str, str | None] = dict.fromkeys(NAMES)
lives: dict[str, list[str]] = {name: [] for name in NAMES}
children: dict[str, str] = {}
copies: list[dict[str, dict[str, bytes]]] = []


def roost(*arguments: str) -> None:
    done = subprocess.run([NEW / "roost", *arguments, "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"], env=KEYS, capture_output=True, text=True)
    print(arguments[:2], done.returncode, (done.stdout + done.stderr)[-300:], flush=True)


def keys(kind: str = "") -> list[str]:
    return list(layout.sizes(lambda query: fleet.ask_bucket("GET", "/repro" + query)[1].decode(), kind))


def objects() -> dict[str, dict[str, bytes]]:
    found: dict[str, dict[str, bytes]] = {name: {} for name in NAMES}
    for key in keys():
        for name in found.keys() & key.split("/")[2:3]:
            status, body = fleet.ask_bucket("GET", f"/repro/{key}")
            found[name] |= {key: body} if status == 200 else {}
    return found


def ask(method: str, path: str, body: str | bytes | None = None, key: str | None = None) -> tuple[int, bytes]:
    for _ in range(20):
        status, reply = fleet.http(random.choice(fleet.alive()), method, path, body, {"Idempotency-Key": key} if key else None)
        if status not in (0, 429, 503, 504):
            break
        time.sleep(0.5)
    return status, reply


def sql(name: str, *statements: str) -> tuple[int, bytes]:
    requests = [{"type": "execute", "stmt": {"sql": s}} for s in statements]
    return ask("POST", f"/db/{name}/v3/pipeline", json.dumps({"requests": [*requests, {"type": "close"}]}))


def write(name: str, value: str, size: int = 0) -> None:
    reply = sql(name, "CREATE TABLE IF NOT EXISTS t(k PRIMARY KEY, v, pad)", f"REPLACE INTO t VALUES (1, '{value}', randomblob({size}))")
    assert reply[0] == 200, (name, lives[name], reply)


def live(name: str) -> None:
    act, value = dice[name].choice(["write", "write", "large", "delete", "import", "fork", "lend", "read", "none", "restore", *["write"] * 30 * ("--wills" in sys.argv)]), f"v{len(lives[name])}"
    lives[name].append(act)
    reply = 200, b""
    if act in ("write", "large"):
        write(name, value, 200_000 * (act == "large"))
    elif act == "delete":
        reply, value = ask("DELETE", f"/db/{name}", key=value), None
    elif act in ("import", "fork"):
        write(f"source-{name}", value, 100_000)
        if act == "fork":
            ask("DELETE", f"/db/{name}", key="gone" + value)
            reply = ask("POST", f"/db/source-{name}/fork", json.dumps({"to": name}), value)
        else:
            reply = ask("PUT", f"/db/{name}/file", ask("GET", f"/db/source-{name}/file")[1], value)
    elif act == "restore" and latest[name]:
        write(name, value)
        txid = json.loads(ask("GET", f"/db/{name}")[1])["txid"]
        write(name, "undone")
        reply = ask("POST", f"/db/{name}/restore", json.dumps({"txid": txid}), value)
    else:
        value = latest[name]
        if act == "lend":
            child = f"child{len(lives[name])}-{name}"
            reply = ask("POST", f"/db/{name}/fork", json.dumps({"to": child}), "k")
            children.update({child: value} if value else {})
        elif act == "read":
            reply = ask("GET", f"/db/{name}/file")
    assert reply[0] == 200 or reply[0] == 404 and value is None, (name, lives[name], reply)
    latest[name] = value


def repair(name: str) -> None:
    """Gives the database up, and begins it again."""
    write(f"spare-{name}", "repaired")
    lives[name].append(how := dice[name].choice(["PUT", "DELETE"]))
    reply = ask("PUT", f"/db/{name}/file", ask("GET", f"/db/spare-{name}/file")[1]) if how == "PUT" else ask("DELETE", f"/db/{name}")
    assert reply[0] in (200, 404), (name, lives[name], harms[name], reply)
    latest[name] = "repaired" if how == "PUT" else None
    if dice[name].random() < 0.5:
        latest[name] = "written"
        write(name, "written")


def start(bucket: str = "s3://repro") -> None:
    for i in range(2):
        fleet.start(i, *["--bucket-writes-per-s", "60"] * ("--wills" in sys.argv), bucket=bucket)


def stop(kills: bool) -> None:
    for i in fleet.alive():
        fleet.nodes[i].kill() if kills else fleet.nodes[i].terminate()
        fleet.nodes[i].wait()


def harm(name: str) -> str:
    """Returns what it did."""
    how, age = dice[name].choice(["nothing", "record", "all", "old record", "old all", "old all"]), dice[name].randrange(len(copies))
    is_chosen = lambda key: "all" in how or layout.selects(layout.RECORDS, key)
    if how != "nothing":
        for key in filter(is_chosen, now[name]):
            fleet.ask_bucket("DELETE", f"/repro/{key}")
    for key in filter(is_chosen, copies[age][name]) if "old" in how else []:
        fleet.ask_bucket("PUT", f"/repro/{key}", copies[age][name][key])
    return f"{how} {age}" if "old" in how else how


def look(name: str) -> tuple[str, str]:
    first, target = dice[name].choice(["read", "write", "describe", "export", "fork", "onto", "lease", "settle", "history", "wait", "unwanted"]), name
    replies = []
    if first == "write":
        replies.append(sql(name, "CREATE TABLE IF NOT EXISTS u(x)"))
    elif first in ("describe", "export", "history", "wait"):
        replies.append(ask("GET", f"/db/{name}" + {"export": "/file", "history": "/history", "wait": "?after_txid=0&wait=1s"}.get(first, "")))
    elif first == "fork":
        replies.append(ask("POST", f"/db/{name}/fork", json.dumps({"to": f"copy-{name}"}), "look"))
        target = f"copy-{name}" if replies[0][0] == 200 else name
    elif first == "onto" and latest[name]:
        write(f"stranger-{name}", "stranger")
        replies.append(ask("POST", f"/db/stranger-{name}/fork", json.dumps({"to": name}), "look"))
    elif first == "lease":
        replies.append(ask("POST", f"/db/{name}/lease", '{"name": "run", "ttl": "1s"}', "look"))
    elif first == "settle":
        replies.append(fleet.http(0, "POST", f"/db/{name}/settle", None, {"Idempotency-Key": "never", "Roost-Not-After": int(time.time()) + 400}))
    elif first == "unwanted":
        replies.append(ask("DELETE", f"/db/{name}/txid/1000000", key="look"))
    replies.append(sql(target, "SELECT v FROM t"))
    status, reply = replies[-1]
    if latest[name] and replies[0][0] == 404:
        return first, "WRONG: 404"
    if any(b"DAMAGED" in body[:2000] for _, body in replies) and harms[name] == "nothing":
        return first, f"WRONG: {replies}"
    if status == 500 and b"DAMAGED" in reply:
        return first, "damaged"
    is_latest = (f'"{latest[name]}"'.encode() if latest[name] else b"no such table") in reply
    return first, "latest" if is_latest else f"WRONG: {status} {reply[:260]!r}"


if "--older" in sys.argv:
    fleets.BIN = Path(sys.argv[sys.argv.index("--older") + 1])
for round_ in range(3):
    start()
    for _ in range(2):
        each(live, NAMES)
        if "--wills" in sys.argv:
            time.sleep(8)
        copies.append(objects())
    if round_ == 2 and fleets.BIN != NEW:
        fleets.BIN = NEW
        for i in range(2):
            fleet.nodes[i].terminate()
            fleet.nodes[i].wait()
            fleet.start(i)
        roost("upgrade", "--bucket", "s3://repro")
    if round_ == 2 and "--kill" in sys.argv:
        time.sleep(10)
    stop("--kill" in sys.argv)
if "--restored" in sys.argv:
    roost("backup", "--bucket", "s3://repro", "--to", "s3://vault/a")
    each(lambda key: fleet.ask_bucket("DELETE", f"/repro/{key}"), keys())
    roost("backup", "restore", "--bucket", "s3://vault/a", "--to", "s3://repro")
now = objects()
harms = dict(zip(NAMES, each(harm, NAMES), strict=True))
for key in keys("catalogue") if "--lie" in sys.argv else []:
    fleet.ask_bucket("DELETE", f"/repro/{key}")
if "--upgrade" in sys.argv or "--lie" in sys.argv:
    roost("upgrade", "--bucket", "s3://repro")
if "--backup" in sys.argv:
    roost("backup", "--bucket", "s3://repro", "--to", "s3://vault/a")
    roost("backup", "restore", "--bucket", "s3://vault/a", "--to", "s3://restored/a")
for i in range(2):
    subprocess.run(["rm", "-rf", fleet.dir / f"n{i}"], check=True)
start("s3://restored/a" if "--backup" in sys.argv else "s3://repro")
if "--repair" in sys.argv:
    each(repair, NAMES)
    time.sleep(20)
    stop(False)
    copies.append(now)
    now = objects()
    harms = dict(zip(NAMES, each(harm, NAMES), strict=True))
    start()
looks = each(look, NAMES)
wrong = [f"{name} {lives[name]} {harms[name]}: wanted {latest[name]}, {seen}" for name, seen in zip(NAMES, looks, strict=True) if "WRONG" in seen[1]]
if "--repair" in sys.argv:
    exports = each(lambda child: ask("GET", f"/db/{child}/file"), children)
    print(len(children), "forks:", Counter(status for status, _ in exports))
    wrong += [f"{child}: {body[:200]!r}" for child, (status, body) in zip(children, exports, strict=True) if status != 500 and children[child].encode() not in body]
print(*wrong, Counter(answer[:7] for _, answer in looks), sep="\n")
verdict(bool(wrong) == ("--lie" in sys.argv), f"{len(wrong)} of {len(NAMES)} answers were wrong")
