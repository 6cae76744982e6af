"""Writes of 1 MB wait for an open transaction, and take all the memory that their database may hold. The transaction's COMMIT gets 429 for
want of 6 KiB, however often it is sent, until the transaction is lost as idle. There is no fault, and the node is otherwise idle.

Breaks D12: "the transaction that it waits for can still end, and reads pass it". The control has fewer writers.
With `--large`, the COMMIT's request and its reply each carry a megabyte too. With `--reads`, reads are sent all the while, and none may be refused.
"""
import json, sys, time
from concurrent.futures import ThreadPoolExecutor
from fleet import Fleet, verdict

WRITERS = 4 if "--control" in sys.argv else 30
READERS = 16 if "--reads" in sys.argv else 0
LARGE = [{"sql": "INSERT INTO t VALUES (?) RETURNING x", "args": [{"type": "text", "value": "y" * 1_000_000}]}] * ("--large" in sys.argv)
fleet = Fleet()
fleet.start(0, "--memory-mb", 512)


def send(db, baton, *statements, close=True):
    requests = [{"type": "execute", "stmt": it} for it in statements] + [{"type": "close"}] * close
    status, body = fleet.http(0, "POST", f"/db/{db}/v3/pipeline", json.dumps({"baton": baton, "requests": requests}))
    return status, json.loads(body or "{}")


def commit_beside_writes_of(size):
    db, outcomes = f"db{size}", []
    assert fleet.sql(0, db, "CREATE TABLE t(x)")[0] == 200
    baton = send(db, None, {"sql": "BEGIN IMMEDIATE"}, {"sql": "INSERT INTO t VALUES (0)"}, close=False)[1]["baton"]
    write = {"sql": "INSERT INTO t VALUES (length(?))", "args": [{"type": "text", "value": "x" * size}]}

    def count_refused_reads():
        refused = 0
        while not outcomes:
            refused += fleet.sql(0, db, "SELECT count(*) FROM t")[0] == 429
        return refused

    with ThreadPoolExecutor(WRITERS + READERS + 1) as pool:
        readers = [pool.submit(count_refused_reads) for _ in range(READERS)]
        for _ in range(WRITERS):
            pool.submit(send, db, None, write)
            time.sleep(0.025)
        read = pool.submit(fleet.sql, 0, db, "SELECT count(*) FROM t")
        while not outcomes or outcomes[-1] == 429:
            status, reply = send(db, baton, *LARGE, {"sql": "COMMIT"})
            outcomes.append(reply["results"][0].get("error", {}).get("code", "ok") if status == 200 else status)
    return outcomes, read.result()[0], sum(reader.result() for reader in readers)


# Whether 6 KiB are left over depends on the size, so several are tried.
for size in 1_000_000, 900_000, 800_000, 700_000, 600_000, 500_000:
    outcomes, read, refused = commit_beside_writes_of(size)
    if (outcomes[-1], read, refused) != ("ok", 200, 0):
        break
verdict((outcomes[-1], read, refused) == ("ok", 200, 0),
        f"beside {WRITERS} writes of {size} bytes, the copies of the COMMIT got {outcomes}, and a read {read}"
        + f", and {refused} reads were refused" * bool(READERS))
