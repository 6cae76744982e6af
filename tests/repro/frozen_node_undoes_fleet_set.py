"""`settings` is lost while the only node is frozen. `roost fleet set` with all three succeeds, but writes edition 0. When the node comes back,
its later edition replaces the operator's stricter settings. With --control the object is not lost."""
import http.client, signal, subprocess, sys, time
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet(nodes=1)


def roost(*words):
    return " ".join(subprocess.run([BIN / "roost", "fleet", *words, "--bucket", "s3://repro", "--endpoint", f"http://127.0.0.1:{fleet.bucket_port}"],
                                   capture_output=True, text=True, env=KEYS, check=True).stdout.split())


roost("set", "--retain", "1h")
time.sleep(7)
fleet.nodes[0].send_signal(signal.SIGSTOP)
if "--control" not in sys.argv:
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request("DELETE", "/repro/settings")
    connection.getresponse()
roost("set", "--retain", "30d", "--tokens", "required", "--max-token-life", "1h")
fleet.nodes[0].send_signal(signal.SIGCONT)
time.sleep(20)
shown, status = roost("show"), fleet.sql(0, "a", "CREATE TABLE t(x)")[0]
verdict("required" in shown and status != 200, f"after 30d, required and 1h were set, the fleet has `{shown}`, and a write with no token gets {status}")
