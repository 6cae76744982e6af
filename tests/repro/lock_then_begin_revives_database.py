"""Trigger: one pipeline to a deleted database takes the write lock, commits nothing, and begins its next transaction, which is rolled back. No fault.
Promise: CHANGELOG, "A transaction that takes the write lock and writes nothing no longer brings a deleted database back"; api.md, Delete.
Cause: Write::is_blank_first_page (afdc6e0b) is false unless the connection ends in autocommit, even after a bare BEGIN with no snapshot.
With --control the BEGIN is in the next request."""
import json, sys
from fleet import Fleet, verdict

CONTROL = "--control" in sys.argv
fleet = Fleet(nodes=1)


def post(path, body, headers=None):
    status, reply = fleet.http(0, "POST", "/db/a/" + path, json.dumps(body), headers)
    assert status == 200, reply
    return json.loads(reply)


def step(*sql, baton=None, headers=None):
    return post("v3/pipeline", {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": it}} for it in sql]}, headers)


assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
assert fleet.http(0, "DELETE", "/db/a")[0] == 200
baton = step("BEGIN", baton=step("BEGIN IMMEDIATE", "COMMIT")["baton"])["baton"] if CONTROL else step("BEGIN IMMEDIATE", "COMMIT", "BEGIN")["baton"]
step("ROLLBACK", baton=baton)
status = fleet.http(0, "GET", "/db/a")[0]
verdict(status == 404, f"with nothing written, the deleted database gives {status}")
