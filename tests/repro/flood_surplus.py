"""While clients give up in thousands, a throttled database's backlog has no bound over HTTP/1, and over HTTP/2 only by closing whole connections.

Each request that waits takes the node's time, so retries can leave SQL none. The surplus must be refused over both protocols,
but not another tenant's request on the same connection, nor the next step of a transaction.

Breaks P6, and docs/guarantees.md: "An overload spares its neighbours, ends when its work is done".
"""
import resource
from http2 import *

GIVEN_UP, BACKLOG, OVER_HTTP1 = 8500, 12_000, 3000
RESET, REFUSED_STREAM, OK = 3, b"\0\0\0\7", b"\x88"
SLOW = pipeline("WITH RECURSIVE n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 40000) SELECT count(*) FROM n")
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
fleet = Fleet()
fleet.start(0, "--memory-mb", 4096)
for name in "hot", "calm":
    assert fleet.sql(0, name, "CREATE TABLE t(x)")[0] == 200
begin = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": "BEGIN IMMEDIATE"}}]}).encode()
baton = json.loads(fleet.http(0, "POST", "/db/hot/v3/pipeline", begin)[1])["baton"]
commit = json.dumps({"baton": baton, "requests": [{"type": "execute", "stmt": {"sql": "COMMIT"}}]}).encode()


class Proxy(Connection):
    """It keeps how each stream ended."""

    endings = {}

    def read(self):
        self.socket.settimeout(None)
        stream = self.socket.makefile("rb")
        while len(header := stream.read(9)) == 9:
            payload = stream.read(int.from_bytes(header[:3], "big"))
            if header[3] in (HEADERS, RESET):
                self.endings.setdefault(int.from_bytes(header[5:], "big"), payload if header[3] == RESET else payload[:1])

    def post(self, name, body):
        return self.request(head("POST", f"/db/{name}/v3/pipeline"), body)


def wait_until(is_so):
    deadline = time.time() + 20
    while not is_so() and time.time() < deadline:
        time.sleep(0.1)


def over_http1(count):
    """Requests that lack only their bodies."""
    sockets = [socket.create_connection(("127.0.0.1", fleet.ports[0]), timeout=30) for _ in range(count)]
    for it in sockets:
        it.sendall(f"POST /db/hot/v3/pipeline HTTP/1.1\r\nhost: localhost\r\ncontent-length: {len(SLOW)}\r\n\r\n".encode())
    return sockets


impatient, proxy = over_http1(GIVEN_UP), Proxy(fleet.ports[0])
time.sleep(1)
for it in impatient:
    it.close()
proxy.send(b"".join(proxy.post("hot", SLOW) for _ in range(2000)))
time.sleep(2)
proxy.send(b"".join(proxy.post("hot", SLOW) for _ in range(BACKLOG)) + proxy.post("calm", pipeline("SELECT 1")) + proxy.post("hot", commit))
last = next(proxy.ids)
# Once the calm tenant is answered, all before it have been read, and the places are taken.
wait_until(lambda: last - 4 in proxy.endings)
patient = over_http1(OVER_HTTP1)
for it in patient:
    it.sendall(SLOW)
refused_http1 = sum(b"far more requests waiting" in it.recv(1000) for it in patient)
wait_until(lambda: REFUSED_STREAM in list(proxy.endings.values()) and last - 2 in proxy.endings)
refused_http2 = list(proxy.endings.values()).count(REFUSED_STREAM)
calm, step = (proxy.endings.get(stream) == OK for stream in (last - 4, last - 2))
verdict(refused_http1 and refused_http2 and calm and step,
        f"{refused_http1} were surplus over HTTP/1 and {refused_http2} over HTTP/2; the calm tenant was served: {calm}; the step: {step}")
