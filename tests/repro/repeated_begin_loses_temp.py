"""A keyed BEGIN whose call is broken off and sent again costs its stream its TEMP tables."""
from fleet import *


def body(baton: str | None, *statements: str) -> str:
    return json.dumps({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]})


fleet, path = Fleet(nodes=1), "/db/a/v3/pipeline"
fleet.sql(0, "a", "CREATE TABLE t(x)")
stream = json.loads(fleet.http(0, "POST", path, body(None, "CREATE TEMP TABLE z AS SELECT 7 x"))[1])["baton"]
# The BEGIN waits for this transaction, so its client hangs up while it runs.
writer = json.loads(fleet.http(0, "POST", path, body(None, "BEGIN IMMEDIATE"))[1])["baton"]
request = "POST", path, body(stream, "BEGIN IMMEDIATE", "SELECT x FROM z"), {"Idempotency-Key": "k"}
assert fleet.http(0, *request, timeout=1)[0] == 0
time.sleep(0.5)
fleet.http(0, "POST", path, body(writer, "COMMIT"))
time.sleep(1)  # A repeat that found the first copy still running would get its reply.
status, reply = fleet.http(0, *request)
last = json.loads(reply)["results"][-1]
verdict(last["type"] == "ok", f"the repeat got {status} {str(last)[:200]}")
