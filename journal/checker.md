# The checker

It must decide for every write whether it appeared, exactly once and in an order that agrees with real time, in a
history of 16 million requests, of which millions may be unanswered.

## Options

- **A general linearizability search** is exponential in the writes that are open at once. A hot entity has thousands
  open during a failover. Not tried.
- **One head row with a counter and a hash chain**, returned by every request, orders all the answered writes. But
  unanswered ones leave gaps in the counter, and to say which writes filled a gap, and in what order, is a search
  again. A fleet in trouble, which is when the check matters, leaves the widest gaps.
- **A ledger** (chosen): the head is appended instead of updated, with the request's number in it, and is read back at the
  end. A write still touches one page for it. The price is a row of four small integers for each write, never trimmed, so
  a hot entity grows in a long run.

With the order known, the rest is one pass for each entity. Every request's content follows from its number, so a model
replays the ledger and says what each read should have returned. That catches torn and misplaced writes directly,
where an invariant such as the accounts' sum would miss a transfer that is absent altogether. A test holds the model
against SQLite itself.

An honest history of 3.9 million requests is checked in 61 ms on 32 cores (`examples/generator_cost.rs`).

## Owners

P3's rule on cuts and P5 need to know whose owner a fault hit. Polling `GET /db/NAME` for 60,000 entities would be a load
of its own, and would take the fleet's word for it. The check uses placement and the epochs in replies instead, as
`docs/lab.md` describes, and applies the rule on cuts only where the owner is certain. The rule that epochs never go back
needs no owner and applies everywhere. A node that sheds entities reports how many, and the check then places them as the fleet does.

A write with an old epoch can rightly be *acknowledged* late, by an heir that replays its reply. So the rule on cuts
asks when a write was first *sent*.
