# quota_charge_too_high: a fault could leave a tenant charged for storage that it had freed

**Status:** fixed; open for about 40 s after an import that runs out of time at the last moment, or fails beside another transfer. **Kind:** false refusal. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** A database of 1 MB was emptied, and its node killed at once. After a wake and a sleep the tenant was still charged the megabyte.

**Cause.** A refund is sent only after the smaller state is durable, and nothing sent it again if its node died first. Nothing took back a raise whose commit never came, either.

**Fix.** The true size is stated again when a database sleeps or moves, if its charge was changed in that epoch or its last owner died. The sweep of a dead term does the same for those that nobody woke.
A deleted database has no owner to do that. So a deletion or an import first lists its database in the ledger as unsettled, and the ledger measures those before it refuses anything; while it cannot, the answer is 503.
An import's raise stands until its epoch ends, so if the import fails its owner ends that, even for a database that is always in use. A refund that keeps failing is left as a [deferred search](late_layer.md).
For whatever the ledger was never told of, a refusal also recounts 32 other databases, at most once in 10 s on each node.

**Test.** In the simulator's `tenants.rs`, one for each of the three ways: `a_refund_is_made_although_its_node_died_first`, `a_refund_is_made_although_its_node_died_and_nothing_wakes_the_database`
and `a_tenant_is_not_refused_for_a_database_whose_deletion_was_never_refunded`.

Among 100 databases: `a_tenant_of_many_databases_is_not_refused_for_a_lost_refund_either` and `a_tenant_of_many_databases_is_not_refused_for_an_import_whose_node_died`.
Also `an_import_that_fails_is_refunded_although_its_database_never_sleeps` and `a_refund_is_made_however_long_the_ledger_does_not_answer`.

**Cost.** Only under a quota: one more commit to the ledger for such an epoch, and a refusal can take up to 2 s longer. A deletion waits for one more commit, and so for the ledger's failover, though not for a ledger that is damaged.
A database whose import failed at the last moment is closed and woken once.

**Attacked.** The 32 were chosen by `ORDER BY random()`, so each audit read the whole ledger, idle databases and all, and no number of them was sure to find a lost refund. They now go round the ledger from a place
that it keeps, at the cost of one more commit (`audits_go_round_the_ledger_and_so_find_every_lost_refund`). One damaged database among them also made the whole audit fail
(`a_damaged_database_keeps_no_audit_from_finding_a_lost_refund`).

**Attacked again.** While the raise of a failed import stood, a write that was within the quota got a final 403, which also bound its key. The ledger now answers 503 for as long as an import's raise is unsettled
(`a_refusal_for_the_room_of_an_import_that_failed_is_not_final`).
A ledger whose record, or whose dead owner's, is damaged stops no deletion (`a_damaged_ledger_stops_no_deletion`). By reading: one that hangs does, with 503, and 32 rows stay unsettled only while their databases are damaged or stay awake after a failed deletion.

**A further fix.** An owner that itself refuses an import after its raise now drops that import's pin and ends the epoch in its next round, so the room is back within a second or two
(`the_room_of_an_import_that_failed_can_be_used_at_once`). Bringing the epoch's end forward alone did nothing, since the pin kept the database awake.

**What is left.** The epoch cannot end under another transfer's pin without failing that transfer, nor while an attempt that timed out may be repeated. Lowering the charge within the epoch would let such an attempt exceed the quota.
The tenant gets 503 for that room meanwhile: `so_can_that_of_one_whose_database_is_being_exported` is expected to fail.

**What failed.** Ending the epoch in spite of other transfers' pins. That test then passed. But an export of 60 MB that was read slowly, while its database was rewritten, broke off after 64 of its 230 pieces, where it had been whole.
A backup that fails is worse than a 503 for some room, and an import that timed out gained nothing. So it was undone.

**The further fix, attacked.** By reading, it only ends the epoch sooner. The charge is still lowered by a recount after that, and a replacement for an epoch that is over is refused, so no tenant can pass its quota by it.
In 30 seeds, three other databases kept asking for the room of an import that failed. The tenant ended within its quota, and was never charged less than it stored.
