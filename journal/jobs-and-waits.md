# One script on many databases, and waiting for a change

## A job

A migration of three million databases takes hours, so it will be interrupted, and must then apply to none twice.

| where progress is kept | what goes wrong |
|---|---|
| A file beside the command | A kill between a commit and its line in the file repeats that database. So does a second machine. |
| An idempotency key made from the script | It lasts ten minutes of the database's waking time. |
| `PRAGMA user_version` | Applications use it, and it holds one job. |
| **A row in `_roost_jobs`, in the script's transaction** | Users see one more table. |

**Its name** is a hash of its words, so the same command resumes with no flag. The price is that a nightly `DELETE` needs `--job`, or it [fails from the second night on](bugs/job_recreates_or_skips.md#the-skip).
We chose that over a fresh name for each run, where a forgotten flag applies a script twice.

**A query leaves no mark.** SQLite decides which scripts are queries: each runs in a read-only transaction until some database answers `SQLITE_READONLY`.
The first version took any other error there for the script's own. So a second run of `CREATE TABLE` reported a failure for each database that it had finished. Every test's script had begun with an `INSERT`. An error now makes it look for the mark.

**A deleted database must not come back.** The mark fails in an empty schema, and only then does the command ask whether the database exists. It asks [with its transaction open](bugs/job_recreates_or_skips.md).

**Priority** is only a bound on the databases under way. A job's wake is like any other: it fetches the layers and stays a minute. A request that asks for neither would be cheaper, and is not built.

## A wait

| design | why not |
|---|---|
| The node polls the owner | A sleeper costs a read of the bucket for each poll. |
| The owner keeps subscriptions, and pushes | They must survive failovers and handovers, which is a second protocol. |
| **Calls that the owner holds for up to 8 s** | Each waiter costs a call that often, and keeps its database awake. |

The router already carries a call across a failover, and the reply passes the output gate. The call does not count as a use while it is held, so it delays no handover or drain.
An owner of an earlier build ignores the new field and answers at once, and is then asked twice a second.

## A tail

A wait and then a read showed a row 268 ms after it was written, on `cloud`: the commit, the description's own gate, and a witness for the read.

| design | why not, or why |
|---|---|
| The owner holds the pipeline itself | A second kind of held call, with a body at both ends. A crowd would share nothing, and an owner of `aa27ec44` would run it at once. |
| A wait, and then a default read | The read waits for a second witness, and for commits that are not durable yet. |
| **A wait, and then a quick read whose `txid` is checked** | The wait's witness shows that its `txid` is fresh. Any durable state that has that transaction is fresh too, so no clock is trusted. A read that names an older one is made again as a default read. |

A tail's wait asks only for the last durable transaction. A description names the newest, so under a stream of commits it would wait for one more each time.
For a name with no database the home holds the call until that name is opened there, and the record is read again every 8 s.

## Sleepers

Leaving a sleeper asleep would save memory. But a node other than its home can wake it, and the waiter would learn of that only by reading the record again.
