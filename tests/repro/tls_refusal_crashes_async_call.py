"""With TLS, `AsyncClient` can raise AttributeError for any reply but a 200 after which the node closes the connection, as a node does while it stops.
So an ordinary restart of one node fails calls that were to carry on through another, and with no `roost.Error`.

The control has no TLS. It needs `openssl`, and `pip install ./clients/python`. It is a race, seen with Python 3.11.
"""
from fleet import *
import asyncio, collections, roost

fleet, has_tls = Fleet(), "--control" not in sys.argv
key, cert = fleet.dir / "key", fleet.dir / "cert"
subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=roost", "-addext", "subjectAltName=IP:127.0.0.1",
                "-keyout", key, "-out", cert], check=True, capture_output=True)
for i in range(3):
    fleet.start(i, *["--tls-cert", cert, "--tls-key", key] * has_tls, wait=False)
urls = [f"http{'s' * has_tls}://127.0.0.1:{port}" for port in fleet.ports.values()]
for url in urls:
    roost.Client(url, ca=cert).database("a").execute("CREATE TABLE IF NOT EXISTS t (x)")


async def ask(end):
    async with roost.AsyncClient(urls, ca=cert) as client:
        while time.time() < end:
            try:
                assert await client.database("unused").describe() is None
                ends["answered"] += 1
            except Exception as error:
                ends[repr(error)] += 1


async def main():
    for i in range(2):
        asyncio.get_running_loop().call_later(1 + 6 * i, fleet.nodes[i].terminate)
    await asyncio.gather(*(ask(time.time() + 13) for _ in range(60)))


ends = collections.Counter()
asyncio.run(main())
verdict(set(ends) == {"answered"}, f"two of three nodes got SIGTERM in turn, and the calls ended so: {dict(ends)}")
