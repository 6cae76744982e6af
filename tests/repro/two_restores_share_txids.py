"""A fleet is restored, used, and given up for an earlier generation. The second restored fleet gives out the first one's txids and epoch again.
With --control the txid is the original's."""
from fleet import *

f = Fleet("--latency", "none", nodes=1)


def write(node: int, word: str) -> tuple[int, str]:
    [_, [[epoch]]] = f.sql(node, "a", f"INSERT INTO t VALUES ('{word}')", "SELECT roost_epoch()")[1]
    return json.loads(f.http(node, "GET", "/db/a/history")[1])["newest"]["txid"], epoch


f.sql(0, "a", "CREATE TABLE t(x)")
for _ in range(2):
    write(0, "original")
    subprocess.run([BIN / "roost", "backup", "--bucket", "s3://repro", "--to", "s3://vault", "--endpoint", f"http://127.0.0.1:{f.bucket_port}"], env=KEYS, check=True)
txid, epoch = write(0, "after the backup")
f.kill(0)
if "--control" not in sys.argv:
    f.restore("s3://vault", "s3://live/first", "--generation", "2")
    f.start(1, bucket="s3://live/first")
    txid, epoch = write(1, "first")
    f.kill(1)
f.restore("s3://vault", "s3://live/second", "--generation", "1")
f.start(2, bucket="s3://live/second")
later_epoch = [write(2, "second") for _ in range(3)][0][1]
status = f.http(2, "POST", "/db/a/fork", json.dumps({"to": "b", "txid": txid}))[0]
verdict(status != 200 and int(later_epoch) > int(epoch),
        f"a fork at txid {txid} got {status}, with {f.sql(2, 'b', 'SELECT x FROM t')[1]}; the epoch was {epoch}, and is {later_epoch}")
