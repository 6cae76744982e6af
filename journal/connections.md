# Whose connection it is, and how it ends

## The problem

Databases with the same schema [shared their SQLite connections](cpu-per-request.md#kept), and a statement's first word told us
what it might leave on one. A review broke that twice, and found a way to end a node:

- SQLite takes a vertical tab for white space, and we did not. A read-only token could `describe` a pragma behind one, and so leave a statement
  compiled without its CHECK for another tenant to run.
- An `ALTER TABLE` that fails inside a transaction leaves its column in the parsed schema. The connection's next user got errors that named it.
- Two full-text tables that take their content from each other make `sqlite3_close` fail, and we asserted that it does not.

## Sharing

Both options need one rule, because the streams of one database must not affect each other either: **a connection is used again only if SQLite's
authorizer saw nothing on it but queries, changes to rows and transactions**, and nothing failed for lack of memory or time.

| | CPU a request, µs | largest node, MB | engine alone: an append, µs; memory for a database, KiB |
|---|---|---|---|
| before (`9353c57`) | 496, 536, 517 | 261, 252, 286 | |
| shared between databases, under that rule (`b6c3755`) | 497, 535, 518 | 291, 271, 275 | 23, 16, 17; 19 |
| **a pool for each database**, under that rule | 514, 554, 538 | 327, 311, 324 | 26, 20, 31; 60 |

The nodes ran `peak` at a fortieth of its size (3 nodes, 500 active databases each) for 30 + 40 s, in the `quick` profile. The three variants ran side by side,
once for each of three seeds, on 32 cores with a load of 20 to 26. The last column is `commit_cost time 750`, run alternately, and is noisy.

Not sharing costs 3.6% of a node's CPU and about 40 MB, and was chosen. With sharing, one tenant's answers depend on that rule being complete,
for this and every later SQLite. Without, a gap in the rule stays inside one database. It also deletes the digest of schemas, its exceptions for virtual tables
and ANALYZE, and the registry of pools. Each open database now costs 41 KiB more for a small schema, and more for a large one.

It costs more on a crowded node. `dense` at an eighth of its size (3 nodes, 2,500 active databases each, 40 + 40 s) ran side by side with `9353c57`, twice: 302 and 252 µs a request
against 275 and 235, and 1,240 and 1,352 MB against 1,070 and 1,186. At full size that would be about 500 MB more, which is all the room under its mark. These are rough figures. The machine's
load was near 100, both variants fell far behind, and in the second run both left requests unanswered, as they did in an attempt at a quarter of the size.

Two wrong guesses on the way:

- **That a setting can be turned back.** After `case_sensitive_like` has been set either way, SQLite no longer takes LIKE for deterministic. So a reader could make a
  writer's `CREATE INDEX ... WHERE x LIKE` fail. A pooled connection now serves only streams with the flags that it was opened with.
- **That DDL is rare.** Our own Python client sends `CREATE TABLE IF NOT EXISTS` with every write. That taints a connection only if SQLite goes on to write the catalogue.
  A client that sets a flag such as `foreign_keys` in every request still pays for a new connection each time.

The text of SQL is still read in two places. `BEGIN TRANSACTION READONLY` is libSQL's dialect, which SQLite does not report. And a request that begins with `CREATE` has
[its creation marker prefetched](slowest-commits.md), before there is a database to ask. Without that guess every creation waits a round trip longer. Asking a scratch
connection would run a client's SQL on a second path, for a hint that can only cost its sender time.

## Winning some of it back

On three quiet 8-core machines, `dense` at an eighth of its size cost 312, 331 and 232 µs a request on `9353c57`, and 348, 382 and 265 on `3702ee4`. The largest node grew from about
905 MB to 1,135. Many fixes lie between the two, so both were profiled side by side with `perf` (by the clock: the machine has no counters), once, at 0.06 of `dense`.

| more than on `9353c57`, as a share of a node's CPU | |
|---|---|
| a connection that has left the processor's cache: its programs; the rest of it | 1%; about 1% |
| compiling the same statements for each database | about 0.8% |
| noting whose SQL runs | 0.4% |
| asking each pool whether a connection has expired | 0.3% |
| a peer's standing, vetting the bucket's replies and the disk's thread, together | 0.2% |

Fuel, the log's intake and a download's progress did not show, and the 64 MiB stacks held 4 MB in all. The memory is the connections'. One that had run twelve statements like the lab's
held 58 KB, by Valgrind: 25 of programs and registers, 8 of scratch pages, 6 of column names and 2 of an empty hash table. So [a patch](../crates/sqlite/patches/many-connections.patch)
frees the scratch pages between requests, fits each program's block to its size and prefetches it, and starts the table small. SQLite no longer keeps the origins of columns, and a pool holds its first connection inline.

| | `9353c57` | `da7f16d` | with these changes |
|---|---|---|---|
| CPU a request, µs | 363, 351, 353 | 382, 367, 371 | 372, 358, 365 |
| largest node, MB | 486, 476, 481 | 570, 578, 574 | 554, 559, 548 |
| engine alone: KiB for a database, less its changed pages | | 45 | 27 |
| engine alone: CPU, s | | 13.2 | 12.3 (12.9 without the prefetch) |

The nodes ran `dense` at 0.06 of its size (3 nodes, 1,200 active databases each) for 40 + 30 s in the `quick` profile, the three variants at once on the same twelve cores, with the machine's load at 40 to 60.
The last row is the median of five runs of `commit_cost time 7500`. Its variants shared **one core** and took turns on it, and then differed by the same amount each time. On separate cores, noise hid the difference.

So half of the extra CPU came back, and only **a fifth of the memory**. A busy machine also shows less of the loss than a quiet one (5% against 14%), perhaps because there even shared connections are cold.
Later fixes took the CPU again: with these changes on `0ec61ef`, which counts the laps of SQLite's loops and more, a request cost 384, 394 and 335 µs against 366, 377 and 309 on `9353c57`, and the engine alone 3% more than above.

A count inside the nodes found one connection for each open database, with 32 KB in 245 blocks, or 44 KB with their headers and the allocator's rounding. A node of the full `dense` has about 8,800. That puts it
between 2,400 and 2,550 MB, **around its mark of 2,500**. This is an estimate: `dense` was not run in full.

- **Closing idle connections after 10 s and not 30** saved 16, 17 and 7 MB of 552, and cost 8, 6 and -3 µs. It was not kept.
- **Registering full-text search and the R-tree only when they are first named** would save about 9 KB of the 44. It was not built, since the modules also tell SQLite which tables a client may not write.

With the patch, 1,600 seeds of [the fuzzer](#the-fuzzer) passed with freed memory overwritten, and 16 under Valgrind. `engine/tests/idle.rs` holds an idle connection to its size.

## Closing

| | |
|---|---|
| Leak the connection | Unbounded, at the will of a read-only token. |
| Finalize the statements that are left | Each belongs to a virtual table, which finalizes it again as the cycle unwinds: a double free, by my reading of the source. |
| Forbid the cycle | The authorizer does not say which tables are virtual, and a view between them can be redefined. |
| **Free the connection's memory, and never call `sqlite3_close`** | Built (`fiber/arena.rs`). Each block is linked into its connection's ring, for 16 more bytes. |

The first two rows of the first table differ by the arena and the rule together: no CPU that can be measured. `tests/closing.rs` counts every byte of the process, and finds none left behind.

## Other ways to end a node

- **The stack.** About 150 queries nested views, CTEs, windows, triggers, generated columns, JSON, tokenizers and full-text expressions to various depths.
  Six crashed, all in one way: subqueries are merged into one expression, whose depth no limit checks, and ten of 400 terms are enough. The allocator stopped
  recursion at half of a 1.5 MiB stack, but generating code allocates almost nothing and has larger frames. The deepest of them now uses 2.4 MiB of 64.
  I could not make a chain of 2,500 full-text tables recurse deeply when it is taken apart. That the longest possible would fit is an estimate.
- **Column names** were written to a reply with no bound: 2,000 names of 100 KB of control characters would be over a gigabyte.
- **Idempotency records** were bounded by a share of the node's memory, which on a very large node passes the 4 GiB that a layer can hold. Found by reading, and not run.
- The other assertions in `engine`, `hrana` and `format` were each read against what SQL controls. They rest on SQLite's locking protocol, or on limits that are checked first.

## The fuzzer

In `engine/tests/engine/hostile.rs`, two neighbours, a reader and a writer that never commits draw from [a grammar](../testing/oracle/src/hostile.grammar), with requests
dropped half-way, allocations refused and virtual tables damaged, while the victim is held against stock SQLite. On `9353c57` it meets the failed assertion within a second.
With only that fixed (`695eff8`), 38 of 100 seeds fail: 16 by a CHECK or a foreign key that was switched off, 3 by the failed `ALTER TABLE` and 19 by LIKE.
Its first version found only the last of these. Attackers had to send the victim's very statements, and the victim had to look after each attack. It does not nest deeply enough to find the stack overflow.

On the present code 20,000 seeds passed, with freed memory overwritten, in some twelve minutes on eight threads. Sixty passed under Valgrind, on SQLite without our patches.
