"""An older copy of `policy` is put back, and a node starts before a running one has mended it. A suspension through the new node
is acknowledged, and the running node then writes over it.

It breaks D76 and D77: only an operator undoes a suspension.
"""
from fleet import *


def policy(method, body=None):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro/policy", body)
    return connection.getresponse().read()


def hold_policy(method, path):
    if path.endswith("/policy"):
        is_flowing.wait()


def roost(*words):
    return subprocess.run([BIN / "roost", *words], cwd=fleet.dir, env={}, capture_output=True, text=True, check=True).stdout.strip()


def suspend(i, tenant):
    assert fleet.http(i, "PUT", f"/tenants/{tenant}/suspension", "{}", admin)[0] == 200


fleet, is_flowing, tenants = Fleet(), threading.Event(), ["first", "second", "last"]
is_flowing.set()
roost("token", "keygen")
scopes = [["--admin"], *(["--db", tenant, "--tenant", tenant] for tenant in tenants)]
admin, *tokens = ({"Authorization": "Bearer " + roost("token", "create", *scope)} for scope in scopes)
flags = ["--keys", fleet.dir / "roost.pub"]
fleet.start(0, *flags, endpoint=fleet.proxy(hold_policy))
older = policy("GET")
suspend(0, "first")
suspend(0, "second")
is_flowing.clear()
policy("PUT", older)
fleet.start(1, *flags)
suspend(1, "last")
is_flowing.set()
time.sleep(15)
statuses = [{tenant: fleet.sql(i, tenant, "SELECT 1", headers=token)[0] for tenant, token in zip(tenants, tokens)} for i in (0, 1)]
verdict(statuses == [dict.fromkeys(tenants, 403)] * 2, f"15 s later the suspended tenants got {statuses} through the two nodes")
