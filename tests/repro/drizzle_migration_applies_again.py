"""Three requests open a database together, and each calls Drizzle's `migrate` alone, without the ledger's trigger that clients.md gives.
Drizzle reads its ledger outside the migration's transaction, so all three apply the migration, and all succeed: euros become cents three times.
Here each waits until all have read, as the bucket's round trips make likely. A file then does the same. The control runs them in turn.
"""
import json, os, subprocess, sys
from fleet import Fleet, verdict

PROGRAM = """
const { mkdirSync, writeFileSync } = require("node:fs"), { createClient } = require("@libsql/client");
const { drizzle } = require("drizzle-orm/libsql"), { migrate } = require("drizzle-orm/libsql/migrator");
const [url, folder, isControl] = process.argv.slice(1), entries = [];
mkdirSync(folder + "/meta", { recursive: true });
function release(...statements) {
  const tag = "step" + entries.length;
  entries.push({ tag, when: entries.length + 1, breakpoints: true });
  writeFileSync(folder + "/" + tag + ".sql", statements.join(";--> statement-breakpoint "));
  writeFileSync(folder + "/meta/_journal.json", JSON.stringify({ entries }));
}
function open(beforeApplying) {
  const client = createClient({ url }), apply = client.migrate.bind(client);
  client.migrate = async (statements) => { await beforeApplying(); return apply(statements); };
  return migrate(drizzle(client), { migrationsFolder: folder });
}
(async () => {
  release("CREATE TABLE prices (amount INTEGER)", "INSERT INTO prices VALUES (3)");
  await open(() => {});
  release("UPDATE prices SET amount = amount * 100");
  const next = (left) => left ? open(() => next(left - 1)) : undefined;
  if (isControl == "True") for (const _ of [0, 1, 2]) await open(() => {});
  else await next(3);
  console.log((await createClient({ url }).execute("SELECT amount FROM prices")).rows[0].amount);
})();
"""
fleet = Fleet(nodes=1)
on_a_file, here = (json.loads(subprocess.check_output(["node", "-e", PROGRAM, url, fleet.dir / "drizzle", str("--control" in sys.argv)], timeout=120,
                                                      env={**os.environ, "NODE_PATH": os.environ["NODE_MODULES"], "NO_COLOR": "1"}))
                   for url in [f"file:{fleet.dir}/app.db", f"http://127.0.0.1:{fleet.ports[0]}/db/app/"])
verdict(here == 300, f"a price of 3 became {here}, and on a file {on_a_file}")
