"""catalogue.py BIN [only=CHANGE,...] [running] [express]

One part of the catalogue, large enough to have runs, is changed behind the fleet's back, before its nodes start or while they run. Needs xxhash.
Some records are set back or removed too. Sound databases must be served and listed, and the others must not look older or unused."""
import itertools, json, shutil, time
from collections import Counter
from urllib.parse import quote
import xxhash
from rig import DICE, EXPRESS, OPTIONS, Rig, each, is_listening, report

STORE = EXPRESS if "express" in OPTIONS else "repro"
rig, found = Rig(bucket=f"s3://{STORE}"), []
fresh = (name for k in itertools.count() if xxhash.xxh3_64_intdigest((name := f"d{k}").encode()) >> 58 == 0)
names, HEAD = list(itertools.islice(fresh, 1400)), "00/catalogue/00/head"
OTHER_HEAD = "01/catalogue/04/head"
get = lambda key: rig.ask_bucket("GET", f"/{STORE}/{key}")[1]
put = lambda key, body: rig.ask_bucket("DELETE" if body is None else "PUT", f"/{STORE}/{key}", body)
runs = lambda: [key for key, _ in json.loads(rig.control({"sizes": {"bucket": STORE, "prefix": "00/catalogue/00/", "after": None}})) if key != HEAD]
flip = lambda body, at: body[:at] + bytes([body[at] ^ 4]) + body[at + 1:]


def ask(name: str, *sql: str) -> tuple[int, list]:
    for _ in range(3):
        if (reply := rig.sql(DICE.choice(rig.alive()), name, *sql))[0] in (200, 500):
            break
    return reply


def drain() -> None:
    for i in rig.alive():
        rig.nodes[i].terminate()
        rig.nodes[i].wait()


def write(some: list[str], n: int) -> None:
    rig.up(0)
    assert all(it[0] == 200 for it in each(lambda it: ask(it, "CREATE TABLE IF NOT EXISTS t(n)", f"INSERT INTO t VALUES ({n})"), some))
    time.sleep(6)
    drain()


def reset_bucket(source: str, target: str) -> None:
    old = next(it for it in reversed(rig.processes) if "bucket" == it.args[1])
    old.kill()
    old.wait()
    shutil.rmtree(rig.dir / target, ignore_errors=True)
    shutil.copytree(rig.dir / source, rig.dir / target)
    rig.spawn("bucket", old.args, {})
    while not is_listening(rig.bucket_port):
        time.sleep(0.1)


def listing() -> set[str] | None:
    listed, after = set(), ""
    while after is not None:
        status, page = rig.http(0, "GET", "/db?limit=400" + f"&after={quote(after)}" * bool(after))
        if status != 200:
            return None
        listed, after = listed | set(json.loads(page)["databases"]), json.loads(page)["next"]
    return listed


def outcomes(some: list[str]) -> dict[str, int]:
    def outcome(name: str) -> str:
        status, rows = ask(name, "SELECT max(n) FROM t")
        return str(status) if status != 200 else "right" if rows == [[["2"]]] else "WRONG"
    return dict(Counter(each(outcome, some, 8)))


rig.up(0)
first = get(HEAD)
assert first[:4] == get(OTHER_HEAD)[:4] == b"ctlg", get(OTHER_HEAD)
drain()
write(names[:600], 1)
middle, middle_runs = get(HEAD), {key: get(key) for key in runs()}
older = {name: get(f"00/entities/{name}") for name in names[:600]}
write(names, 2)
rig.up(0)
time.sleep(10)
drain()
reset_bucket("bucket", "saved")
assert middle_runs and runs(), (middle_runs.keys(), runs())
CHANGES = {
    "nothing": lambda: None,
    "head-removed": lambda: put(HEAD, None),
    "head-flipped": lambda: put(HEAD, flip(get(HEAD), 30)),
    "head-empty": lambda: put(HEAD, b""),
    "head-of-another-part": lambda: put(HEAD, get(OTHER_HEAD)),
    "head-first": lambda: put(HEAD, first),
    "head-middle": lambda: put(HEAD, middle),
    "runs-removed": lambda: [put(key, None) for key in runs()],
    "runs-flipped": lambda: [put(key, flip(get(key), 40)) for key in runs()],
    "runs-cut": lambda: [put(key, get(key)[:len(get(key)) // 2]) for key in runs()],
    "runs-older": lambda: [put(key, next(iter(middle_runs.values()))) for key in runs()],
}
for change in OPTIONS["only"].split(",") if "only" in OPTIONS else CHANGES:
    reset_bucket("saved", "bucket")
    pool = DICE.sample(names[:600], 120)
    sound, removed, set_back, later, awake = pool[:30] + names[-10:], pool[30:50], pool[50:70], pool[70:90], pool[90:]
    for name in removed:
        put(f"00/entities/{name}", None)
        put(f"00/births/{name}", None)
    for name in set_back:
        put(f"00/entities/{name}", older[name])
    if "running" in OPTIONS:
        rig.up(0)
        rig.up(1)
        outcomes(awake)
        time.sleep(3)
    CHANGES[change]()
    if "running" not in OPTIONS:
        rig.up(0)
    told = dict(sound=outcomes(sound))
    time.sleep(5)
    listed = listing()
    told |= dict(unlisted=listed and len(set(names) - listed), removed=outcomes(removed[:10]), set_back=outcomes(set_back[:10]))
    told |= dict(verify=rig.on_bucket("verify", "--requests-per-s", 20000).returncode, upgrade=(done := rig.on_bucket("upgrade")).returncode)
    for name in later:
        put(f"00/entities/{name}", older[name])
    told |= dict(then_removed=outcomes(removed[10:]), then_set_back=outcomes(set_back[10:]), set_back_later=outcomes(later), new=ask(next(fresh), "CREATE TABLE t(n)")[0])
    print(change, told, (done.stdout + done.stderr)[-200:].replace("\n", " "))
    is_forgotten = change in ("head-first", "head-middle")
    if told["sound"] != {"right": len(sound)} or told["upgrade"] or told["new"] != 200 or listed and set(names) - set(removed) - listed:
        found.append(("sound data is not served", change))
    if not is_forgotten and ("WRONG" in told["removed"] or "WRONG" in told["set_back_later"] or told["unlisted"]):
        found.append(("wrong answer", change))
    for i in rig.alive():
        rig.kill(i)
rig.keep_logs()
report(found)
