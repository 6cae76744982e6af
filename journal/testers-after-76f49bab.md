# Testers after `76f49bab`

Models tested code that they had not written: three on `76f49bab`, and others on the fixes after it. [The round's table](round-of-correctness.md) has their finds.
This page has the rest: what held, what they made of changed tests, and the leads that nobody followed. The machine was busy, so times are rough.

## On `76f49bab`

| tester of | runs | what held |
|---|---|---|
| recorded histories | Four runs on five nodes with TLS and tokens, the longest of 1,740 s, over HTTP/1.1, HTTP/2 and WebSockets. They had the checker's faults, full, old and foreign disks, nodes of 256 MiB, values of 12 MB, and restores, forks and imports | Nothing was lost or wrong, and `verify` passed. The checker caught a planted stale read, but judges live forks' contents leniently. Two alarms went once it allowed a fork of an empty database |
| an operator's work | Nine checked runs among mixed releases, roll-backs, kills, pauses, cuts, killed backups and jobs, and three generations of restores, on four stores. About 200 objects removed or flipped, up to 1,500 odd names, 22 schemas, and 2,500 scripts as jobs against SQLite. The Python tutorial, deploying on loopback, and the alarms in Prometheus | No single damaged object gave a wrong answer. A lifecycle rule under load stopped every node, and lost none of 7,214 writes. Every alarm's metric has a series, and five rules fired |
| the clients | About 8,900 transactions of stock clients among 23 faults. 1,437 turns of the two savers among faults, aborts and killed workers. 867 turns and 497 compactions of sessions, with no fault. Migrations by Prisma, `drizzle-kit` and Alembic | No transaction was lost or partial, nothing that was seen was lost, and no step was saved twice. Rebuilds kept their children |

## On the fixes

| tester of | runs | what held |
|---|---|---|
| the savers, on `292aa148` | In each language, 250 random graphs of sequential nodes and 148 nestings, against earlier savers and LangGraph's own. About 35 probes, and 21 encrypted pops through eight stacks of wrappers | No random graph gave an answer to the wrong question, and no pop emptied a session. The probes and nestings showed five regressions and one older bug. Nine nestings in JavaScript ran out of time |
| splits and SQL, on `292aa148` and `71e8c2ea` | Two recorded runs of 343,297 requests in all, through a deploy, four splits and a kill. Six cases of spare copies, imports on a slow bucket, 13 `ALTER`s and 20 jobs | None of 113,473 writes was lost, no answer was wrong, and no survivor was sealed. Four checks had no cases, and the checker does not judge P5 under those splits. Scripts showed five regressions |
| backups and times, on `292aa148` | One run each of backups that alternate with earlier releases, skipped txids, and restored fleets that are killed or rolled back. No load, no checker and no live mixed fleet | All of these. Other cases showed two regressions and two older bugs |
| forks and repairs, on `6781e0ab` | 5,516 forks of nine kinds of search table, 14 earlier states on a node of 256 MB, 34 states of forks whose sources were deleted, five double restores across releases, and `delete --idle` in a failover. No load or disk fault, and no loan was watched for over 100 s | No fork had a deleted word or another answer. A table named `pragma_table_xinfo` beside a search table once got a fork 400, which `76f49bab` made. Restores showed one regression |

## Verdicts on changed tests

- **Narrower:** the expected failure for a step's timeout plays only `ainvoke`.
- **As strict, but off the shipped path:** five tests in `test_refills.py` hide their session from the new early refusal, so as to reach the later guards. The tester asked for both ways, and they now run so.
- **Narrower, with the documented behaviour:** `a_rollback_that_the_client_asked_for_loses_nothing`. A new test asserts its old case the other way.
- **Slightly weaker, as first changed:** after an unseen rollback, the oracle of the differential test of streams accepted `TRANSACTION_LOST` for a read, and did not demand it of a `RETURNING` write or a `SAVEPOINT`.
- **Slightly laxer:** the simulator accepts any well-formed key under `clocks/`, whether or not a clock was wrong. With outside stores the fleet's harness sets `ROOST_STORE_IS_CONFIGURED`, which `doctor` reads too.
- **As strict or stricter:** the test of edits before a subgraph that remembers, `a_job_has_finished_however_it_was_resumed`, `restore_never_fits.py`, `past.py`, the tests of exports and of files with a log, and the scenarios of splits, unwell nodes, salvage, backups and times.
- **Stricter too:** the scenario of a smaller successor under a quota, and `crowd_refuses_commit.py`.
- **Weaker, as first changed:** the scenario of a large upload's trial in `stalls.rs`. Its limit of 3 s became about 4.5 once every seed had begun to fail, though it gained a warm case and a bound on copies. The bound of 3 s was then put back.

Every verdict came from reading.

## Leads that nobody followed

These come from the testers and from those who made the fixes. "Read" marks one that was only seen in the code. What is in [the known issues](../docs/known-issues.md) is not repeated.

### Nodes

- Some attempts over HTTP/2, plain SQL among them, took 21 to 27 s. They ended together, so the client's shared reader is suspected. No other client was tried.
- Small restores and forks through a node whose writes fail got 503 after 22 to 30 s, and an export took 25 s on a slow route. [transfer_steps_have_own_deadlines](bugs/transfer_steps_have_own_deadlines.md) is presumed, and the case was not run after its fix.
- Nodes of 256 MiB beside one of 8,000 answered 429 for up to 35 s among repeated kills. On small nodes, an export got 429 just after 200 to 250 MB of writes.
- With FTS5, a full disk and a heavy load, 3 exports of 196 broke off or had no answer in 40 s.
- Once, a repeated `COMMIT` that got `TRANSACTION_LOST` had the same body and a later `Roost-Txid`.
- A node of `f8073616` died once around a pause, with no line in its log. The harness may have ended it.
- The scenario of an overload of many databases, in `cpu.rs`, missed its bound by 60 ms on a draft that only added a timer.
- Read: a transfer's step that begins just before its deadline gets almost no time.
- Read: a replay never closes a span of history for its size, so many deaths might take even equal nodes past their memory.

### Forks, backups and jobs

- A job's `--dry-run` raised a `txid` from 2 to 4, so it probably starts the time of `--idle` again.
- In a job, after an `OFF` that SQLite ignores, a `DROP TABLE` under the script's `ON` did not cascade. A job's `total_changes()` starts at 1.
- Under a hot database, `verify` took longer in each round, 121 s and then 266, probably as history grew.
- Read: a backup has no markers or jumps, so repeated repairs around a restore could lower an epoch.
- Read: a fork's borrowed layer has another key in the backup than the error names.
- Read: a backup applies a deletion that it has held back even if the new name was unreadable.
- Read: any reader's requests with a time make a node swap its term's record twice a second. One far-off date from the store makes a wide stretch under `clocks/`, which is never deleted.
- Read: a fork that is made during an unnamed job inherits its flag.
- Read: if a proxy swallows its reply, `roost import` waits for as long as the node lives.

### SQL and stock clients

Each of these was seen once.

- With `@libsql/client`, a transaction's script `COMMIT; PRAGMA foreign_keys=OFF; BEGIN`, a write and `commit()` use up the `OFF`, and a later `DELETE` cascades.
- With npm's `libsql`, `exec("SAVEPOINT a; SELECT ...")` succeeds, and later writes commit by themselves.
- `ALTER COLUMN` refuses a conversion even if the new definition drops the foreign key, or points it elsewhere. `76f49bab` allowed that.
- Prisma's `db push` of a rebuild is refused for its lone `defer_foreign_keys`. Nothing changes.

### Savers

- Savers of mixed releases on one thread gave wrong answers, and once state that was seen and gone. `f8073616` alone gives the same kinds, so this proves nothing.
- A retry policy begins a subgraph in a new namespace. JavaScript then loses what it remembered, and Python asks an answered question again.
- In JavaScript, as under LangGraph's own saver: a `Command` by id that is repeated after its step adds its update twice; one plain answer approves two parallel nodes' questions; and a turn that a node's timer begins for another thread is not in that thread's state while the first run lasts.
- In JavaScript, after a node's error, a different plain answer is ignored, and the node gets the first again.
- Two of Python's random graphs differ from `76f49bab`. In seed 85, an unsaved subgraph drops the answer that follows one with a `checkpoint_id`. In seed 80, a resume after a second input runs no node. [A later search](stopped-turns.md) found no regression.
- Read: a Python `Command` that holds a set has another digest in another process, so its repeat counts twice.

[The earlier leads](testers-after-05a408a2.md#leads-that-nobody-followed) stand too, but for those that now have a row in the round's table.

### What no tester ran

- **Nodes:** a limit on memory that the kernel enforces. No recorded history had repeats after a key's expiry, waits, listings, TEMP objects, cursors, restores by time, rate quotas, changed certificates, wrong clocks or a large fleet, or judged how soon garbage goes.
- **Clients:** cuts of the network and faults of the bucket; sessions among nodes' faults; search and vector tables; real dumps. The savers' fixes met no kill, pause, load or abort, and no asynchronous Python. The refusal of caches, and the clients' handling of `KEYS_LOST`, were only read.
- **The fixes:** a relapsing node's absences, splits of 8 to 25 nodes, a recount's short pages, a spare copy beside a real long one, the job's probe with a read-only token, TEMP objects after a hang-up, and `SCRIPT_FAILED`. The refusal of a store, hidden pauses, `delete --idle` after one, and looks after a 504 were only read. No tester had the fixes of load and memory, or those of the regressions.
- **Operations:** the TypeScript tutorial, a release's packages, Docker, Kubernetes, a real systemd, an enforced bucket policy, and formats 1 and 2.
