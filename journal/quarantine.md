# Quarantine rests on a note from the thread that crashed

## The problem

Two full-text tables that named each other ended a node, and the router carried the request to each successor: one read-only request ended 5 nodes of 8.
That cause is gone, but SQLite runs inside the node and will one day crash for another. The harm needed a bound: two nodes for a statement and four for a sender,
with nobody held because owners merely died.

## Where the evidence comes from

Only the last of these was built. The others were set aside by argument, and have no numbers.

| option | why not |
|---|---|
| The router counts the owners that die under a request | Every request in flight on a node that is killed looks the same. It also misses a client that sends to the owner, or under a new name each time. |
| A retry after an owner's death first writes an intent, and runs alone | A bucket write for each of thousands of retries, in the failover that is short of writes. A second kill still blames the innocent. |
| Each request is noted in a mapped file, which the restart reads | It cannot tell a crash from a kill, nor which thread. It comes after the retry, and never if the disk is lost. |
| SQL in child processes | It would contain the crash, and is the only answer to an exploited bug. Every page and commit would cross a process boundary on the hot path. |
| A signal handler hands the thread's note to a helper process | Its memory is sound. But a container ends with its first process, so the node must wait for it anyway, and it would need the roster. |
| **The same, to a thread with its own runtime and connections** | It works in a damaged process, so it may fail. Hence three ways out, a limit of 2 s, and holds that begin at the first crash. |

## What is the same statement

The hash of its text, for one sender. Arguments, keys, batons and database names change between retries, and text seldom does. Holding a text for everyone
would let a reader hide a crash behind a TEMP view and get `SELECT * FROM notes` refused to the writer. Holding it only for its sender leaves the likeliest accident unbounded:
one application, one bad statement, and a token for each agent. So a hold spreads to everyone only when a second sender crashes with the same schema and the same texts
since its stream began, and readers alone spread it only to readers.

A crash in `COMMIT` is put down to the last request that did other work, or every transaction of that sender would be refused. A request is checked whole before any of it runs.
Checked statement by statement, a retry would run the poison, be refused further on, roll back, and crash again.

## Measured

On a shared machine with a load average near 70, so the times are rough.

**Eight real nodes**, quick profile, the `cloud` bucket, 32 clients writing throughout. One client sent a crashing statement 30 times, to a random living node and a new database
each time, and then 30 different ones. One run of each:

| threads, crash | nodes ended by the first 30 | by all 60 | wait for the two refusals that followed a crash | longest write | acknowledged writes, each found exactly once |
|---|---|---|---|---|---|
| 1, stray write | 1 | 2 | 2.7 s, 1.9 s | 2.6 s | 9,199 |
| 1, stack overflow | 1 | 2 | 2.9 s, 1.9 s | 2.6 s | 9,247 |
| 2, panic | 1 | 2 | 2.3 s, 2.2 s | 2.1 s | 9,327 |
| 4, abort | 1 | 2 | 2.5 s, 2.4 s | 2.4 s | 9,308 |

**The hot path.** The engine's `commit_cost time 10`, cut to 21,020 requests, under cachegrind, three runs each: 3,205.2 million instructions before and 3,236.3 after, each to within 0.03.
That is 1,500 instructions a request, or 1% of the engine alone. A forwarded request also carries its sender, 6 to 18 bytes. Each node reads one object every 5 s, and once when any term ends.

## Wrong guesses

- **The bucket alone seemed enough** for the router's retry, since each node reads it when a term ends. With the telling of peers switched off, 11 tests of 12 failed.
  The reader watched only the terms that it had known at its last round, so it missed those of a young fleet. With that mended 4 fail, which is what telling the peers is for.
  The direct report had hidden the bug, and the simulator now pins the fallback by itself.
- **A crash at close seemed to need only the right blame.** But such a connection can be left on every node before the first is closed, and a hold refuses only new SQL.
  So the connections of those senders are now abandoned. Those that are closed within the report's few milliseconds still crash.
- A test expected a refusal after a crash at close, and once got 200. The close comes after the commit, which had become durable, and the retry rightly got its reply.
- The sender made a request's task larger than its test allows. Two `async fn`s were holding their arguments twice.

## Not done

A bug that damages memory and crashes later blames whoever runs then. Waiting for a second crash before any hold would filter that, and would spend all the slack
that a lost report now has.
