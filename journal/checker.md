# The checker

It must decide for every write whether it appeared, exactly once and in an order that agrees with real time, in a
history of 16 million requests, of which millions may be unanswered.

## Options

- **A general linearizability search** is exponential in the writes that are open at once. A hot database has thousands
  open during a failover. Not tried.
- **One head row with a counter and a hash chain**, returned by every request, orders all the answered writes. But
  unanswered ones leave gaps in the counter, and to say which writes filled a gap, and in what order, is a search
  again. A fleet in trouble, which is when the check matters, leaves the widest gaps.
- **A ledger** (chosen): the head is appended instead of updated, with the request's number in it, and is read back at the
  end. A write still touches one page for it. The price is a row of four small integers for each write, never trimmed, so
  a hot database grows in a long run.

With the order known, the rest is one pass for each database. Every request's content follows from its number, so a model
replays the ledger and says what each read should have returned. That catches torn and misplaced writes directly,
where an invariant such as the accounts' sum would miss a transfer that is absent altogether. A test holds the model
against SQLite itself.

An honest history of 3.9 million requests is checked in 61 ms on 32 cores (`examples/generator_cost.rs`).

## Owners

P3's rule on cuts and P5 need to know whose owner a fault hit. Polling `GET /db/NAME` for 60,000 databases would be a load
of its own, and would miss an epoch that came and went between two looks.

At first the check inferred each epoch's owner: the database's home, by the fleet's placement, around the time of the claim. It applied the
rule on cuts only where that gave one answer, so it went blind, without failing, wherever a claim was near a change in the fleet. It could also be
sure and wrong, because a node forwards by its own list of members, however old. A run of 100 random faults (seed 13) reported a `FencedWrite` for a write
acknowledged in 127 ms, in an epoch that was "certainly" owned by a node whose writes all failed. The write came through a node that could not read the bucket,
which probably had the former home claim the database. That history names no owners, so this stays a diagnosis, and a check that leaves such doubt is not good enough.

Now every request returns `roost_owner()` beside `roost_epoch()`. The other options, neither of them built:

- **A header on the reply** would name the node that replays a repeated request, not the one that ran it, unless it were stored with every reply. Every client would pay for it.
- **A column in the ledger** would also name the owner of an epoch that no reply showed, but would change the size of what the workloads write.

A value in the reply's rows is stored and replayed with them, and costs nothing to a request that does not ask for it. It takes the node's word for
its own name only, and `TwoOwners` fails if two nodes ever answer for one epoch. Placement remains for the node that has not claimed yet: the successor, and the home of a
database that is waking. `check/tests/moves.rs` breaks each rule on an owner that is not the database's home.

The old lab and the new ran `smoke` side by side against one build of the node, with three seeds, on a busy machine. They agreed on `moved_databases`
each time (147, 141 and 142). A node's CPU for a request was 778 to 800 µs without the function and 764 to 789 with it, so its cost is lost in the noise.

A write with an old epoch can rightly be *acknowledged* late, by a successor that replays its reply. So the rule on cuts
asks when a write was first *sent*.
