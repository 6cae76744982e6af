# Revocation and quotas

[docs/tenants.md](../docs/tenants.md) says what exists. This is why.

## The problem

A stolen token could be stopped only by removing its key, and with it everyone else's tokens. A prefix token could make any number of databases of 4 GiB.
An operator could see that a node was busy, and not who made it so. Fair queues help with none of these: they share out what is scarce now, and storage is a bill that comes later.

## Rules ride with the quarantine

Every node already read one small object each 5 s, and was told of its changes by peers. The rules are a second field of it, and it is now called `policy`.

Crashes merge as a set, because a dying node cannot wait for a compare-and-swap. An operator can. So rules have one revision, change only by a swap, and the greater copy
wins. That needs no tombstones, where a set with undo would have kept one for ever. The object may now have 10,000 entries, so the routine read asks for one byte and compares versions.

A token is checked only where it arrives, which keeps "not executed" simple. Checking at the owner too would have covered a node that is cut off from the bucket but still
forwards. It would also have put refusals in the middle of the router's retries. That node asks a peer for the rules instead.

## Counting storage

The count must hold across 80 nodes that fail, with three million databases asleep, and the bucket's traffic may not grow with those. None of the first four was built.

| option | why not |
|---|---|
| List the bucket now and then | 3,000 requests a pass for idle databases, and a tenant can make thousands between passes |
| Nodes report changes to a counter | A node that dies takes its changes with it. The error adds up, in either direction, and only a listing mends it. |
| One object for each tenant, with an entry for each database | Exact, but each change rewrites all the idle entries, and 80 nodes contend for one key |
| Totals in one object, and each size in its database's record | Two objects cannot change together. It needs its own intents, fencing and recovery, and a new format of record. |
| **A ledger that is an ordinary database** | It is the last two with the hard parts already built: pages on demand, group commit, fencing, idempotent retries and sleep. |

Two choices keep it small. A charge is a pure function of the size, so there is no reservation to take at a wake or return at a sleep. And raises come before a commit while
refunds come after, so the ledger can err only upwards, and an error needs no repair to be safe.

A tenant is a property of a token, not of a database, so something had to say which databases count. A tenant in each record would allow any names, but finding those
that are older than a quota would mean reading every record. A prefix is stateless, and holds whichever token writes. Its cost is that a tenant's names need one.

Six nodes on one busy machine, the `cloud` bucket, one run. 200 databases for each column, at the same time; p50 / p99 in ms:

| | no quota | a quota on storage | a quota on the rate |
|---|---|---|---|
| a commit of 600 bytes (5,000) | 106 / 170 | 106 / 172 | 106 / 171 |
| a commit that takes a step (200) | 109 / 171 | 209 / 285 | 107 / 180 |
| a creation (200) | 362 / 635 | 473 / 948 | 375 / 711 |
| creations a second by 300 clients, afterwards | 684 | 529 | |

A second run was within 13 ms of this at p50, and 116 at p99. A recount of 3,200 databases that were awake took 3 s, and then 4. One of millions has not been run.

## Counting the rate

A share of the rate for each node would give a client that keeps to one node an eightieth of its quota. Nodes that admit first and settle later let 80 bursts through, and then refuse for
80 s. So one node keeps the bucket, and the others fetch from it. With a quota of 200 and 600 offered for 10 s, 2,200 got through one node, and 2,220 through six.

## Wrong guesses

- **"SQLite's authorizer says when a transaction only deletes, so those need no limit."** It says what was compiled, not what is written. A trigger made after a statement was
  cached, and a full-text index over a view, each took a tenant from kilobytes to far past its quota with one `DELETE`, and could do so again. Deletes now get an eighth, and no more.
- **"Permits are too few to matter."** After a rate was lowered from 100,000 to 200, six nodes let 6,000 requests through in 10 s, on what they had fetched before.
- **"A thawed node reads the rules at once."** So it does, but the requests in its sockets are quicker: in one of three runs with faults under load, seven with a revoked token were served.
  They now wait for that read.
- **"Only a fault leaves a charge too high."** A commit that grows a database just after a `VACUUM` overtook the refund, which was then ignored as out of date. It is now made again.

## Mechanisms and constants

Removed: none. The quarantine's object, gossip and poll became the policy's.

| added | constants | needed by |
|---|---|---|
| rules in the policy | `MAX_RULES`, `KEPT_AFTER_EXPIRY` | `revocation.rs` |
| asking a peer while the bucket is silent | | `a_node_learns_the_rules_from_the_bucket_or_a_peer_whichever_it_can_reach` |
| holding a thawed node's requests | `STALE_AFTER`, which is derived | `a_node_that_was_frozen_catches_up_with_the_rules_before_it_consults_them` |
| the ledger | two in `tuning/quota.rs`; four that pace recounts | `no_fault_takes_a_tenant_past_its_quota_or_makes_a_refusal_untrue` |
| room for deletes | | `a_delete_that_makes_the_file_grow_is_not_refused` |
| permits | four in `tuning/quota.rs` | `a_rate_is_the_same_through_one_node_or_all_and_a_dead_node_takes_none_of_it` |
| counts by account, and their ranking | five, which decide nothing | `the_heaviest_tenants_and_databases_are_shown_in_a_bounded_number_of_series` |
