"""A Knex migration that dropped a parent's column deleted every child row, and reported success. On a file it keeps them.

One migration with `transaction: false` rebuilds a table, and a later, ordinary one rebuilds a parent, on the same Knex instance.
Knex reads `PRAGMA foreign_keys`, sends OFF, and puts back what it read. A file says 0. Roost says 1, so Knex sends an ON that the application
never asked for, on a stream that lasts as long as the process. A `dropColumn` inside a transaction then sends no OFF at all.
Each order of two such migrations is tried, over each transport. The control runs all of them in transactions.
"""
import itertools, json, os, subprocess, sys
from fleet import Fleet, verdict

PROGRAM = """
const [url, ...inTransaction] = process.argv.slice(1), down = async () => {};
const knex = require("knex")({ connection: { filename: url }, useNullAsDefault: true, log: { warn() {}, error() {} },
  client: class extends require("knex/lib/dialects/sqlite3") { _driver() { return require("@libsql/sqlite3"); } } });
const all = [t => t.text("tier").defaultTo("free").alter(), t => t.dropColumn("fax")].map((change, n) =>
  ({ up: k => k.schema.alterTable("orgs", change), down, config: { transaction: inTransaction[n] == "True" } }));
knex.migrate.latest({ migrationSource: { getMigrations: async () => Object.keys(all), getMigrationName: n => n, getMigration: n => all[n] } })
  .then(() => "succeeded", e => "failed: " + e.message).then(said => { console.log(JSON.stringify(said)); process.exit(); });
"""
fleet, faults = Fleet(nodes=1), []
modes = [True] if "--control" in sys.argv else [False, True]
for scheme, first, second in itertools.product(["http", "ws"], modes, modes):
    db = f"{scheme}-{first}-{second}".lower()
    assert fleet.sql(0, db, "CREATE TABLE orgs (id integer PRIMARY KEY, tier text, fax text)",
                     "CREATE TABLE tickets (id integer PRIMARY KEY, org integer REFERENCES orgs (id) ON DELETE CASCADE)",
                     "INSERT INTO orgs VALUES (1, 'pro', '')", "INSERT INTO tickets VALUES (1, 1), (2, 1), (3, 1)") == (200, [[]] * 4)
    outcome = json.loads(subprocess.check_output(["node", "-e", PROGRAM, f"{scheme}://127.0.0.1:{fleet.ports[0]}/db/{db}/", str(first), str(second)],
                                                 timeout=120, env={**os.environ, "NODE_PATH": os.environ["NODE_MODULES"]}))
    [[[left]]] = fleet.sql(0, db, "SELECT count(*) FROM tickets")[1]
    if (outcome, left) != ("succeeded", "3"):
        faults.append(f"in {db} the migrations {outcome}, and left {left} of 3 tickets")
verdict(not faults, "; ".join(faults) or "every migration succeeded, and kept the 3 tickets")
