"""With SQLAlchemy, half of a nested transaction that failed is committed with the outer one.

Trigger: a tenant meets its rate quota inside `with connection.begin_nested():`. The statement gets 429, and so does the `ROLLBACK TO` that
SQLAlchemy sends at once. The program skips the failed item, as savepoints are meant for, and commits. No rate refuses that COMMIT.
Promise: P4, B5; clients.md, "their later statements do not join a transaction that they have tried to end".
Cause: `Ending::of_text` (hrana/src/ending.rs) takes `ROLLBACK TO` for a plain statement, so it is counted, refused and leaves no mark.
Needs `pip install libsql==0.1.11 sqlalchemy-libsql==0.2.0`. `--control` sets no quota, and has a transfer fail by a constraint.
"""
from fleet import *

PROGRAM = r"""
import json, sqlalchemy, sys, time
engine = sqlalchemy.create_engine("sqlite+libsql" + sys.argv[1], connect_args={"auth_token": sys.argv[2]})
told = []
for batch in range(8):
    done = []
    try:
        with engine.begin() as connection:
            connection.exec_driver_sql("BEGIN")
            for item in range(10):
                try:
                    with connection.begin_nested():
                        connection.exec_driver_sql("INSERT INTO entries VALUES (?, -10)", (f"{batch}.{item}",))
                        connection.exec_driver_sql("INSERT INTO entries VALUES (?, ?)", (f"{batch}.{item}", 10 if item < 9 else None))
                    done.append(f"{batch}.{item}")
                except Exception:
                    break  # Keep the transfers so far, and leave the rest for later.
        told += done
    except Exception:
        engine.dispose()
    time.sleep(1 + batch * 0.07)
print(json.dumps(told))
"""
fleet = Fleet()
command = lambda *words: subprocess.run([BIN / "roost", *words], cwd=fleet.dir, check=True, capture_output=True, text=True).stdout.strip()
command("token", "keygen")
fleet.start(0, "--keys", fleet.dir / "roost.pub")
admin = {"Authorization": "Bearer " + command("token", "create", "--admin")}


def play(rate):
    name = f"bank{rate}"
    fleet.sql(0, name, "CREATE TABLE entries(transfer, amount NOT NULL)", headers=admin)
    if "--control" not in sys.argv:
        assert fleet.http(0, "PUT", f"/tenants/{name}/quota", json.dumps({"requests_per_s": rate}), admin)[0] == 200
    told = json.loads(subprocess.run(
        [sys.executable, "-c", PROGRAM, f"://127.0.0.1:{fleet.ports[0]}/db/{name}/", command("token", "create", "--db", name, "--tenant", name)],
        check=True, capture_output=True, timeout=100).stdout)
    stored = fleet.sql(0, name, "SELECT transfer, sum(amount) FROM entries GROUP BY 1", headers=admin)[1][0]
    print(f"rate {rate}: {len(told)} transfers succeeded, and these failed but are stored:", wrong := [it for it in stored if it[0] not in told])
    return wrong


wrong = sum(each(play, [14, 16, 18, 20]), [])
verdict(not wrong, f"{len(wrong)} failed nested transactions are stored, {sum(it[1] != '0' for it in wrong)} of them by half: {wrong[:4]}")
