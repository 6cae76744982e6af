"""`roost sql --prefix` creates again a database that is deleted between two of its requests: an empty one for any script
that writes, and any database for a VACUUM."""
import subprocess
from fleet import BIN, Fleet, verdict

fleet, revived = Fleet(nodes=1), []


def run_with_deletion(name, first, script, position):
    """Deletes the database just before the job's request at `position`. Returns whether the job made so many."""
    assert fleet.sql(0, name, first)[0] == 200
    sent = []

    def delete(method, path):
        if path.startswith(f"/db/{name}"):
            if len(sent) == position:
                assert fleet.http(0, "DELETE", f"/db/{name}")[0] == 200
            sent.append(path)

    url = f"http://127.0.0.1:{fleet.proxy(delete, fleet.ports[0])}"
    subprocess.run([BIN / "roost", "sql", "--prefix", name, script, "--url", url], env={}, capture_output=True, check=True)
    if len(sent) > position and fleet.http(0, "GET", f"/db/{name}")[0] != 404:
        revived.append(name)
    return len(sent) > position


for kind, first, script in [("empty", "SELECT 1", "CREATE TABLE t(x)"), ("vacuumed", "CREATE TABLE t(x)", "VACUUM")]:
    position = 0
    while run_with_deletion(f"{kind}-{position}", first, script, position):
        position += 1
    assert position > 0
verdict(not revived, f"deleted databases that the job brought back: {revived}")
