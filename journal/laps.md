# Laps: stopping the loops that nobody has found

## The problem

[Fuel](fuel.md) was placed by hand, in each loop of SQLite's that we could make slow. An audit found five more within the hour.

- A full-text table with 450,000 prefixes made a 68-byte `INSERT` hold a shared thread for 11 s. Two of those got a node with two request threads sealed.
- A read held one for 4.4 s in the planner, on a table with 200 indexes of 1,900 expressions.
- Words with one hash in FTS5, and a large write under 300,000 savepoints, could not be stopped at all.

We had guessed that a loop without fuel must allocate in proportion to its work, so that the allocator would see it. But a pooled connection or an open transaction
holds its large structures already. More fuel would have cured these and left the next.

## Options

Only the last was built.

| | |
|---|---|
| Send a heavy connection's requests aside at once | It slows every request of a database with a large schema, needs a threshold, and stops nothing. |
| Give a stuck thread's queue to another, as Go's `sysmon` does | tokio hands a queue over only at the wish of the thread that has it, which would cost every request a change of thread. It stops nothing. |
| Preempt with a signal | It costs nothing until it fires. But the handler must tell SQLite's code from the allocator's by its address, and return on another thread, on each platform. No test could replay it. |
| A flag that a timer raises and each loop reads, like Wasmtime's epochs | It needs a thread, and some way to tell for whom the flag is meant. |
| **Have the preprocessor count every loop's laps** | `#define for` and `#define while` cover loops that nobody has read, and those of later versions. It is deterministic, so tests can pin it. |

Every 2,048 laps the progress handler is called, which shares the thread, leaves it, or marks the statement as interrupted. That alone keeps a loop from hurting other databases.

To stop one we jump out of it with `longjmp`, a second after its time is up. We had rejected that as a jump out of arbitrary C code. Two things have changed. A connection now
[ends by freeing its memory](connections.md), so nothing needs it to be in a valid state. And the jump starts only from counted loops, none of which runs under a global lock or above a frame of ours.

The jump costs the connection and all that the request had done on it. At first we failed the whole request with 400, but the audit rightly expected what any other slow statement gets.
So the request is run again on a new connection, as one that was overtaken is, and that statement fails without being begun. Fuel stays, since it stops the loops that we know with no such cost.

## Cost

The virtual machine and the B-tree are not counted, so a small commit runs hardly a counted loop. It pays for a `setjmp` at each step. `commit_cost time 1` in the `quick` profile,
under Cachegrind, once each: 56.83 billion instructions before and 57.44 after, or 1.1% more.

Other work pays more. These are milliseconds of CPU in a small C program, the best of five alternating runs on a loaded machine, where single runs differed by up to twice.
All five together took 11% more instructions.

| | before | after |
|---|---|---|
| compile and run a join of empty tables, 10,000 times | 51 | 61 |
| index 20,000 short documents in FTS5 | 50 | 71 |
| 100 ranked searches of them | 66 | 82 |
| `length(j ->> 'content')` of 200,000 rows | 56 | 91 |
| `LIKE` and `instr` on 400,000 rows | 85 | 86 |

The last row was twice as slow until those two functions, which have fuel, were left uncounted. We guessed that the cost was the call of a function in each lap,
and tried one instruction of inline assembly instead. The difference was lost in the noise, so the portable code stayed.

Each attack above now ends within 11.4 s. Under the two `INSERT`s no node was sealed, and the worst write of a neighbour fell from 6.4 s to 0.1 s.

## What is left

The B-tree and the sorter [are counted now](bugs/b_tree_never_stops.md). A recursion with no loop is not counted, except `sqlite3ExprCompare`, nor is a loop made with `goto`, nor `sqlite-vec`. Parsing a schema is counted now, so one that takes over 10 s to parse cannot be opened.
