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

## Closing

| | |
|---|---|
| Leak the connection | Unbounded, at the will of a read-only token. |
| Finalize the statements that are left | Each belongs to a virtual table, which finalizes it again as the cycle unwinds: a double free, by my reading of the source. |
| Forbid the cycle | The authorizer does not say which tables are virtual, and a view between them can be redefined. |
| **Free the connection's memory, and never call `sqlite3_close`** | Built (`vfs/arena.rs`). Each block is linked into its connection's ring, for 16 more bytes. |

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

In `engine/tests/engine/hostile.rs`, two neighbours, a reader and a writer that never commits draw from [a grammar](../crates/oracle/src/hostile.grammar), with requests
dropped half-way, allocations refused and virtual tables damaged, while the victim is held against stock SQLite. On `9353c57` it meets the failed assertion within a second.
With only that fixed (`695eff8`), 38 of 100 seeds fail: 16 by a CHECK or a foreign key that was switched off, 3 by the failed `ALTER TABLE` and 19 by LIKE.
Its first version found only the last of these. Attackers had to send the victim's very statements, and the victim had to look after each attack. It does not nest deeply enough to find the stack overflow.

On the present code 20,000 seeds passed, with freed memory overwritten, in some twelve minutes on eight threads. Sixty passed under Valgrind, on SQLite without our patches.
