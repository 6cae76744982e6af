"""In a `transaction()` of `@libsql/client`, a trigger's RAISE(ROLLBACK) refuses a debit. The credit that was sent behind it commits alone, though the
program catches nothing and never calls `commit()`. On a local file nothing stays. NODE_MODULES is a directory that has `@libsql/client`."""
from fleet import *

PROGRAM = r"""
import { createClient } from "@libsql/client";
const client = createClient({ url: process.env.URL });
await client.executeMultiple(`CREATE TABLE accounts(name, balance); INSERT INTO accounts VALUES ('ann', 10), ('bob', 0);
  CREATE TRIGGER funds BEFORE UPDATE ON accounts WHEN new.balance < 0 BEGIN SELECT RAISE(${process.env.RAISE}, 'no funds'); END;`);
const transaction = await client.transaction("write");
try {
  await Promise.all([
    transaction.execute("UPDATE accounts SET balance = balance - 500 WHERE name = 'ann'"),
    transaction.execute("UPDATE accounts SET balance = balance + 500 WHERE name = 'bob'"),
  ]);
  await transaction.commit();
} catch (error) {
  if (!/no funds/.test(error.message)) throw error;
} finally {
  transaction.close();
}
await new Promise((done) => setTimeout(done, 500));
console.log(JSON.stringify((await client.execute("SELECT balance FROM accounts")).rows.map((it) => it.balance)));
client.close();
"""
fleet = Fleet(nodes=1)
def run(url):
    env = {"PATH": os.environ["PATH"], "URL": url, "RAISE": "ABORT" if "--control" in sys.argv else "ROLLBACK"}
    folder = Path(os.environ["NODE_MODULES"]).parent
    return json.loads(subprocess.check_output(["node", "--input-type=module", "-e", PROGRAM], cwd=folder, env=env, timeout=60))
local, remote = run(f"file:{fleet.dir}/local.db"), {it: run(f"{it}://127.0.0.1:{fleet.ports[0]}/db/{it}/") for it in ("http", "ws")}
verdict(all(it == local for it in remote.values()), f"after the failed transaction a local file has {local}, and Roost {remote}")
