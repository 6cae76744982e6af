"""`roost tenant recount` exits with 5, "not executed", if the fleet refuses a request after the tenant has been measured."""
import subprocess
from fleet import BIN, Fleet, verdict

fleet = Fleet(nodes=1)
assert fleet.sql(0, "acme.1", "CREATE TABLE t(x)")[0] == 200
assert fleet.http(0, "PUT", "/tenants/acme/quota", '{"databases": 5}')[0] == 200
refusal = 503, b'{"code": "RETRY", "message": "This node is stopping"}'
url = f"http://127.0.0.1:{fleet.proxy(lambda method, _: method == 'GET' and refusal, fleet.ports[0])}"
ran = subprocess.run([BIN / "roost", "tenant", "recount", "acme", "--patience", "0s", "--url", url], env={}, capture_output=True, text=True)
assert b'"databases":1' in fleet.http(0, "GET", "/tenants/acme")[1]
verdict(ran.returncode == 1, f"the tenant was measured, and the command exited with {ran.returncode}: {ran.stderr.strip()}")
