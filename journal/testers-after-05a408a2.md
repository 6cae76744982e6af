# Testers after `05a408a2`

Eight models tested code that they had not written: three on `05a408a2`, and five on the fixes after it. [The round's table](round-of-correctness.md) has their finds.
This page has the rest: what held, what they made of changed tests, and the leads that nobody followed. The machine was busy, so times are rough.

## On `05a408a2`

| tester of | runs | what held |
|---|---|---|
| recorded histories | 18 runs among wrong clocks, hidden pauses, partitions, bad disks, narrow links and deploys, on up to 18 nodes. Each ended by wiping every node and reading all back | No write was lost or doubled, and no read was stale. Nodes of 256 MiB peaked at 210 |
| an operator's work | Four runs of 270 s under a quota, with faults but no partition, two of them through an upgrade: 5,654 writes, 362 backups, 153 drills and 2,754 exports checked against a model. Also listings, jobs and commands across releases | All of these. The load was light, on databases of about 1 MB |
| the clients | 21,764 calls among 16 faults, with TLS, short tokens and mixed releases. Hundreds of random graphs against LangGraph's own saver, 600 seeds of sessions, two bundlers, Prisma's client, Drizzle, SQLAlchemy and Alembic | No call was lost, doubled, stale or wrongly called not executed. One seed of sessions showed a bug, and [ten of graphs differed](savers-against-langgraphs-own.md) |

## On the fixes

| tester of | runs | what held |
|---|---|---|
| SQL, on `beb23a9f` | 39 seeds of FTS3 and FTS4, 1,200 transactions that drop a parent, 15,728 of a stock client among 20 faults, crowds of large writers, and imports from four releases | Searches matched scans. No orphan or partial transaction was stored, none was lost, and no open one was refused |
| the savers, on `b8fd5582` | About 60 cases across releases, 256 threads that earlier savers had left, 407 turns of six rival Python workers among faults, and 250 seeds of sessions | Only the cases showed bugs |
| storage, on `dd97a3af` | Six recorded runs of 66,000 requests in all, 768 repeats across releases, 5,500 deletions, backups, and `roost dev` on every format | No new guard misfired, and nothing was lost, doubled or stale. Of the flags in a run that began in format 3, which the checker does not expect, only samples were read |
| forks and settings, on `02966966` | 1,537 random histories of search tables, forks of 124 MB, and about 65,000 writes and 200 forks under faults or mixed releases, over HTTP/1 | No answer differed, and no write was lost or doubled |
| replays and splits | Slices among kills, rival claims, backups and earlier releases' logs. Eight shapes of split, of four to seven nodes | Nothing was lost or wrong, and nodes of 256 MiB peaked at 144. Every fleet recovered once its split healed |

The last of them also read the answer that a peer with no key gets to its own ping, and found that it gives no data or authority.

## Verdicts on changed tests

- **Weaker:** `tests/promises/chores.py` now names its job, so no unnamed job runs under faults.
- **Looser, as first changed:** the simulator's rule `tidiness` let any claim add several layers, where only a replay in slices needs to. Now only a claim that releases may.
- **Failed by chance:** a new test of timed-out attempts, in 28 runs of 60. That was [a real bug](bugs/timed_out_attempt_pays_in_cleanup.md). Those tests now hold the clock.
- **Changed with the documented behaviour:** the tests of files in WAL mode, unanswered pings, scripts that leave foreign keys off, a finished job's exit code, and `"async"` durability.
- **As strict or stricter:** the other changes that they read, in the tests of the savers, SQL, sockets, memory, windows, history and tampering.
- **No verdict but the author's:** the savers' held clocks, `damage.rs`, the test of Tigris's addresses, `fleet_record.rs`, the windows' fixture `narrowed`, and the scenarios that [went back to default reads and exact counts](a-test-run-that-can-fail.md#what-is-left).

## Leads that nobody followed

These come from the testers and from those who made the fixes. "Read" marks one that was only seen in the code. What is in [the known issues](../docs/known-issues.md) is not repeated.

### Nodes

- Among overlapping faults on narrow links, two default reads waited 44 and 70 s, and small writes at most 8. A large commit may have been ahead of them.
- With stopped and leaping clocks, 5 times of 45 named another state. [time_is_inexact](bugs/time_is_inexact.md) is presumed.
- On `05a408a2` and starved cores, two cold starts left 20,637 and 462 requests unanswered, and 100 restarted nodes on four cores were not all ready in 90 s.
- One overload of six nodes left 9,344 requests unanswered after the fix, against 1,453 before it. Slower cores are suspected. One run of `overload-small` also collapsed sooner.
- A hot database that is frozen or cut off among stalls [waits longer than it did](hot-failover-on-a-troubled-bucket.md). `dd97a3af` is suspected, with no bisection.
- With `Store::was_unused` made false, seed 1 fails in `cpu.rs` (an overload of many databases, 213 ms) and `stalls.rs` (a large upload, 3 s). A third failure looks like [salvage_left_in_doubt](bugs/salvage_left_in_doubt.md).
- A scenario of three nodes and 60 databases of 100 KB, on a bucket of 0.2 MB/s, did not end in two real minutes.
- With 2.5 s added to each layer's write, a replay in slices took 37 s.
- In format 3, three stalled reads of `fleet` held a claim for 10 s, against 2 on `05a408a2`.
- Read: nothing seems to delete objects under `peers/`, and the survey lists one page. After 1,000 terms a new node looks its peers up singly.
- Read: the last node of `f8073616` cannot rejoin if its clock is over 300 s off. This was before [older_node_locked_out](bugs/older_node_locked_out.md) was fixed. Since then, an earlier node that nobody can reach could join.
- Read: a failover between a keyed `foreign_keys = ON` and its commit lets the repeat succeed while the `OFF` stays.

### Forks, backups and jobs

- A fork that copies still kept its deleted source's layer for 60 to 75 s. It may keep the keys too.
- A purge that runs out of time may leave deleted words in its fork. This was not run.
- Read: fork A to B and delete A, while a backup has passed B and not A. That backup has neither until its next run.
- Read: a repair by `f8073616` in a fleet that was restored twice can give a `txid` over 2⁵³, and a later repair would lower it.
- Read: a job that `f8073616` left unfinished completes, says that it had finished before, and exits 1.
- Read: after several resumptions with `--after`, [one rerun of a job can be skipped](bugs/resumed_job_keeps_flags.md) with exit code 0.
- A job of only `PRAGMA foreign_keys=OFF` left cascades refused on `beb23a9f`. So, once, did a dry run with an `OFF` on an owner of `f8073616`.
- Seen once each: a job that turns keys on, drops a parent and renames another table to it commits orphans, which the shell refuses. A job's `changes()` starts at 1.

### SQL and stock clients

- In a transaction that a `SAVEPOINT` began, after a parent is dropped, an inner `RELEASE` is refused for a violation that is mended later. `05a408a2` accepted it.
- With npm's `libsql`, every write after `prepare("SAVEPOINT s").all()` gets 400.
- Prisma reports a broken constraint as P2039, not P2002 or P2003, since `@libsql/client` has no `rawCode` over Hrana.
- `foreign_keys = 256` counts as on. It was not compared with SQLite.
- Of 23 ways to save one script, two changed a string that spans lines, and the messages of eleven refusals were not read.
- Read: nothing stops `fts3EmptyLevel` at level 1023, which takes an index of about 8 GiB.
- Read: a statement that fails before an unasked close drops an inherited setting in silence.

### Savers

- The JavaScript saver stores a subgraph's whole list at each turn: 78 MB for 400 KB, after 100 turns.
- In JavaScript, a turn that a node's promise begins after its run has ended joins that run, and can throw a bare `RunFailed`.
- A node that calls a task, is retried and then asks resumes with its first attempt's result. In Python, `get_state` lacks the result of a `Command(goto=...)` beside an open question. LangGraph's own saver does both. In JavaScript that task runs a third time after a timeout.
- A Python subgraph with a new thread each time drops a plain answer that follows an error, and asks again. `05a408a2` took it.
- Three random graphs still differ from LangGraph's own saver: JavaScript's seeds 1020 and 1023, and Python's 1029. They were explained only by reading.
- Read: `invoke(None)` can replace an earlier saver's newer plain answer with an older one. JavaScript's `deleteThread` does not wait for an aborted run's saves, though eight tries showed nothing.

### What no tester ran

- **Nodes:** a limit on memory that the kernel enforces; revocations under faults; HTTP/2 floods, starvation and the lane of retries in a large fleet; slow pongs; forged batons for an overdraft; the quick growth of windows, and a transfer's single deadline.
- **The bucket:** stores other than S3; a lifecycle rule added under load; lost settings, registrations or seals; a keyless node as tokens become required. Nobody at all has replayed damaged commits in slices.
- **Forks:** a source near 4 GiB, a full disk, and the resending of `roost fork`.
- **Clients:** Prisma's migration engine; the refusal of WAL files through our clients and the console; the JavaScript saver among faults; two releases' savers on one thread at once; the Agents SDK's streams.
- **The manual:** the tutorial, systemd, Kubernetes and the alarms.
