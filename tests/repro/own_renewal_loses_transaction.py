"""A holder whose lease has lapsed begins a transaction with a step that renews it (Roost-Fence and Roost-Lease), asks roost_lease, and writes. No other
client exists. Its COMMIT gets TRANSACTION_LOST. With --release the step releases a held lease. Before 2656a927 both committed.
With --control the step bears only the fence."""
from fleet import *

fleet, release = Fleet(nodes=1), "--release" in sys.argv


def post(path, body, headers=None):
    status, reply = fleet.http(0, "POST", "/db/a/" + path, json.dumps(body), headers)
    assert status == 200, reply
    return json.loads(reply)


def step(*sql, baton=None, headers=None):
    return post("v3/pipeline", {"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": it}} for it in sql]}, headers)


assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
headers = {"Roost-Fence": post("lease", {"name": "run", "ttl": "1m" if release else "1s"})["fence"]}
time.sleep(1.5)
if "--control" not in sys.argv:
    headers["Roost-Lease"] = f"run; ttl={0 if release else 30}s"
baton = step("BEGIN IMMEDIATE", "INSERT INTO t VALUES (roost_lease('run'))", headers=headers)["baton"]
end = step("COMMIT", baton=baton)["results"][0]
verdict(end["type"] == "ok", f"its COMMIT got {end.get('error', {}).get('code', 'ok')}")
