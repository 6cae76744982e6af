"""`roost tenant quota NAME --prefix P` exits with 0 but keeps nothing while the tenant has no limit. A limit that is set next then counts `NAME.`,
so the databases under P are not limited. The control gives the two commands in the other order."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

fleet, steps = Fleet(nodes=1), [["--prefix", "agent-"], ["--databases", "2"]]
for flags in steps[::-1] if sys.argv[2:] == ["--control"] else steps:
    if subprocess.run([BIN / "roost", "tenant", "quota", "acme", *flags], capture_output=True,
                      env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"}).returncode:
        assert flags[0] == "--prefix"
        verdict(True, "a prefix with no limit was refused")
made = sum(fleet.sql(0, f"agent-{i}", "CREATE TABLE t(x)")[0] == 200 for i in range(5))
verdict(made == 2, f"both commands exited with 0, and {made} databases were made under a quota of 2")
