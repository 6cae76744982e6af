"""A backup's run prunes a generation that another command is reading.

`verify`, and with the argument `export` an export, then exit with 7 and call the sound backup damaged, which breaks D64.
With `restore`, a restore into the backup's own prefix can never finish, and no node starts there, which breaks N81.
With --control the backup keeps two generations, so the run prunes nothing."""
from collections.abc import Callable

import layout
from fleet import *

f, pool = Fleet("--latency", "none", nodes=1), ThreadPoolExecutor(2)
BACKUP = ["backup", "--bucket", "s3://repro", "--to", "s3://vault", "--keep", "2" if "--control" in sys.argv else "1"]
RESTORE = ["backup", "restore", "--bucket", "s3://vault", "--to", "s3://vault"]


def roost(words: list, port: int = f.bucket_port) -> tuple[int, str]:
    run = subprocess.run([BIN / "roost", *words, "--endpoint", f"http://127.0.0.1:{port}"], env=KEYS, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    return run.returncode, " ".join(run.stdout.split())[:130]


def begin(words: list, stops_at: Callable[[str, str], bool]) -> Callable[[], tuple[int, str]]:
    """Runs a command up to that request, and returns what lets it finish."""
    has_stopped, may_go_on = threading.Event(), threading.Event()

    def meddle(method: str, path: str) -> None:
        if stops_at(method, path):
            has_stopped.set()
            may_go_on.wait(240)

    run = pool.submit(roost, words, f.proxy(meddle))
    assert has_stopped.wait(120), run.result()
    return lambda: may_go_on.set() or run.result()


assert f.sql(0, "a", "CREATE TABLE t(x)") == (200, [[]])
assert roost(BACKUP)[0] == 0
assert f.sql(0, "a", "INSERT INTO t VALUES (1)") == (200, [[]])
words = RESTORE if "restore" in sys.argv else ["export", "a", f.dir / "a.sqlite", "--bucket", "s3://vault"] if "export" in sys.argv else ["verify", "--bucket", "s3://vault"]
finish_backup = begin(BACKUP, lambda method, path: method == "PUT" and layout.is_request_for(layout.GENERATIONS, path))
finish_reader = begin(words, lambda method, path: method == "GET" and layout.is_request_to_back_up("a", path))
print(finish_backup())
code, said = finish_reader()
if words is RESTORE:
    code, said = roost(RESTORE) if code else (code, said)
    verdict(code == 0, f"the restore, run again if it failed, exited with {code}: {said}")
assert roost(["verify", "--bucket", "s3://vault"])[0] == 0, "the backup is damaged"
verdict(code != 7, f"{words[0]} of a sound backup exited with {code}: {said}")
