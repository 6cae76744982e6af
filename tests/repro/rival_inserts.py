"""Large inserts that arrive together refuse each other, so that none of them runs.

Each needs more than one database's part of a node of 1 GiB, which it could have only with the node to itself.
"""
import base64

from fleet import *

ROUNDS, RIVALS = 3, 8
fleet = Fleet("--latency", "express")
for i in range(2):
    fleet.start(i, "--memory-mb", 1024)
time.sleep(2)
statement = {"sql": "INSERT INTO t VALUES (?)", "args": [{"type": "blob", "base64": base64.b64encode(os.urandom(16_000_000)).decode()}]}
BODY = json.dumps({"requests": [{"type": "execute", "stmt": statement}, {"type": "close"}]}).encode()


def race(names):
    assert all(fleet.sql(0, name, "CREATE TABLE IF NOT EXISTS t(v)")[0] == 200 for name in names)
    replies = each(lambda k: fleet.http(k % 2, "POST", f"/db/{names[k]}/v3/pipeline", BODY), range(RIVALS))
    assert all(status == 429 or status == 200 and b'"error"' not in reply for status, reply, *_ in replies), replies
    return sum(status == 200 for status, *_ in replies)


winners = [race([f"{databases}-{n}-{k % databases}" for k in range(RIVALS)]) for databases in (RIVALS, 1) for n in range(ROUNDS)]
verdict(all(winners), f"of {RIVALS} inserts at once, in each round {winners} ran")
