# A newcomer's trial

The manual had just been rewritten. A model that had not read the source followed it on one busy machine, from a fresh clone of `6702fe70`, with a binary that was already built.
Every example that it ran did what its page says. Two statements were contradicted, and a few steps and words were missing.

## What was run

| pages | how |
|---|---|
| The README, both clients' READMEs, the OpenAI session, the example service | Their code as printed, from packages installed outside the checkout. The service ran as the demo and by hand. |
| Installing, the tutorial | `scripts/release --binary --no-image`, then all steps in both languages from those packages, with the kill and the restart. The two languages shared one fleet, under different names. |
| HTTP, errors, SQL, libSQL, leases, timers, changes, history | About 150 requests, many at a limit or one past it, and seven WebSockets |
| Commands, migrations, stock clients | The commands' examples, exit codes 0 to 5, `applyOnce` by three callers at once, and the first query in JavaScript and Python |
| Deploying, security, tenants, settings, backup, the bucket | Three nodes with TLS and keys on the test bucket: a kill, each kind of token, revocation, suspension, quotas, a backup and its drill, `doctor`, `verify` and a new secret |
| Monitoring, alarms | Every metric that the pages name exists, and every metric is named. |
| Waits, LangGraph | One node behind a proxy that adds 200 ms to each round trip. The table of waits held in all three modes, as did `strict`, a sleeper's three round trips, and the Python saver's table for a graph of one node. |

## What the product contradicts

Both were open at the time. The last paragraph says what became of them.

**A tail that reads no table can spin.** The manual says to send each reply's `Roost-Txid` as the next `Roost-After-Txid`. On `roost dev`:

    roost sql spin 'CREATE TABLE t (x)'
    curl localhost:8080/db/spin/lease -d '{"name": "a", "ttl": "60s"}'
    curl -i -H 'Roost-After-Txid: 1' -H 'Roost-Wait: 5s' localhost:8080/db/spin/v3/pipeline \
        -d '{"requests": [{"type": "execute", "stmt": {"sql": "SELECT 1"}}, {"type": "close"}]}'

The database is then at `txid` 2, but the tail answers at once with `Roost-Txid: 1`, each time. A plain `SELECT 1` gets the old number too, also after a refused reuse of an idempotency key, which takes a `txid`.
A query of a table or of `roost_lease()` gets the new one, and so does `SELECT 1` after an insert. No wrong rows were seen.

**A node has more than "about 500" series.** `/metrics` had 534 just after a start, and 619 with about ten active databases.

## What the manual lacked

- The tutorial needed a release's folder, and did not say how to get one from a checkout.
- Nothing named the bucket of `roost dev`, so no command with `--bucket` could be tried on it.
- "Format 5" was a condition on many pages, and none said that a new fleet has it. `roost status` prints "term", and `.roost.` names among the tenants.
- The read mode "none" read as a value, which gets 400. `roost token create --reads` does not take `strict`.
- A drill's node refuses the tokens that its operator has.
- A new database's first commit takes three round trips. It lists as 0 B until its first checkpoint, and `--at '1m ago'` fails in its first minute.
- A finished thread ignores a different answer that has no interrupt id. With the id, that answer gets `ANSWER_IN_USE`.

One figure was left out of the manual, since it was seen only once: just after the only node had restarted, the first requests to two databases took four and five round trips.

## What was not tried

The Rust build, `scripts/test`, the image, `deploy/`, and installs from a git URL. Drizzle, SQLAlchemy, Alembic, Rust's client and browsers. The console, beyond loading its page.
Other stores, upgrades, adoption, damage and its repairs, quarantine, the alarms' rules, rate limits and overload. Anything that takes over about a minute, such as a key's ten minutes or a deletion's 15.
Most of the savers' refusals, and all figures of speed and cost.

**Since then** [the tail's spin](bugs/tail_of_no_table_spins.md) is fixed. The count of series was a stale figure, and the manual now says about 700: with 300 databases a node has 630, and `aa27ec44` had 567.
