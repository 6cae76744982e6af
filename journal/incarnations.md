# A restored or copied fleet has an incarnation

## The problem

A client keeps a `txid`, and later restores to it or makes a deletion depend on it. After a restore from a backup the same number could name another state.
[A fixed skip](bugs/txid_wrong_in_a_deploy.md) left three cases: a name that the backup lacked, two fleets restored from one backup, and another tool's copy, which no node could tell from its original.
That copy also [accepted revoked tokens](bugs/backup_revives_revoked_tokens.md), and gave the original's epochs and fences again.

## Where the incarnation goes

| option | verdict |
|---|---|
| A header beside each `txid`, which restores and deletions check | Exact, but only for programs that are changed to send it. A bare `txid` must keep working, and would stay unprotected. |
| A first `txid` from the clock, as a repair takes | Two fleets that are restored in the same minute meet after 60 million commits, and it trusts a clock. |
| **A random first `txid`, above the original's** | Every program is protected as it is, and numbers still rise. It is not exact. |

The first node on a restored fleet draws one of 2^44 numbers, and a database skips to it in the swap of its first claim. So nothing is added to a commit, a wake or a failover.
A node reads `incarnation` once, unless its settings have their first edition. It reads `home/` with two more requests beside those that it makes as it starts. The first node of a fleet takes four more round trips.

**What is left.** Two fleets with one original share a number only if their draws are closer than the commits of one database, plus the 2^24 that may pass for a run of unchanged transactions.
For a database with a million commits that is about one pair of restores in 500,000. The original itself is met only after 2^36 commits.

A database that a repair has taken past 2^50 is above every first `txid`, so it adds that number instead. It must do so once, and its record has no room to say that it has.
But a claim also raises the epoch to the incarnation's first and counts a wake, and a record from before lacks one or the other. That also makes `roost_epoch()` fence after an adoption.

My first version drew only the `txid`. A tester then restored two generations in turn, and `roost_epoch()` in the second did not fence the first (`tests/repro/two_restores_share_txids.py`).
Epochs must be ordered, which chance cannot give, so the first epoch also counts the store's date on the restore.

A backup has no history, but a copy has. I first meant to drop it at the skip. It is kept instead, with a gap that takes no time, as a repair leaves one.

## Knowing a copy

`home/place` has the fleet's bucket and prefix, a hash of its store's address, and the store's date on `home/anchor`. A node starts if the bucket and prefix are the same, and either the address or the date is.

- The date of `fleet` was rejected, since an upgrade writes that again.
- The date alone was rejected. Replication keeps dates, and a store that is moved or re-encrypted may change them, which would keep a whole fleet from restarting.
- A field in `fleet` was rejected, since a fleet of format 4 could not have it.

**What no node can see.** A prefix that is put back in place has the same place and, if the anchor was left alone, the same date. So does a replica with the same name and dates in another store.
Each then has exactly the objects that the fleet once had, and answers every request as that did, so a node that refused one would refuse a restart of the fleet itself.
`roost fleet adopt` works at home too, and the manual says to run it then.

One bucket under two names, as through an access point, looks like a replica. All nodes must use one name.

## A test at its limit

While every node read `incarnation`, that one request shifted the simulator's chance, and in `an_overload_of_many_databases_ends_when_its_work_is_done_and_spares_their_neighbour` the neighbour waited 218 ms
against a limit of 200. The read was needless and is gone, so the seed is as before. But that wait has nothing to do with the read, so other seeds can exceed the limit too. Nobody has looked into why.
