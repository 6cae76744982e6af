"""A proxy sends the write of `roost sql` twice. Between its copies the database is damaged and restored, so the second gets KEYS_LOST.
The command takes a new key, and its write applies again. With `--control` there is no damage, and `--python` uses that client."""
import http.client, http.server, re, subprocess, sys, threading
from fleet import BIN, Fleet, free_port, verdict

fleet, once, PAY = Fleet(nodes=1), threading.Lock(), "INSERT INTO t VALUES ('paid')"
fleet.ports["bucket"] = fleet.bucket_port


def damage_and_restore():
    saved = fleet.http(0, "GET", "/db/db/file")[1]
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()
    [record] = re.findall(r"<Key>([^<]*entities/[^<]*)<", fleet.listing())
    assert fleet.http("bucket", "PUT", f"/repro/{record}", fleet.http("bucket", "GET", f"/repro/{record}")[1][:-9] + b"bit rot!!")[0] == 200
    fleet.start(0)
    assert fleet.http(0, "PUT", "/db/db/file", saved)[0] == 200


class Proxy(http.server.BaseHTTPRequestHandler):
    log_message = lambda *_: None

    def forward(self, body):
        connection = http.client.HTTPConnection("127.0.0.1", fleet.ports[0])
        connection.request(self.command, self.path, body, dict(self.headers))
        return connection.getresponse()

    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        reply = self.forward(body)
        if b"paid" in body and once.acquire(blocking=False):
            if "--control" not in sys.argv:
                damage_and_restore()
            reply = self.forward(body)
        self.send_response_only(reply.status)
        for name, value in reply.getheaders():
            if name.lower() != "transfer-encoding":
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(reply.read())

    do_GET = do_POST


server = http.server.ThreadingHTTPServer(("127.0.0.1", free_port()), Proxy)
threading.Thread(target=server.serve_forever, daemon=True).start()
url = f"http://127.0.0.1:{server.server_port}"
assert fleet.sql(0, "db", "CREATE TABLE t(x)")[0] == 200
python = [sys.executable, "-c", f"import roost; roost.Client({url!r}).database('db').execute({PAY!r})"]
ran = subprocess.run(python if "--python" in sys.argv else [BIN / "roost", "sql", "--url", url, "db", PAY], capture_output=True, text=True)
[[[count]]] = fleet.sql(0, "db", "SELECT count(*) FROM t")[1]
verdict(count == "1", f"it exited with {ran.returncode}, and the table has {count} of its row. {ran.stderr.strip().splitlines()[-1:]}")
