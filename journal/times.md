# A time names one state, or is refused

## The problem

A restore, a fork or an export can name a state by its time. Each commit bears a *stamp*: the node's wall clock, held within what the last reading of the store's clock allows.
Three things made a stamp wrong with nothing in the bucket to say so, and a time then named another state.

1. A node was paused together with both of its clocks, committed, and died before its next reading, up to a minute later ([time_is_inexact](bugs/time_is_inexact.md)).
2. The state before such a pause expired early, by the length of the pause.
3. The store's clock was steadily wrong, or jumped while no node ran ([store_clock_sticks_in_stamps](bugs/store_clock_sticks_in_stamps.md)).

A commit may gain no round trip, and a stamp is in bytes that cannot change once they are sent.

## A pause

A stamp is right if it lies between its request's arrival and its acknowledgement. A pause only makes it early, and the store's date on the commit's own segment shows that.

| option | result |
|---|---|
| Raise the stamp to its segment's date | Nothing would be refused. But a sealer cannot tell a pause from a slow write, so it would also move stamps that `roost history` had shown, and those would then name an earlier state. |
| Drop a segment that lands late | A clock would decide what is durable. |
| Check each renewal of the lease | A commit is acknowledged, and may be checkpointed and read through another node, up to 3 s before that. |
| **Check the `Date` of each segment's reply, and publish any doubt before the segment counts** | Chosen. With right clocks it costs a comparison. After a pause it costs one read and one write. |

A proxy may put its own clock in `Date`. So that header only raises the suspicion, and the object's own date is then read. The difference between the two is allowed for until the next reading.

**A holder may die before it has the reply.** Whoever reads its log then looks for a silence of over 2 s between the dates of its segments, after the last one that a later segment says was checked.
A sealer publishes that doubt, and a command with `--bucket` heeds it. A slow write leaves the same dates as a pause, so the times of a stall that ends in a seal are refused too.
A field with the sender's clock would spare a visible pause but not a stall, and would leave format 4 out.
The sealer may need the date of the segment before the watermark, which it reads beside its pack's write.

To keep those refusals small, a doubted time is now refused only for a database that has a commit dated within the doubt. Before, any later commit was enough.

**An import, a fork or a restore** is in no segment. So its first step waits for one, beside its witness, and its stamp follows that.

**Expiry** stands still while its horizon is among doubted times, for a day at most. A node lists those only when it is about to expire something, and at most once a minute.

## A wrong store

One node cannot tell a fast store from its own slow clock, so it must keep both times.

| option | result |
|---|---|
| Publish the disagreement as doubted times | It has no end while it lasts, and a lone node that starts in 1970 would have every time refused, for every database and for good. |
| Both clocks in every stamp | A new layout for every span. It refuses the times of any node whose clock is wrong, even among peers that know better. |
| **A commit records its node's time only while no other clock agrees with the store's** | Chosen. It is an entry, which folds into at most five stretches in the record. With right clocks a record grows by 2 bytes, and a commit by none. |

The other clocks are the node's wall clock, the wall clocks of three peers, and its monotonic clock since one of those last agreed. Peers are asked only if its own disagrees.
A time is refused if the two clocks put some commit on different sides of it.

The first design also let a commit with an agreed time clear the next one, if the node's clock put that before it. But a stamp from format 4 looks agreed, so a busy database under a fast store would never have had a dispute.

## What the simulator shows

`roost-sim run --clocks` asks for states by their true times, through nodes and from the bucket alone. Each seed hides a pause, misdates the store, or misdates one node, in which case nothing may be refused.

The sixty seeds that the test suite runs pass. No longer search has been made.

The usual seeds used to promise no retention once a clock could stand still. They now promise all of it.

## Clocks that leap ahead

A tester made a node's monotonic clocks skip ahead while no time passed, which is the opposite of a hidden pause. We had taken that clock's readings for a lower bound of the time.

- **A stamp was late,** and a restore to a time after the acknowledgement dropped the commit. The check of a segment's date looked only for early stamps. It now looks both ways, and whoever next owns a database doubts a stamp that lies ahead.
- **A key applied twice,** since a leap of twelve minutes aged it out. Age now draws on a credit that only the store's dates refill, and that holds 20 s at most. We first thought of the minutely reading as a bound, but that is too coarse for the 30 s of slack that a key has.
- **Databases were deleted as idle,** since after a leap of 40 days they fell asleep as quiet for that long. The time that "has certainly passed" now also stops at the latest date on a reply.

**What failed.** The first check took a reply's date to follow its own attempt. But a segment that is sent again may find its earlier copy there, with that one's date, so after a stall the node set its clock back. A reading now begins with a slot's first attempt.

A node that hears nothing from the store for over 20 s now keeps its keys that much longer.
