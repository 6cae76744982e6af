# Timers

## The problem

Nothing woke a session later, or found one whose worker had died. A platform needed a second, shared database for that. A home-made table there ran 12 to 25 s late with 10,000 due, and could not commit with the session's data.

A timer had to be a row, so that any client sets it in its own transaction. That leaves three questions: how the owner learns that a commit has changed one, where a worker's fence lives, and how a sleeper's timer comes on time.
The options below were weighed on paper, and only the chosen ones were built.

## Noticing a change

| option | why not, or why |
|---|---|
| Read the table at every commit | Every database with timers would pay for a query on each commit. |
| SQLite's update hook alone | It misses a truncating `DELETE`, the rows that a `REPLACE` removes, all changes of schema, and tables `WITHOUT ROWID`. |
| Its pre-update hook | It sees nearly all, but turns off the quick `DELETE FROM t` for every table. |
| Watch the table's pages | A b-tree's pages change, and a write of equal values changes none. |
| **The authorizer and the schema's cookie say when to read the table. The update hook adds the rows that were written** | A statement that can write the table is never cached, so it is always seen. |

We first compared only each row's values. But `REPLACE INTO roost_timers VALUES ('flush', 0, NULL)` is the natural way to say "there is more to do", and a slow worker would then delete the new timer. Hence the hook.
The next wrong guess was that such a write is always a commit. `UPDATE ... SET payload = payload` changes no page, so the request had nothing to publish, and the fence stood. A scenario and seed 26 both caught that.

## Where a fence lives

| option | why not, or why |
|---|---|
| More columns, or a table of Roost's own | It is in the user's schema and exports, and a restore would bring old fences back. |
| A [lease](leases.md) for each timer | It could be renewed. But a lease's name is short ASCII, timers would crowd out runs among the 256, and each new owner would start the time afresh. |
| **A handout in the record, with a time by the fleet's clock** | When it is next due follows from the stored state alone. It cannot be renewed. |

Handouts are bounded, and timers that never finish could fill the room. Dropping the oldest is not enough, since that row is then the earliest again, and two sets of them would take turns for ever. So a database that is full picks at random.

The times were first the owner's wall clock's. The simulator's storms move that by years, and one such handout would have put its timer off for as long.
The node's estimate of the store's clock was not enough either: a tester made a monotonic clock leap 40 days, and a lease that was granted before the next segment landed never came due. The estimate is now kept within 20 s of the dates on the store's replies.

## Runs

A row for each run would need a commit for each renewal. So the leases themselves count towards the due time, and a run adds nothing to its commits but a few bytes.

Handing a run out does not take its lease. If it did, a worker that only wants reminders would lock users out of their sessions for a `ttl` at a time, and a runner could no longer see that the last one had died.

A renewal leaves the stored time too early. The look that finds this commits the later one. Telling only the index would save that commit, but two such corrections under one `txid` can clear each other, and lose the run.

## Being on time

A sleeper's timer needs a read and a swap of its record, and then a commit. So the index yields names half a second early, and the worker's node asks each owner twice.
One request that waits at the owner would save CPU. But a reply is as slow as its slowest database, and a request that is given up may already have handed a timer to nobody, which then waits for its whole `ttl`. A look can be given up freely.

Contents that come with an import, a fork or a restore have no commit that could say when they are due. Marking them all as due would have the first worker wake every imported database. So the owner searches the new schema's pages for the table's name.

## What the simulator caught

`roost-sim run --timers` passed its first 300 seeds. With each deliberate bug on, 32 seeds failed as follows.

| bug | seeds |
|---|---|
| a timer comes early; a handout is not held | 32 |
| a replacement brings no timers | 31 |
| a lapse never comes due; a trigger's timer is unseen | 30 |
| a handout keeps the last fence | 13 |
| a rewrite leaves the fence | 4 |

The first two were at first caught by none. Nearly every storm makes some clock wrong, after which the rules about time were not judged. Each seed now ends with workers on fresh nodes, whose clocks are true.

## What is left

[The figures](figures-of-formats-3-to-5.md#timers-and-tails) meet the mark of 1 s at 2,500 a second in one run of three, the one whose host was quiet. The median of 0.41 s is about the time for gathering and one commit, so a reply probably waits for its slowest wake. No other times for gathering or waking ahead were tried.

**A million future timers,** each in a database of its own, were set in one run of `tests/ceilings/timers.py`, with three nodes, the bucket and the load on six cores of an overloaded machine. That took 25 minutes.
Asking for 10 s with none due then woke nothing. The whole fleet made 3,168 reads of all kinds meanwhile, with 9,472 databases still on their way to sleep.
Of 1,500 timers that came due beside them, each came once, but 2.6 to 3.0 s late at the median. The machine had over twice as many threads to run as cores, so that says nothing of the mark.
