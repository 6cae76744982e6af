"""`roost sql --prefix VACUUM` makes again every database that is deleted between its listing and that database's turn, which in a large fleet is
many minutes. The deleted name is then listed, answers 200, and takes a place in its tenant's quota. The control runs a DELETE, which passes it over."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

SQL = "DELETE FROM t" if sys.argv[2:] == ["--control"] else "VACUUM"
fleet, names = Fleet("--latency", "cloud", nodes=1), [f"agent-{i:02}" for i in range(20)]
for name in names:
    assert fleet.sql(0, name, "CREATE TABLE t(x)") == (200, [[]])
job = subprocess.Popen([BIN / "roost", "sql", "--prefix", "agent-", SQL, "--parallel", "1", "--json"], stdout=subprocess.PIPE,
                       env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
assert job.stdout.readline()
assert fleet.http(0, "DELETE", f"/db/{names[-1]}")[0] == 200 and job.poll() is None
job.communicate()
status, body = fleet.http(0, "GET", f"/db/{names[-1]}")
verdict(status == 404, f"the job exited with {job.returncode}, and the deleted database answers {status} {body.decode()}")
