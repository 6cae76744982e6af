"""The Python `Client` looks for a bad certificate in an error's whole chain of contexts, which includes whatever exception the program
is handling. So a write that is made while handling some other site's bad certificate, as to record that failure, takes a lost or late
reply for UNTRUSTED. It is not retried, and raises `Rejected` ("nothing was applied") although it has committed. Roost has no TLS here.

The only fault is a stall of the bucket for 6 s. The control handles another error. It needs `openssl`, and `pip install ./clients/python`.
"""
from fleet import *
import roost, signal, ssl, urllib.request

fleet = Fleet(nodes=1)
pem = fleet.dir / "site.pem"
subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=site", "-keyout", pem, "-out", fleet.dir / "crt"],
               check=True, capture_output=True)
site = http.server.HTTPServer(("127.0.0.1", free_port()), http.server.BaseHTTPRequestHandler)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain(fleet.dir / "crt", pem)
site.socket = tls.wrap_socket(site.socket, server_side=True)
threading.Thread(target=site.serve_forever, daemon=True).start()

db = roost.Client(f"http://127.0.0.1:{fleet.ports[0]}").database("agent")
db.execute("CREATE TABLE refunds (why)")
told = "success"
try:
    # An agent's tool fetches a page. In the control nothing listens there.
    port = free_port() if "--control" in sys.argv else site.server_port
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"https://127.0.0.1:{port}/")
except OSError:
    fleet.processes[0].send_signal(signal.SIGSTOP)
    threading.Timer(6, fleet.processes[0].send_signal, [signal.SIGCONT]).start()
    try:
        db.execute("INSERT INTO refunds VALUES ('the fetch failed')")
    except roost.NotExecuted as error:
        told = f"{type(error).__name__} ({error})"
time.sleep(3)
[(count,)] = db.execute("SELECT count(*) FROM refunds").rows
verdict(count == (told == "success"), f"the INSERT ended with {told}, and the table has {count} row")
