# An audit of containment

## The problem

P6 says that nothing a tenant sends can change another's answers, end a node, or get a neighbour refused. Its tests were written by
those who wrote its mechanisms, and most run inside the engine. This audit was written by someone who had written neither, and looks at
real processes as a client does. `tests/audit/hostile.py` is what it left; [guarantees.md](../docs/internals/promises.md#the-audit) says how to run it.

| promised | tried by |
|---|---|
| No state passes between databases, or from a reader to a writer. | 24 kinds of leftover, behind 6 disguises, executed, described and in a script. A bystander takes a turn after each. |
| No SQL or file ends a node, then or later. | Tables that read each other; damaged files, which are used if accepted; SQL cut short at random; then every node killed and wiped, and each database woken, exported, verified and deleted. |
| A statement has 10 s, and leaves a shared thread after 10 ms. | About 75 statements aimed at loops in SQLite, of which the audit keeps 19. |
| The patched functions answer as stock SQLite's do. | Every pair of 23 odd values, against Python's SQLite. |
| Nothing is done without a token. | Mangled HTTP/1.1, HTTP/2 and WebSocket, with forged tokens. |
| A statement ends at most two nodes and a sender four, and nobody else is held. | Deliberate crashes, on six nodes. |

## What it found

All on one machine of 32 cores with a load average of 50 to 75, on the `quick` profile.

**A small request could hold a shared thread.** Work that SQLite does not count was assumed to be in proportion to what the request allocates.
But a pooled connection has made its large allocations already. An `INSERT` of 64 bytes into an FTS4 table with 450,000 prefixes kept
the thread for 11 s, and two of them got a node with two threads sealed. Plain reads did it too: 1.5 s with 300 partial indexes, and 4.4 s
with 200 indexes of 1,900 expressions.

**Some statements could not be stopped.** Words with one hash in FTS5, and a large write under 300,000 savepoints, neither counted nor
allocated. Their clients got 504 after 20 s.

**One statement of a reader's ended six nodes of six.** It was sent to a database on each node, and crashed only when its connection was closed.
Every node knew of the hold, and closed its connection all the same. Such connections are now abandoned, and the scene ends one node.

**Quarantine blames whoever runs a trap, not whoever laid it.** A token for one database can replace a table by a view that crashes. After two ordinary
queries there, the application's own token is held on every database. This is among the [known gaps](../docs/internals/promises.md#known-gaps).

Smaller: a schema too large to load could be committed, after which its database answered only 429. HTTP/2 pings with no token
each logged a warning, until that library's warnings were switched off. A request that was forwarded goes on after its client has gone, until its own 20 s are up.

## What held

No node ended but by a deliberate crash, and no bystander got a wrong answer or lost a write. That includes 3,000 damaged files, of which 1,308 were
accepted and then searched and changed; 6,000 connections with no token; and 32,000 requests cut short inside the patched loops.

## After the fixes

[Counting the laps of every loop](laps.md) cured the first two findings, and a limit on a schema's size the one about 429. On `41382e5` the long form passed every check:
a shared thread ran for at most 0.06 s without a rest, against 11 s before, and each of 19 runaways ended in time. So did the scenes of quarantine, in which
five senders ended 1, 2, 1, 1 and 1 nodes. The short form took 28 s on two cores.

Two checks were changed on the way, each to follow the documents. For a while a runaway could end in 400, which was how an abandoned statement was reported. It now fails like any other, and that check is as strict as at first.
And slow threads have 25 s to fall quiet, not 12, since a forwarded request may use its own 20. At 12 s the scene of hang-ups had failed.

## Wrong guesses

- Deep nesting was the first suspect: JSON paths, JSONB, full-text queries, collations, subqueries and batch conditions. All are refused by a limit.
- The first round of slow statements found nothing, because each allocated something large, which offloads a request and lets the allocator stop it.
  The attacks that worked do their allocating in an earlier request.
- A neighbour's latency said little on a crowded machine. The check is now on the processor time that a shared thread takes without a rest.
- The scene of leftovers at first passed on a commit that is known to leak them. Its bystanders read pragmas in the same request as their ledger,
  and saw the leak only once the two were sent apart. So each check must catch a lie in the record, and the scenes were also run on `9353c57`.
  There three nodes abort, bystanders get errors from another's schema, and most runaways never stop.
