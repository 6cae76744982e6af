"""`roost sql --prefix` silently drops any statement whose first word is BEGIN, COMMIT or END, whatever follows. If a script's `BEGIN TRANSACTION`
lacks its semicolon, which is a syntax error everywhere else, the statement on the next line is dropped too, and the rest commits.
Here that is the copy before a DELETE, so every database loses its rows. The dry run and the job both exit with 0."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

CONTROL = sys.argv[2:] == ["--control"]
SCRIPT = f"BEGIN TRANSACTION{';' * CONTROL}\nINSERT INTO archive SELECT * FROM messages;\nDELETE FROM messages;\nCOMMIT;\n"
fleet, names = Fleet(nodes=1), ["agent-1", "agent-2", "agent-3"]
for name in names:
    assert fleet.sql(0, name, "CREATE TABLE messages(body)", "CREATE TABLE archive(body)", "INSERT INTO messages VALUES ('a'), ('b')") == (200, [[]] * 3)
job = lambda *flags: subprocess.run([BIN / "roost", "sql", "--prefix", "agent-", "-", *flags], input=SCRIPT, capture_output=True, text=True,
                                    env={"ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
dry, ran = job("--dry-run"), job("--job", "archive")
counts = [len(fleet.sql(0, name, "SELECT * FROM messages UNION ALL SELECT * FROM archive")[1][0]) for name in names]
verdict(counts == [2, 2, 2], f"exit codes {dry.returncode} and {ran.returncode} ({ran.stderr.strip()}); of 2 rows each, the databases have {counts}")
