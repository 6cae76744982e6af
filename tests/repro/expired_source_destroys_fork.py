"""A fork's source loses both its record and its creation marker, so its name starts again with no memory of the fork.
When that new database is deleted, the layers that the sound fork shares go too. With --control the marker stays."""
import http.client, re, shutil, subprocess, sys, time
from fleet import BIN, Fleet, rows, verdict

fleet = Fleet(nodes=1)


def roost(*words: str) -> None:
    subprocess.run([BIN / "roost", *words, "--url", f"http://127.0.0.1:{fleet.ports[0]}"], capture_output=True, cwd=fleet.dir, check=True)


def store(method: str, path: str) -> str:
    connection = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
    connection.request(method, "/repro" + path)
    return connection.getresponse().read().decode()


def keys(kinds: str) -> set[str]:
    return set(re.findall(f"<Key>(../(?:{kinds})/template[^<]*)</Key>", fleet.listing()))


def restart_without(lost: set[str]) -> None:
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()
    shutil.rmtree(fleet.dir / "n0")
    for key in lost:
        store("DELETE", f"/{key}")
    fleet.start(0)


roost("sql", "template", "CREATE TABLE t(x); INSERT INTO t " + rows(500, 3000))
roost("export", "template", "t.sqlite")
roost("fork", "template", "agent")
shared, query, whole = keys("layers"), "SELECT count(hex(x)) FROM t", (200, [[["500"]]])
restart_without(keys("entities" if "--control" in sys.argv else "entities|births"))
assert shared and fleet.sql(0, "agent", query) == whole
roost("import", "template", "t.sqlite")
roost("delete", "template", "--yes")
deadline = time.time() + 300
while time.time() < deadline and shared <= keys("layers"):
    time.sleep(1)
restart_without(set())
got = fleet.sql(0, "agent", query)
verdict(got == whole, f"the fork answers {got}")
