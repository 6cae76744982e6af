"""A fleet that is started on a backup accepts a fence that a later grant had ended in the original. With --control the backup is taken after that grant."""
from fleet import *

f, is_control = Fleet("--latency", "none", nodes=1), "--control" in sys.argv
endpoint = f"http://127.0.0.1:{f.bucket_port}"


def grant() -> str:
    status, body = f.http(0, "POST", "/db/a/lease", '{"name": "run", "ttl": "1s"}')
    assert status == 200, body
    time.sleep(1.5)
    return json.loads(body)["fence"]


def back_up() -> None:
    subprocess.run([BIN / "roost", "backup", "--bucket", "s3://repro", "--endpoint", endpoint, "--to", "s3://vault", "--to-endpoint", endpoint], env=KEYS, check=True)


def write(node: int, fence: str) -> int:
    return f.sql(node, "a", "INSERT INTO t VALUES (1)", headers={"Roost-Fence": fence})[0]


f.sql(0, "a", "CREATE TABLE t(x)")
old = grant()
is_control or back_up()
new = grant()
is_control and back_up()
assert write(0, old) == 409 and write(0, new) == 200
f.kill(0)
f.start(1, bucket="s3://vault")
got = write(1, old), write(1, new)
verdict(got[0] == 409, f"on the restored fleet the ended fence got {got[0]}, and its successor's {got[1]}; rows: {f.sql(1, 'a', 'SELECT count(*) FROM t')[1]}")
