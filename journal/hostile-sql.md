# Hostile SQL

## The problem

A request yields its thread from SQLite's progress handler ([sql-on-coroutines.md](sql-on-coroutines.md)), and we took that to mean that
an endless query hurts only its own database. Reading SQLite's loop showed four ways in which it did not:

- The handler is called only at the end of a loop. One `instr` over 15 MB takes hours, and a node may have one request thread.
- A program with no loop is never interrupted. 50,000 calls of `length` on that value take minutes.
- A thousand endless queries that each yield every 0.75 ms still put 0.75 s in front of every other request.
- Memory was limited for each request, to 256 MiB, and a database may have 1,024 requests.

## Options

| | |
|---|---|
| Replace the quadratic functions with linear ones | There are a dozen, replacing `LIKE` turns off its use of indexes, and it does nothing for a long program. |
| Lower the limits on values and programs | To bound a step to milliseconds they would have to be a few kilobytes. |
| Run all SQL on a pool of threads | Two more thread wakes for every request, and wakes are [what a request's CPU goes on](cpu-per-request.md). |
| **Move a request to its own thread when it might not yield** | Built. The usual request pays a comparison in the allocator. |

The work between two callbacks is the program's length times the cost of a step. So a request is offloaded when it allocates a block over 64 KiB
(a large value), when its program is that large, when it or the schema names a quadratic function, or when it has run for 10 ms.
SQLite's authorizer would be more exact about functions than a search for words, but it is not asked about those in a `CHECK` or an index.
A database has two such threads, at a tenth of the usual priority. While two slow requests are under way all its requests queue for them, which ends the flood.
Memory is drawn in pieces from the database's allowance and the node's. `crates/roost/tests/fleet/hostile_sql.rs` has the attacks.

## What was left

A step still could not be stopped, and the search for words could be fooled. [fuel.md](fuel.md) replaces both that search and that limit.

## sqlite-vec

A test that runs a vector search under 23 limits on memory crashed the process. When an allocation fails at the start of a search, `sqlite-vec` 0.1.9
jumps past the initialisation of an array of handles and then closes them. Its newest pre-release has the same code, and GCC's
`-ftrivial-auto-var-init` does not cover a jump. So on a database with a `vec0` table an allocation that should fail is granted
from an overdraft of 144 MiB, and the request is cancelled.
