# SQL on coroutines

## The problem

SQLite's VFS is synchronous, but a read may need a page from the bucket (100 ms or more) and a write
may have to wait for the writer's turn. A node has up to 10,000 open databases, a waiting one must not
hold up a warm one, and the simulator must run the same code on one thread.

## Options

Only the last was built; the others were ruled out on paper.

| | why not |
|---|---|
| a pool of blocking threads | two hand-offs a request; a thread for every waiting database; no replay from a seed |
| fail the read, fetch, run the statement again | an I/O error rolls back an open transaction, and a cold scan starts over at each miss |
| **a stackful coroutine inside the request's own task** | chosen: the VFS and the progress handler simply await |

The price is `unsafe` (`crates/engine/src/vfs`) and one rule: nothing tied to a thread is held across a
wait. A dropped request is resumed once with every wait failing, so C frames return and never unwind.

## Measured

`cargo run --release -p roost-engine --example commit_cost -- time N`: one thread, mimalloc, JSON in to
JSON out and the commit published. Each request goes to a random one of N databases, which share one
base of 2,000 rows of 400 bytes. A write is the JavaScript client's batch: BEGIN IMMEDIATE, the write,
UPDATE ... RETURNING, COMMIT. Figures are wall time, the median of 7 rounds of 20,000, given as the range
over two runs, on a 32-core Xeon VM that had other work (load 12 to 14).

| µs a request | 1 database | 10,000 databases |
|---|---|---|
| append an indexed row | 13.3 to 14.3 | 28.4 to 30.5 |
| update an old row | 9.5 to 9.7 | 32.1 to 32.2 |
| read the last 20 rows | 17.6 to 17.9 | 26.4 to 26.5 |
| open a connection, write once and read once (timed once each) | 310 to 379 | 115 to 180 |

The aim was 25 µs. It is met with one database and missed by 15 to 30% with 10,000, where the same
instructions run on cold memory and each database's changed pages take fresh memory.

## Memory, and a wrong guess

We expected an idle connection to need a few cached pages to be fast. Those pages are as cold as ours,
and keeping them bought nothing (10,000 databases, two runs each, before the clock was read at each tick):

| SQLite's cache between requests | KiB a connection | append, µs | update | read |
|---|---|---|---|---|
| up to 40 KiB | 86 | 26.6, 28.7 | 30.1, 31.0 | 25.5, 25.7 |
| **emptied** | **43** | 21.8, 22.2 | 30.2, 29.5 | 24.9, 26.0 |

Memory is the growth of the resident set, less changed pages, with five compiled statements each.
Single rounds of appends ranged from 21 to 39 µs, so small differences here are noise.

## What failed

- **A LIKE pattern with 20,000 wildcards overflowed the 1.5 MiB stack** and killed the process. Patterns
  are now at most 4 KiB. Deep chains of cascades are stopped by our allocator, which refuses a request
  that has used half its stack. It also gives each request its own memory budget.
- **A statement that timed out could commit.** SQLite calls the progress handler once more after a
  statement's last step, and reports its refusal as the statement's error. A test that moves the last
  step across the deadline finds 172 rows from "failed" inserts that way. The handler raises an interrupt instead.
- **Compiling cannot yield.** A WITH clause of 100,000 terms (3.4 MB) held its thread for 25 s, and one of
  20,000 (0.66 MB) for 0.85 s (test build). A statement's text is now at most 1 MiB, which shortens this
  and does not cure it. The same goes for a single slow step, such as `replace()` on a huge value.
- Counting only steps would let 20,000 slow ones pass between yields. The clock is read every 250 steps;
  each reading counts as at least 2 µs, so that SQL also yields and ends on a simulated clock.
