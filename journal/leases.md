# Leases and fences, as entries of a commit

## The problem

Nothing owned a running step, so a second approval ran an agent's tool twice ([tool_runs_twice](bugs/tool_runs_twice.md)). A lease needs a little state that changes
atomically with pages and outlasts every owner. A commit of format 4 could hold one idempotency record and nothing else, so three kinds of note already posed as replies,
each in a transaction of its own, ordered so that a failover between them did least harm.

## Where the state lives

These were weighed on paper, and only the last was built.

| option | why not, or why |
|---|---|
| A table in the database | It is in the user's schema and exports, a restore would bring old fences back, and each renewal would write a page. |
| An object of its own in the bucket | A fence must be checked atomically with a commit, which two objects cannot give. |
| One more note that poses as a reply | Records expire, and a grant could be kept without the save that came with it. |
| **Typed entries in the commit, folded into the record** | It adds no request to a commit, a wake or a failover. A record with no entries grows by 3 bytes, and a commit by none. |

The list of unused `OFF`s is the second kind of entry. What belongs to one reply, such as its fence or the txid of older rows, is in its record's *annex*, since it must expire with the record.
The notice of lost keys is a field of the folded state, since a replacement writes it and is no commit. `database/cargo.rs` is the one writer of format 4's notes.

## Decisions

- **A fence is 128 random bits.** A count would come round again after a restore from a backup. A hash of the idempotency key would, once a client reused a key that had expired.
  An ended fence thus never holds again, so `FENCED` binds no key and commits nothing. `LEASE_HELD` does bind, or a late copy could take the lease and write.
- **A request is judged before it runs and again under its commit's lock.** Only the second matters for safety. The first makes a refusal cheap, and ends the stream's transaction, which would otherwise keep the writer's turn from the new holder.
- **A pipeline that takes a lease has the writer's turn from its start.** Otherwise it could read, the lapsed holder could commit, and the grant could follow both.
- **The leases are part of the engine's version.** Read from the owner's latest state, `roost_lease()` could say "free" beside rows from the middle of a run.
- **A renewal commits only if a successor would not wait long enough:** the stored lease has lapsed, or has a shorter `ttl`. Otherwise it waits for a witness, whatever its read mode.
- **A released lease cannot be renewed,** since a renewal binds no key and its late copy could undo the release. Its fence still holds for writes until the next grant.

## A lease that outlasts the wait for a sleep

A new owner gives an unreleased lease its whole time. Alone, that rule never lets a dead worker's lease lapse if each wake is shorter than the `ttl`.

| option | result |
|---|---|
| Keep the database awake while a lease is held | Any tenant could pin memory for 24 h with one request. |
| Count only time awake | A user who returns a day later is told for 30 s that a worker is running. |
| **Each checkpoint stores a lapse, and a sleep stores the deadline by the store's clock** | Chosen. Only the very next owner believes that deadline, which the record's count of wakes shows, so no claim has to rewrite it. |

A jump of the store's clock during a sleep can end a lease early. Its fence still holds until the next grant.

## What the simulator caught

`roost-sim run --leases` has three workers compete through a storm. Its first 200 seeds passed. With each deliberate bug on, 48 seeds of the storm alone failed as follows.

| bug | seeds |
|---|---|
| a lapse is not stored | 48 |
| a new owner forgets renewals | 35 |
| a replacement keeps the fences | 27 |
| a renewal undoes a release | 25 |
| a replay drops entries | 20 |
| a transaction forgets its fence | 14 |
| a longer renewal is not stored | 4 |
| a grant reads without the turn | 1 |
| a fence is not checked at the commit; a renewal needs no witness; a sleep's deadline outlasts a wake | 0 |

The guess that a storm would find all of these was wrong: the last four need three things at once. Each seed now ends by staging those races in a calm fleet, and 14 to 16 of 16 seeds catch each.
