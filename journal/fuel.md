# Fuel: making every statement stoppable

## The problem

SQLite calls the progress handler only at the end of a loop of its virtual machine. [We made up for that](hostile-sql.md) by searching SQL for the
names of slow functions and moving such requests to threads of their own. A review found three faults, which we reproduced on a node with two request threads:

- The search could be evaded. With 60 calls of `LIKE` on 30 KB in a TEMP view that was made after a vertical tab, six requests made a neighbour's `SELECT 1` wait 1.9 s.
- It cried wolf. A column named `rank` sent every statement of its database to another thread.
- Moving a step does not stop it. Eight imports of a 12 KB file with an index on `instr` of megabytes, each abandoned after half a second, left eight threads running.

## Options

Only the last was built.

| | |
|---|---|
| Ask SQLite which functions a statement calls | The authorizer is not told of those in a `CHECK`, an index or a generated column. `EXPLAIN` shows them, at a cost for each compilation. Neither stops anything. |
| Write our own `instr`, `replace`, trims and `LIKE` | Their results must then be shown equal to SQLite's, and replacing `LIKE` turns off its use of indexes. It leaves JSON, full-text search, the compiler and programs with no loop. |
| Preempt with a signal, or instrument every loop | Complete, but a stop would be a jump out of arbitrary C code, which may hold a global lock or have our own frames beneath it. A signal cannot be replayed from a seed. |
| **Patch SQLite to count its work** | The algorithms stay SQLite's, so the results do. The price is a patch to keep up, and compiling SQLite twice. |

The idea is Wasmtime's *fuel*. Each instruction and each long loop subtracts from a counter of the connection, and at zero the progress handler is called.
A loop that must stop may leave in any way, because the machine looks at the counter before its next instruction and never reads the result. The compiler is stopped
by feigning a failed allocation, since that is the one error which all of it expects. The patch adds about 150 lines. It is applied at build time to the source that
`libsqlite3-sys` bundles, so the repository holds no copy of SQLite.

The counter also replaced the machine's own count of steps, which called the handler after a statement's last instruction. [The way around that](sql-on-coroutines.md#what-failed) is gone.

## Finding the loops

We wrote 296 statements that were meant to be slow, and ran each in a small C program with the engine's limits, its rule for allocations, and a time limit of 1 s.
It measured the thread's CPU time between two chances to pause. `perf` then named each loop. SQLite refused 35 of the statements outright.

| | stock | patched |
|---|---|---|
| still running after 12 s | 22 | 0 |
| those, and any that ran over 1.5 s in all, or 40 ms without a pause on what would be a shared thread | 42 | 3, the longest for 1.8 s |

The machine had other work, and statements near the thresholds cross them from run to run. Arithmetic on 15 MB of digits is one: it took up to 1.8 s too.
The engine's `runaway.rs` keeps an attack of each main kind, and five of its tests fail without the patch.

**We guessed that functions were the problem. The compiler had as many slow loops.** The worst needs under a kilobyte of SQL and allocates nothing: deciding whether 40 nested
calls of `iif` imply a partial index's 40 alternatives takes exponential time. No attack had found it. We saw it when reading a function that a milder attack had
led to, and then listed SQLite's other recursive functions and tried 29 more kinds of nesting, which found nothing. So the list of loops may well be incomplete. [It was.](laps.md)

## That stopping is safe

With AddressSanitizer and SQLite's assertions on, 52 statements (reads, writes, changes of schema, `VACUUM`, full-text maintenance) were stopped at 11,173 different points.
Each had to give the right answer or fail, leave the file unchanged if it failed, and succeed when run again. The first sweep tripped one assertion, in `json_tree`, on a
condition that can now be false and was already handled. The last was clean.

A program has only one SQLite, so the tests' "stock" one is patched too. The oracle's own tests link the real one, and both are held to one digest of results.

## Cost

`commit_cost time 1` in the `quick` profile, under Cachegrind, once each: 56.19 billion instructions before and 56.36 after, or 0.3% more. That was before the last few hunks,
which are in the compiler. In three alternating timed runs on a loaded machine an append took 9.6 to 11.2 µs before and 10.3 to 14.4 after, which is too noisy to tell more.

On a real node the neighbour's worst wait under the hidden `LIKE` fell from 1.9 s to 0.01 s, and no thread was running a second after the eight imports were abandoned.
