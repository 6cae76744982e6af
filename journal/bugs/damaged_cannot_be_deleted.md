# damaged_cannot_be_deleted: a damaged database could be neither deleted nor restored

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** With one layer damaged or missing, a deletion and an import both got `DAMAGED` for good. So they did for a damaged pack, term's
record or database's record.

**Cause.** Both began with a wake, which needs all of those.

**Fix.** `repair/salvage.rs`. A wake that finds damage keeps its seat as a wreck, and a deletion or an import then replaces the record in one swap
that claims and releases at once. Nothing is given up before that swap, so an import that is refused or abandoned leaves the damage to be repaired. It
carries over the idempotency records that can be read. It never goes on without an object of a newer format, or one that the store denies but lists.
If the record is unreadable, every peer is first asked whether it holds the database; if its owner's term is, that log is fenced and a lease is waited out. A search for
orphans then removes the old layers.

**Test.** The simulator's `salvage.rs`: each kind of object, flipped or removed, under a deletion and an import. That and the test of a repeat fail without the fix. The other three pin what it must not do.

**Cost.** A new message between peers. Keys that only the damaged object held are lost with it, so a repeat of such a request can apply again. Where
commits are lost, `epoch` and `txid` jump to values from the wall clock, so that they never start again. After a lost record `verify` asks for
`--lost-wakes`. A quota's refusal of such an import is reported as `DAMAGED`, since no key can be bound to it.

**What failed.** Claiming the database without what cannot be read was rejected: a claim ends the dead owner's epoch, so an import that then failed
would have lost commits that a repair could have brought back.

**Attacked.** An owner that was frozen when its term's record was lost broke it: see [unfenced_owner](unfenced_owner.md). A lost segment under a
deletion, a fork onto a damaged target and two imports at once all held, and are now tests. By reading: a newer format is never written off, and a read is
confirmed before it counts as damage, within the known gap of a bad cache. For a clock that is wrong, see [epoch_goes_back](epoch_goes_back.md).

A later attack played about 1,000 random cases in the simulator, on one node or three. Up to three kinds of object were removed, emptied, cut, grown, flipped, zeroed, exchanged or set back, beside an owner that lived, had shut down or had crashed.
Then the database was deleted or restored, and read across another crash. It found [unlisted_owner](unlisted_owner.md). A restored database was stopped again if it woke under a living term whose pack or record was damaged, and that node then crashed.
A replacement that reaches a living owner whose database's record is damaged ends with an unknown outcome, and works with a new key. Three cases ended early, where the simulator's own ledger could not take a fence's copy of a damaged segment.
