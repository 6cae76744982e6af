"""An owner is frozen, its term's record is removed, and its database is deleted through another node. When the owner thaws, it acknowledges
a write to the table that was deleted, and that write is in no later read. Its route is slow for `terms/`, so it learns of the loss late.

It breaks P1 and P3.
"""
import signal
import layout
from fleet import *


def bucket(method, path):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + path)
    return connection.getresponse().read()


def hold_terms(method, path):
    if layout.is_request_for(layout.TERMS, path):
        is_flowing.wait()


fleet, is_flowing = Fleet(), threading.Event()
is_flowing.set()
fleet.start(0, endpoint=fleet.proxy(hold_terms))
[term] = layout.sizes(lambda query: bucket("GET", query).decode(), layout.TERMS)
fleet.start(1)
fleet.start(2)
time.sleep(2)
[db] = fleet.databases_on(0, 1)
is_flowing.clear()
time.sleep(0.2)  # A renewal that is on its way would put the record back.
fleet.nodes[0].send_signal(signal.SIGSTOP)
bucket("DELETE", "/" + term)
assert any(time.sleep(1) or fleet.http(1, "DELETE", f"/db/{db}", headers={"Idempotency-Key": "delete"})[0] == 200 for _ in range(30)), "it was not deleted"
fleet.nodes[0].send_signal(signal.SIGCONT)
answers = [time.sleep(0.2) or fleet.sql(0, db, "INSERT INTO t VALUES (1)", timeout=2) for _ in range(5)]
verdict((200, [[]]) not in answers, f"inserts into the deleted table, through its old owner, got {answers}")
