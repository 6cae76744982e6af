"""floods.py BIN [seed=N] [seconds=N] [rate=N] [work=N] [tenants=N] [faults=kill,pause,...] [old=DIR] [latency=L] [memory=MB] [blast=N] [pad=BYTES] [transactions=FRACTION]

Tenants flood three nodes over both protocols. They retry through other nodes, give up, settle keys and have their tokens revoked."""
import asyncio, contextlib, copy, itertools, json, resource, socket, struct, threading, time
from collections import Counter, defaultdict
from pathlib import Path
from rig import DICE, OPTIONS, Rig, report
import http2

SECONDS, RATE, WORK, TENANTS = (int(OPTIONS.get(k, v)) for k, v in dict(seconds=60, rate=600, work=30000, tenants=3).items())
FAULTS = [it for it in OPTIONS.get("faults", "kill,pause,drain,cut,stall").split(",") if it]
UNSURE = {"none", "OUTCOME_UNKNOWN"}
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
rig = Rig("--latency", OPTIONS.get("latency", "s3"))
rig.roost("token", "keygen")
rig.flags = ("--keys", rig.dir / "roost.pub", "--memory-mb", OPTIONS.get("memory", 1024))
token = lambda *flags: rig.roost("token", "create", *flags).stdout.strip()
slow_sql = lambda rows: f"(WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT {rows}) SELECT count(*) FROM n)"
bearer = lambda it: {"authorization": "Bearer " + it}
ADMIN = token("--admin")
if "old" in OPTIONS:
    rig.builds[0] = Path(OPTIONS["old"])
for i in range(3):
    rig.up(i)
tenants = [f"t{i}" for i in range(TENANTS)] + ["calm"]
DBS = [f"{t}.{k}" for t in tenants for k in range(3 if t == "calm" or TENANTS < 9 else 1)]
tokens = {(t, who): token("--prefix", t + ".", "--subject", who, *["--read-only"] * (who == "reader")) for t in tenants for who in ("a", "b", "reader", "doomed")}
tokens |= {(t, "admin"): ADMIN for t in tenants}
http2.each(lambda db: rig.sql(0, db, "CREATE TABLE t(id, at, luck)", headers=bearer(ADMIN)), DBS)
ops, revoked, strikes, links = [], {}, [], {}


class Link(asyncio.Protocol):
    """One connection of HTTP/2, shared by all tenants. It reads only bodies, which tell the outcome."""

    def connection_made(self, transport: asyncio.Transport) -> None:
        self.out, self.ids, self.streams, self.buffer = transport, itertools.count(1, 2), {}, b""
        wide = struct.pack(">I", 1 << 30)
        transport.write(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + http2.frame(4, 0, 0, b"\0\4" + wide) + http2.frame(8, 0, 0, wide))

    def end(self, stream: int, reply: bytes) -> None:
        if (waiter := self.streams.pop(stream, None)) and not waiter[0].done():
            waiter[0].set_result(reply)

    def data_received(self, data: bytes) -> None:
        data, at = self.buffer + data, 0
        while len(data) - at >= 9 and len(data) >= (end := at + 9 + int.from_bytes(data[at:at + 3], "big")):
            kind, flags, stream, payload, at = data[at + 3], data[at + 4], int.from_bytes(data[at + 5:at + 9], "big"), data[at + 9:end], end
            if kind in (4, 6) and not flags & 1:
                self.out.write(http2.frame(kind, 1, 0, payload * (kind == 6)))
            elif kind == 3:
                self.end(stream, b'{"code": "REFUSED_STREAM"}' * (payload == b"\0\0\0\7"))
            elif kind == 7:
                for later in [it for it in self.streams if it > int.from_bytes(payload[:4], "big")]:
                    self.end(later, b'{"code": "GOAWAY"}')
            elif kind in (0, 1) and stream in self.streams:
                self.streams[stream][1] += payload * (kind == 0)
                if flags & 1:
                    self.end(stream, self.streams[stream][1])
        self.buffer = data[at:]

    def connection_lost(self, _: object) -> None:
        for stream in list(self.streams):
            self.end(stream, b"")


async def exchange(node: int, is_h2: bool, path: str, headers: dict, body: bytes) -> bytes:
    loop = asyncio.get_running_loop()
    if not is_h2:
        reader, writer = await asyncio.open_connection("127.0.0.1", rig.ports[node])
        try:
            lines = "".join(f"{k}: {v}\r\n" for k, v in headers.items())
            writer.write(f"POST {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: {len(body)}\r\n{lines}\r\n".encode() + body)
            return (await reader.read()).partition(b"\r\n\r\n")[2]
        finally:
            writer.close()
    place = node, DICE.randrange(12)
    if not (link := links.get(place)) or link.out.is_closing():
        link = links[place] = (await loop.create_connection(Link, "127.0.0.1", rig.ports[node]))[1]
    stream, waiter = next(link.ids), loop.create_future()
    link.streams[stream] = [waiter, b""]
    link.out.write(http2.frame(1, 4, stream, http2.head("POST", path, headers)) + http2.frame(0, 1, stream, body))
    try:
        return await waiter
    finally:
        if link.streams.pop(stream, None):
            link.out.write(http2.frame(3, 0, stream, b"\0\0\0\x08"))


async def attempt(op: dict, patience: float, route: str = "v3/pipeline") -> str:
    body = op.get("step") or http2.pipeline(op["sql"]) + b" " * op.get("pad", 0)
    headers = {**bearer(tokens[op["tenant"], op["who"]]), **({"idempotency-key": op["key"]} if op["key"] else {})}
    if route == "settle":
        headers["roost-not-after"] = str(int(op["began"]) + 480)
    seen = dict(node=DICE.randrange(3), h2=op["tenant"] != "calm" and DICE.random() < 0.85, sent=time.time(), route=route)
    try:
        async with asyncio.timeout(patience):
            reply = json.loads(await exchange(seen["node"], seen["h2"], f"/db/{op['db']}/{route}", headers, body * (route != "settle")))
    except ConnectionRefusedError:
        reply = {"code": "unsent"}
    except (OSError, ValueError):
        reply = {"code": "none"}
    if "results" not in reply:
        seen |= dict(code=reply["code"], said=reply.get("message", "")[:100])
    elif (result := reply["results"][0])["type"] == "error":
        seen |= dict(code="sql:" + result["error"]["code"])
    else:
        seen |= dict(code="ok", row=[it.get("value") for row in result["response"]["result"]["rows"] for it in row], baton=reply.get("baton"))
    op["tries"].append(seen | dict(ended=time.time()))
    return seen["code"]


async def transact(op: dict, patience: float) -> None:
    """Only the attempts at its COMMIT are the operation's own. They bear the row that its first step was shown."""
    step = lambda baton, *sql: json.dumps({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": it}} for it in sql]}).encode()
    first = op | dict(step=step(None, "BEGIN IMMEDIATE"), key=None, tries=[])
    if await attempt(first, 40) != "ok" or await attempt(first := first | dict(step=step(first["tries"][-1]["baton"], op["sql"])), 40) != "ok":
        return
    op["step"] = step(first["tries"][-1]["baton"], "COMMIT")
    for wait in (patience, 40):
        if await attempt(op, wait) == "ok":
            op["tries"][-1]["row"] = first["tries"][-1]["row"]


async def play(n: int, db: str, who: str, kind: str, key: str | None) -> None:
    tenant = db.split(".")[0]
    slow = slow_sql(1 if tenant == "calm" else WORK)
    name = "twin" if kind == "twin" else f"{db}/{n}"
    sql = (f"SELECT '{db}', (SELECT coalesce(max(rowid), 0) FROM t), unixepoch('subsec'), {slow}" if kind == "read" else
           f"INSERT INTO t SELECT '{name}', unixepoch('subsec'), random() WHERE {slow} RETURNING id, rowid, luck")
    ops.append(op := dict(id=name, db=db, tenant=tenant, who=who, kind=kind, key=key, sql=sql, began=time.time(), tries=[]))
    patience = 40 if tenant == "calm" else DICE.choice([0.05, 0.3, 1, 1, 3, 3, 7, 40])
    if tenant != "calm" and kind == "write" and who != "reader" and DICE.random() < float(OPTIONS.get("transactions", 0)):
        return await transact(op, patience)
    op["pad"] = DICE.choice([0] * 9 + [int(OPTIONS.get("pad", 0))]) * (tenant != "calm")
    for _ in range(DICE.choice([1, 2, 4]) if key else 1):
        codes = await asyncio.gather(*(attempt(op, patience) for _ in range(1 + (bool(key) and DICE.random() < 0.2))))
        if "ok" in codes and DICE.random() < 0.8:
            break
    if kind == "write" and op["tries"][-1]["code"] == "OUTCOME_UNKNOWN" and all(it["code"] != "none" for it in op["tries"]):
        look = op | dict(who="admin", key=None, sql=f"SELECT count(*) FROM t WHERE id = '{name}'", tries=[])
        op["is_absent"] = await attempt(look, 40) == "ok" and look["tries"][0]["row"] == ["0"]
    if key and "old" not in OPTIONS and DICE.random() < 0.15:
        await attempt(op, 40, "settle")


def strike() -> None:
    end = time.time() + SECONDS
    while FAULTS and time.time() < end - 10:
        time.sleep(DICE.uniform(5, 10))
        kind, i, began = DICE.choice(FAULTS), DICE.randrange(3), time.time()
        rig.strike(kind, i, DICE.choice([1.5, 3, 6, 12]))
        strikes.append((kind, i, began, time.time()))


def revoke() -> None:
    for tenant in tenants[:3]:
        time.sleep(SECONDS / 4)
        urls = ",".join(f"http://127.0.0.1:{port}" for port in rig.ports.values())
        if not rig.roost("token", "revoke", tokens[tenant, "doomed"], "--url", urls, "--token", ADMIN).returncode:
            revoked[tenant] = time.time()


def blast(node: int) -> None:
    """Gives up on `blast` reads a second, which makes the node shed."""
    end, count = time.time() + SECONDS, int(OPTIONS.get("blast", 0)) // 2
    head, body = http2.head("POST", f"/db/{DBS[0]}/v3/pipeline", bearer(tokens["t0", "a"])), http2.pipeline(f"SELECT {slow_sql(WORK)}")
    while count and time.time() < end:
        with contextlib.suppress(OSError):
            link = http2.Connection(rig.ports[node])
            link.send(b"".join(http2.frame(1, 4, 2 * k + 1, head) + http2.frame(0, 1, 2 * k + 1, body) for k in range(count)))
            threading.Timer(1, hang_up, [link.socket]).start()
        time.sleep(0.5)


def hang_up(link: socket.socket) -> None:
    with link, contextlib.suppress(OSError):
        link.shutdown(socket.SHUT_RDWR)


async def flood() -> None:
    began, numbers, tasks = time.time(), itertools.count(), []
    for tick in range(SECONDS * 20):
        await asyncio.sleep(began + tick / 20 - time.time())
        n = next(numbers)
        tasks.append(asyncio.create_task(play(n, DICE.choice(DBS[-3:]), "a", *DICE.choice([("write", f"k{n}"), ("write", None), ("read", None)]))))
        for _ in range(RATE // 20):
            n, db, who = next(numbers), DICE.choice(DBS[:-3]), DICE.choice(["a", "a", "b", "doomed", "reader"])
            kind = DICE.choice(["write", "write", "write", "twin", "read"])
            key = f"k{n}" if kind != "read" and DICE.random() < 0.6 else None
            tasks.append(asyncio.create_task(play(n, db, who, kind, key)))
            if key and who == "a" and DICE.random() < 0.3:  # The same key, from another caller or for another database.
                other = (db, "b") if DICE.random() < 0.5 else (DICE.choice([it for it in DBS[:-3] if it != db]), "a")
                tasks.append(asyncio.create_task(play(next(numbers), *other, kind, key)))
    await asyncio.gather(*tasks)


def judge(ops: list[dict], tables: dict[str, list]) -> list[tuple]:
    found, rows, owners, twins, acked = [], defaultdict(list), {}, Counter(), defaultdict(list)
    for db, table in tables.items():
        for name, rowid, luck, at in table:
            rows[db, name].append(([name, rowid, luck], at))
    whole = {(db, *row[:3]) for db, table in tables.items() for row in table}
    is_quiet = lambda a, b: not any(began < b and a < ended + 25 for _, _, began, ended in strikes)
    for op in ops:
        db, tries, mine = op["db"], op["tries"], rows[op["db"], op["id"]]
        sent, oks = [it for it in tries if it["route"] != "settle"], [it for it in tries if it["code"] == "ok"]
        say = lambda kind: found.append((kind, op["id"], op["who"], op["key"], mine[:2], tries))
        if op["tenant"] == "calm" and any(it["code"] == "OVERLOADED" or it["code"] != "ok" and is_quiet(it["sent"], it["ended"]) for it in sent):
            say("calm refused")
        is_revoked = lambda at: op["who"] == "doomed" and at > revoked.get(op["tenant"], at) + (0 if is_quiet(at - 8, at) else 8)
        if op["kind"] == "read":
            if any(is_revoked(it["row"][2]) for it in oks):
                say(f"read after revocation, by {oks[0]['row'][2] - revoked[op['tenant']]:.0f} s")
            continue
        for it in oks:
            acked[db].append((it["ended"], int(it["row"][1])))
            if it["row"][0] != op["id"] or owners.setdefault((db, it["row"][1]), id(op)) != id(op) or op["who"] == "reader":
                say("another's reply")
            if (db, *it["row"]) not in whole:
                say("lost")
        if len({str(it["row"]) for it in oks}) > 1:
            say("replies differ")
        may_apply = op["who"] != "reader" and any(it["code"] in UNSURE | {"ok"} for it in sent) and not any(it["code"] in ("CANCELLED", "sql:TRANSACTION_LOST") for it in tries)
        twins[db] += may_apply and op["kind"] == "twin"
        if op["kind"] == "twin" or not mine:
            continue
        at = mine[0][1]
        if len(mine) > 1:
            say("applied twice")
        if op.get("is_absent"):
            say("appeared after a look")
        if not may_apply:
            say("refused but applied")
        if at > max(it["sent"] + 21 + 12 * (not is_quiet(it["sent"], at)) if it["code"] == "none" else it["ended"] for it in sent or [dict(code="", ended=at)]):
            say("ran after its deadline")
        if is_revoked(at):
            say("ran after revocation")
    for op in ops:
        for it in op["tries"]:
            if op["kind"] == "read" and it["code"] == "ok":
                floor = max((rowid for ended, rowid in acked[op["db"]] if ended < it["sent"]), default=0)
                if it["row"][0] != op["db"] or not floor <= int(it["row"][1]) <= len(tables[op["db"]]):
                    found.append(("wrong read", op, floor))
    return found + [("too many twins", db) for db in tables if len(rows[db, "twin"]) > twins[db]]


def check_the_judge(tables: dict[str, list]) -> None:
    sound = next(op for op in ops if op["kind"] == "write" and op["tries"] and op["tries"][-1]["code"] == "ok" and op["tenant"] != "calm")
    db, good = sound["db"], sound["tries"][-1]
    row = next(it for it in tables[db] if it[0] == sound["id"])
    told = lambda **change: copy.deepcopy(sound) | {"tries": [good | change]}
    revoked["liar"] = row[3] - 9
    lies = {"lost": ([sound], []), "applied twice": ([sound], [row, row]), "refused but applied": ([told(code="OVERLOADED")], [row]),
            "another's reply": ([told(row=["other", *row[1:3]])], [row]), "ran after its deadline": ([sound], [[*row[:3], row[3] + 200]]),
            "ran after revocation": ([sound | dict(who="doomed", tenant="liar")], [row]), "too many twins": ([], [["twin", *row[1:]]]),
            "appeared after a look": ([sound | dict(is_absent=True)], [row]),
            "calm refused": ([told(code="OVERLOADED") | dict(tenant="calm")], []),
            "wrong read": ([sound, told(sent=good["ended"] + 1, row=[db, "0", 0]) | dict(kind="read")], [row])}
    for kind, (record, table) in lies.items():
        assert kind in [it[0] for it in judge(record, {db: table})], f"the judge missed: {kind}"
    print(len(lies), "planted lies caught")


def read_back(db: str) -> list:
    sql = "SELECT id, rowid, luck, at FROM t"
    return next(reply[1][0] for _ in range(9) if (reply := rig.sql(1, db, sql, headers=bearer(ADMIN)))[0] == 200)


threads = [threading.Thread(target=it) for it in (strike, revoke)] + [threading.Thread(target=blast, args=(i,)) for i in range(3)]
for thread in threads:
    thread.start()
asyncio.run(flood())
for thread in threads:
    thread.join()
time.sleep(5)
died = [("node ended", i) for i in range(3) if i not in rig.alive()]
for i in range(3):
    rig.kill(i)
rig.up(1)
tables = dict(zip(DBS, http2.each(read_back, DBS)))
rig.keep_logs()
print(len(ops), "requests;", sum("step" in op for op in ops), "transactions reached COMMIT;", sum(map(len, tables.values())), "rows;", dict(Counter(it["code"] for op in ops for it in op["tries"])))
print("faults:", [(kind, i, round(began % 1000), round(ended - began)) for kind, i, began, ended in strikes], "revoked:", revoked)
check_the_judge(tables)
report(died + judge(ops, tables))
