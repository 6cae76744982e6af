"""Ninety forks at once of a template that has no lender's marker yet, on a store that takes one write a second to a key.
Each fork writes the marker itself and waits for its own answer, so most get 503 after 20 s. `--control` lifts the store's limit."""
import collections, json, sys, time
from fleet import Fleet, each, rows, verdict

fleet = Fleet("--latency", "s3", *[] if "--control" in sys.argv else ["--key-writes-per-s", 1])
for i in range(3):
    fleet.start(i)
assert fleet.sql(0, "template", "CREATE TABLE t AS " + rows(100, 10000))[0] == 200
assert fleet.http(0, "PUT", "/db/template/file", fleet.http(0, "GET", "/db/template/file")[1])[0] == 200
time.sleep(3)
began = time.time()
got = collections.Counter(each(lambda i: fleet.http(i % 3, "POST", "/db/template/fork", json.dumps({"to": f"f{i}"}))[0], range(90), 90))
verdict(got == {200: 90}, f"90 forks got {dict(got)} in {time.time() - began:.1f} s")
