"""`roost sql --prefix` leaves out a script's COMMIT, which is where its deferred foreign keys are checked. If the script then says
`PRAGMA defer_foreign_keys = OFF`, SQLite forgets the violations, and the job commits a transaction that `roost shell` and SQLite refuse.
A customer who has an invoice is deleted, past ON DELETE RESTRICT, with exit code 0. The control leaves out the last pragma."""
import subprocess, sys
from fleet import BIN, Fleet, verdict

SCRIPT = "BEGIN; PRAGMA defer_foreign_keys = ON; DELETE FROM customers WHERE is_trial; COMMIT;"
SCRIPT += "" if "--control" in sys.argv else " PRAGMA defer_foreign_keys = OFF;"
fleet = Fleet(nodes=1)


def outcome(db, *command):
    assert fleet.sql(0, db, "CREATE TABLE customers(id INTEGER PRIMARY KEY, is_trial)", "CREATE TABLE invoices(customer REFERENCES customers ON DELETE RESTRICT)",
                     "INSERT INTO customers VALUES (1, true)", "INSERT INTO invoices VALUES (1)") == (200, [[]] * 4)
    ran = subprocess.run([BIN / "roost", *command], input=SCRIPT.encode(), capture_output=True, env={"HOME": fleet.dir, "ROOST_URL": f"http://127.0.0.1:{fleet.ports[0]}"})
    _, [customers, orphans] = fleet.sql(0, db, "SELECT id FROM customers", "PRAGMA foreign_key_check")
    return ran.returncode, len(customers), len(orphans)


assert outcome("trial", "shell", "trial") == (1, 1, 0)
job = outcome("app-1", "sql", "--prefix", "app-", "-")
verdict(job == (1, 1, 0), "the shell refused the script; the job exited with {}, and left {} of 1 customers and {} orphans".format(*job))
