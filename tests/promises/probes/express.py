"""express.py BIN [seed=N] [names=N] [seconds=N] [plain] [crowded] [garbage=SECONDS] [old=DIR]

On a bucket of S3 Express, Roost's Python client routes directly while nodes fail. Listings, backups and garbage are held against what it was told."""
import json, re, sys, threading, time
from collections import Counter, defaultdict
from pathlib import Path
from urllib.parse import quote
from rig import DICE, EXPRESS, OPTIONS, Rig, each, report

sys.path.insert(0, str(Path(__file__).resolve().parents[3] / "clients/python/src"))
import roost  # noqa: E402

STORE = "repro" if "plain" in OPTIONS else EXPRESS
VAULT, COPY = f"s3://{STORE}/vault", f"s3://{STORE}/copy"
rig = Rig("--latency", "express", "--lost-reply-fraction", 0.003, "--late-write-fraction", 0.003, "--conflict-fraction", 0.003, bucket=f"s3://{STORE}/live")
if "old" in OPTIONS:
    rig.builds[0] = Path(OPTIONS["old"])
for i in range(3):
    rig.up(i)
client = roost.Client([f"http://127.0.0.1:{port}" for port in rig.ports.values()])
names = sorted({DICE.choice("aAb_-0") + "".join(DICE.choices("aAb_-.0", k=DICE.randrange(8))) for _ in range(int(OPTIONS.get("names", 1500)))})
if "crowded" in OPTIONS:  # All in one shard, so that its directories have several pages.
    import xxhash
    names = [next(it for k in range(9999) if xxhash.xxh3_64_intdigest((it := f"{name}{k}").encode()) >> 58 == 0) for name in names]
    names = sorted(set(names))
each(lambda name: client.database(name).batch(["CREATE TABLE t(id, pad)", ("INSERT INTO t VALUES (?, 0)", [name])]), names)
hot, doomed = DICE.sample(names[::2], 12), DICE.sample(names[1::2], 100)
stay, acked, found, counts, is_over, backups = set(names) - set(doomed), defaultdict(dict), [], Counter(), threading.Event(), []
deleted = {}


def work(worker: int) -> None:
    while not is_over.wait(0.03):
        counts[worker] += 1
        name, row, floor = DICE.choice(hot), f"{worker}/{counts[worker]}", time.time()
        db, insert = client.database(name), ("INSERT INTO t VALUES (?, randomblob(?)) RETURNING rowid", [row, DICE.choice([10] * 60 + [400_000])])
        try:
            if DICE.random() < 0.3:
                most = max([1] + [rowid for rowid, at in list(acked[name].values()) if at < floor])
                if (seen := db.execute("SELECT max(rowid) FROM t").rows[0][0]) < most:
                    found.append(("stale read", name, seen, most))
                continue
            if DICE.random() < 0.3:
                with db.transaction() as transaction:
                    result = transaction.execute(*insert)
            else:
                result = db.execute(*insert)
            acked[name][row] = result.rows[0][0], time.time()
        except Exception as error:
            counts[type(error).__name__] += 1
        if time.time() - floor > 25:
            found.append(("late", name, time.time() - floor))


def judge_listing(listed: list[str], prefix: str, began: float) -> list[tuple]:
    missing = {it for it in stay if it.startswith(prefix)} - set(listed)
    extra = [it for it in listed if not it.startswith(prefix) or deleted.get(it, began) < began]
    return [("wrong listing", prefix, sorted(missing)[:5], extra[:5], len(listed) - len(set(listed)))] * bool(missing or extra or len(listed) > len(set(listed)))


def judge_rows(name: str, rows: list, before: float) -> list[tuple]:
    lost = [row for row, (rowid, at) in acked[name].items() if at < before and (row, rowid) not in set(rows)] if name in hot else []
    return [("wrong rows", name, lost[:3], len(rows))] * bool(lost or rows[0][0] != name or len(rows) > len(dict(rows)))


def list_on() -> None:
    while not is_over.wait(0.5):
        prefix, began, listed, after = DICE.choice(names)[:DICE.randrange(4)], time.time(), [], ""
        limit = DICE.choice([[300, 1000, 64000], [50, 200], [7, 30], [1, 3]][len(prefix)])
        while after is not None:
            status, page = rig.http(DICE.randrange(3), "GET", f"/db?prefix={prefix}&limit={limit}" + f"&after={quote(after)}" * bool(after))
            if status == 200:
                listed, after = listed + json.loads(page)["databases"], json.loads(page)["next"]
            else:
                time.sleep(0.1)
        counts["listings"] += 1
        found.extend(judge_listing(listed, prefix, began))


def delete_on() -> None:
    for name in doomed:
        if is_over.wait(0.3):
            return
        client.database(name).delete()
        deleted[name] = time.time()


def back_up() -> None:
    while not is_over.wait(3):
        began, done = time.time(), rig.on_bucket("backup", "--to", VAULT, "--keep", 2)
        found.append(("backup failed", done.stderr[-400:])) if done.returncode else backups.append(began)


def check_fleet(before: float, sample: list[str]) -> None:
    done = rig.on_bucket("list")
    found.extend(judge_listing(done.stdout.split(), "", before))
    if (done := rig.on_bucket("verify")).returncode:
        found.append(("verify", rig.bucket, done.stdout[-400:], done.stderr[-400:]))
    rig.up(1)
    with roost.Client(f"http://127.0.0.1:{rig.ports[1]}") as lone:
        for name, rows in zip(sample, each(lambda it: lone.database(it).execute("SELECT id, rowid FROM t").rows, sample)):
            found.extend(judge_rows(name, rows, before))


threads = [threading.Thread(target=work, args=(k,)) for k in range(8)] + [threading.Thread(target=it) for it in (list_on, list_on, delete_on, back_up)]
for thread in threads:
    thread.start()
end = time.time() + int(OPTIONS.get("seconds", 60))
while time.time() < end:
    time.sleep(DICE.uniform(4, 9))
    kind = DICE.choice(["kill", "kill", "pause", "drain", "cut", "stall"])
    counts[kind] += 1
    rig.strike(kind, DICE.randrange(3), DICE.choice([3, 6, 12]))
is_over.set()
for thread in threads:
    thread.join()
found += [("node ended", i) for i in range(3) if i not in rig.alive()]
for i in range(3):
    rig.kill(i)
check_fleet(time.time(), sorted(stay))
for wait in range(int(OPTIONS.get("garbage", 0)), -1, -10):
    keys = []
    while page := json.loads(rig.control({"sizes": {"bucket": STORE, "prefix": "live/", "after": keys[-1] if keys else None}})):
        keys += [key for key, _ in page]
    time.sleep(min(wait, 10))
print("objects:", dict(Counter(re.sub("^[0-9a-f]{2}/", "", key[5:]).split("/")[0] for key in keys)))
print("layers of deleted databases:", sum("/layers/" in key and f"/{name}/" in key for key in keys for name in deleted))
rig.kill(1)
assert not (done := rig.on_bucket("backup", "restore", "--to", COPY, bucket=VAULT)).returncode, done.stderr
rig.bucket = COPY
check_fleet(backups[-1], sorted(stay))
rig.keep_logs()
print(len(names), "names;", sum(map(len, acked.values())), "commits;", len(backups), "backups;", {k: v for k, v in counts.items() if isinstance(k, str)})
assert all(judge_listing(lie, "", time.time()) for lie in (sorted(stay)[1:], [*stay, hot[0]], [*stay, *deleted])), "the judge missed a lie"
assert judge_rows(hot[0], [(hot[0], 1)], time.time()), "the judge missed a lie"
report(found)
