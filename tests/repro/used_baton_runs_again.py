"""Outside a transaction, a proxy's repeat of a write with a baton applies twice, and a closed stream's baton still runs SQL.

Promise: Hrana's, that a baton is good for one request. Cause: such a baton is the whole stream, and no node keeps track of it.
"""
from fleet import *

fleet = Fleet(nodes=2)
[db] = fleet.databases_on(0, 1)


def send(node, baton, *requests):
    """(status, reply)"""
    requests = [{"type": "close"} if it == "close" else {"type": "execute", "stmt": {"sql": it}} for it in requests]
    while (answer := fleet.http(node, "POST", f"/db/{db}/v3/pipeline", json.dumps({"baton": baton, "requests": requests})))[0] in (429, 503, 504):
        pass
    return answer[0], json.loads(answer[1])


new_baton = lambda: send(0, None, "SELECT 1")[1]["baton"]
insert = lambda text: f"INSERT INTO t VALUES ('{text}')"
repeated = [(new_baton(), insert("open")), (new_baton(), insert("closing"), "close")]
replies = [each(lambda k: send(k % 2, *request), range(6)) for request in repeated]
# Streams that have done the same are still different streams.
each(lambda baton: send(0, baton, insert("alike"), "close"), each(lambda _: new_baton(), range(8)))
closed = new_baton()
send(1, closed, "close")
send(1, closed, insert("closed"))
fleet.kill(0)
for earlier, request in zip(replies, repeated):
    earlier.append(send(1, *request))
stored = {x: int(count) for x, count in fleet.sql(1, db, "SELECT x, count(*) FROM t GROUP BY x")[1][0]}
agree = all(reply == earlier[0] and reply[0] == 200 for earlier in replies for reply in earlier)
verdict(agree and stored == {"open": 1, "closing": 1, "alike": 8}, f"the table has {stored}, and the repeats' replies {'agree' if agree else 'differ'}")
