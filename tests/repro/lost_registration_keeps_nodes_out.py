"""Running nodes never write their objects under `peers/` again. Once those are removed, a new node takes them for a copy's, and cannot join.
With --control nothing is removed."""
import http.client, sys, time
from fleet import Fleet, verdict

fleet = Fleet(nodes=3)


def store(method, key):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + key)
    return connection.getresponse().read().decode()


if "--control" not in sys.argv:
    for key in fleet.keys("peers/"):
        store("DELETE", "/" + key)
fleet.start(3, wait=False)
seen = []
for _ in range(30):
    time.sleep(1)
    seen.append(fleet.http(3, "GET", "/ready")[0])
verdict(seen[-1] == 200, f"the new node was ready at {seen.count(200)} of 30 looks, a second apart, and ends with {seen[-1]}")
