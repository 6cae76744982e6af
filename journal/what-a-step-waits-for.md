# A step waits only for what it shows

[Witnessed reads](cost-of-witnessed-reads.md) gave an interactive transaction a second wait, in which it keeps the writer's turn. Testers found what follows from that.
Of 200 transactions that began at once, about 50 got 429. Beside a writer of 20 a second, none of 40 of Prisma's read-then-write transactions committed, against 39 on a file.

## The witness

It was owed by the request that took the snapshot, even a bare `BEGIN IMMEDIATE`. Now the transaction keeps that request's need, and each step that shows anything waits for it. Only the first finds it unmet.
The need still dates from the `BEGIN`'s arrival, so transactions in line share one.

This saves a wait only where nothing is shown before the `COMMIT`. The lab's transactions, and those of `@libsql/client`, read in their first request, so **it does nothing for the main job's default p99**.

## Which commits a reply waits for

It waited for its whole snapshot. Now it waits for the latest commit to have changed a page that it read. That matters once a witness is quicker than a commit, and to a line of transactions that touch different pages.

The first page changes with every commit, so it is left out, and whatever can show its header relies on the whole snapshot: errors and pragmas. A connection also keeps the schema, the statistics and its virtual tables' caches between streams.

| for those caches | |
|---|---|
| Count all that the connection has ever read | A pool hands out the connection that the last writer used, so nearly every read would wait for that writer. |
| List the modules that keep data | A module that is missing from the list gives a wrong answer. |
| **No saving in a database with a virtual table** | Coarse, and safe. |

A reviewer found that a page from the base counted for nothing. A request that waited in line across a checkpoint then named a `txid` from before its rows. The base's own `txid` now counts.

`reliance.rs` asks 15 questions after each of 960 random commits, and checks that each answer is the same in every version from the one that it waits for.

## The line

A transaction that reads the last one's write cannot be answered until that is durable, so the line moves at one write to the bucket each. Nothing but [provisional steps](provisional-steps.md) changes that.
But waiters gave up after 10 or 15 s of their 20. They now wait until half a second before their deadline. On `cloud`, 160 commit in 16.6 s.

## Deferred transactions

Only the last of these was built.

| | |
|---|---|
| Wait for the witness first, and then read | The read can then meet a commit that is not durable, and wait again. And transactions that share a witness start together, and lose to each other. |
| Move the snapshot forward if no page that was read has changed | It delays no writer. But it changes when SQLite says `SQLITE_BUSY_SNAPSHOT`, and still loses to a writer of the same page. |
| **Reserve the writer's turn while the reply is held, and for as long again** | It changes only the order of events. Writers wait as they do behind `BEGIN IMMEDIATE`. |

A transaction that only reads would delay writers in vain, so a database remembers what its last transactions with the same first query did. One that is known to write waits in line for its reservation, but never for an idle client.

## Stock clients

Each ran a read-then-write transaction through one of three nodes on `cloud`, on four cores of a machine that was busy with other work. There was one run of each, so differences of 20 ms mean nothing.
`@libsql/client` was 0.18.0, Drizzle 0.45.4 and Prisma 7.11.0, whose transaction was a `create` with `connect`. The builds had no peeks yet. Each cell is `ab015441`; this change; this change with provisional steps.

| | p50 of 15 alone, ms | how many of 15 commit beside 20 writes a second | 40 at once, s |
|---|---|---|---|
| libSQL over HTTP | 220; 211; 117 | 15; 15; 15 | 4.7; 4.6; 0.8 |
| libSQL over a WebSocket | 200; 193; 120 | 15; 15; 15 | 4.4; 4.5; 0.5 |
| Drizzle | 213; 201; 120 | 15; 15; 15 | 4.8; 4.6; 0.5 |
| Prisma | 206; 223; 139 | **0**; 15; 15 | 8.9; 8.6; 4.7 |

Prisma's rival had a p50 of 112 ms before, and 120 after. Prisma's 40 take a whole transaction's time each in every mode, so it evidently sends them one after another.
