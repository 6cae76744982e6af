# adopted_spare_has_holes: an adopted copy trusts the original's spare rings

**Status:** fixed. **Kind:** acknowledged commits out of reach (D52). **Found by** an independent tester of `ab015441`.

**How it shows.** A tool copies a running fleet in the order of its keys, while a node fills a spare ring. The copy then has the ring's finished list, and lacks its placeholders. No database was being written.
`roost verify` passes it and `roost fleet adopt` takes it. Its node takes that spare and acknowledges commits. After a kill, all of that node's databases answer `DAMAGED`.
The manual calls a copy sound only if every node was stopped, but what is harmed here was written after the adoption.

**Cause,** from outside. `adopt` keeps `spares/`, a joiner believes the list, and `verify` does not read it. The sealer then takes the empty cells for lost segments, as in [needless_segment_removed](needless_segment_removed.md).

**The same cause gives two fleets the same terms.** Nodes on a stopped fleet's adopted copy took the very term ids that the original's nodes took next. [The design](../../docs/internals/design.md#a-fleet-is-one-bucket) argues that this cannot happen.
When a copy's node had both the term and the address of an original's, the peers' keys still kept the fleets apart, in formats 4 and 5.

**Fix.** [There are no spare rings](../placeholders.md) any more. The script went with them; it is in `e963df9e`.
