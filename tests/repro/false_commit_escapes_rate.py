"""A tenant escapes its rate quota with requests that only look like the end of a transaction.

Trigger: a valid token, the header of libSQL's Rust client, and a lone COMMIT whose body has a made-up `"baton"` before its real one, which is null.
Promise: D101, a tenant over its rate gets `RATE_LIMITED`. clients.md exempts only a COMMIT or ROLLBACK that lets go of a transaction, which is
one for each counted BEGIN. The build before 728dea92 refuses these.
Cause: `count_unless_ending` (api/src/route/sql.rs) trusts `Course::of`, which takes any text that is no baton for a step, and nobody counts the
request when it proves to be none. It reaches the owner, and runs there.
`--control` leaves the made-up baton out.
"""
import collections
from fleet import *

fleet = Fleet()
command = lambda *words: subprocess.run([BIN / "roost", *words], cwd=fleet.dir, check=True, capture_output=True, text=True).stdout.strip()
command("token", "keygen")
fleet.start(0, "--keys", fleet.dir / "roost.pub")
admin, token = {"Authorization": "Bearer " + command("token", "create", "--admin")}, command("token", "create", "--prefix", "shop.", "--tenant", "shop")
fleet.sql(0, "shop.a", "CREATE TABLE t(x)", headers=admin)
assert fleet.http(0, "PUT", "/tenants/shop/quota", '{"requests_per_s": 1}', admin)[0] == 200
body = json.dumps({**({} if "--control" in sys.argv else {"x": {"baton": "x"}}), "baton": None,
                   "requests": [{"type": "execute", "stmt": {"sql": "COMMIT"}}, {"type": "get_autocommit"}, {"type": "close"}]})
headers = {"Authorization": f"Bearer {token}", "x-libsql-client-version": "libsql-remote-0.10.0"}
began, objects = time.time(), len(fleet.keys())
send = lambda k: fleet.http(0, "POST", f"/db/shop.{'a' if k % 2 else k}/v3/pipeline", body, {**headers, "Idempotency-Key": f"key-{k}"})
replies, took = each(send, range(200), 8), time.time() - began
ran = sum(b"no transaction is active" in reply for _, reply in replies)
time.sleep(1)
print(fleet.http(0, "GET", "/db/shop.a", headers=admin), f"{len(fleet.keys()) - objects} more objects in the bucket", collections.Counter(it for it, _ in replies))
verdict(ran < 5 + 2 * took, f"under a quota of 1 a second, SQLite ran {ran} of 200 requests in {took:.1f} s")
