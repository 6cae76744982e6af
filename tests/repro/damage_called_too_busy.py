"""`export --bucket --txid` of a fork whose layer is missing exits with 5, and says that the database "changes faster than it can be read", with no node
running. Damage is to give exit code 7 and the object's name. The control exports the latest state."""
import http.client, re, subprocess, sys
from fleet import BIN, KEYS, Fleet, rows, verdict

fleet = Fleet(nodes=1)


def store(method, path):
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + path)
    return connection.getresponse().read().decode()


assert fleet.sql(0, "template", "CREATE TABLE t(x)", f"INSERT INTO t {rows(300, 3000)}") == (200, [[], []])
assert fleet.http(0, "POST", "/db/template/fork", '{"to": "agent-7"}')[0] == 200
assert fleet.sql(0, "agent-7", "INSERT INTO t VALUES (1)") == (200, [[]])
fleet.kill(0)
[layer] = re.findall("<Key>([^<]*/layers/[^<]*)</Key>", fleet.listing())
store("DELETE", "/" + layer)
ran = subprocess.run([BIN / "roost", "export", "agent-7", fleet.dir / "agent-7.sqlite", "--bucket", "s3://repro", "--endpoint",
                      f"http://127.0.0.1:{fleet.bucket_port}", *([] if sys.argv[2:] == ["--control"] else ["--txid", "1"])],
                     env=KEYS, capture_output=True, text=True, timeout=100)
verdict(ran.returncode == 7 and layer in ran.stderr, f"exit code {ran.returncode}: {ran.stderr.strip()}")
