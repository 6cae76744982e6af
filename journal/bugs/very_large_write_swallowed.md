# very_large_write_swallowed: a route that swallowed only very large writes was found out after more than 20 s

**Status:** fixed. **Kind:** hang. **Found by** an attack on the fix of [route_drops_over_2mb](route_drops_over_2mb.md).

**How it showed.** A successor's route swallowed writes of over 8 MB, and its claim was larger. It handed over, and the database took a write 30 s after its
owner's death.

**Cause.** An upload shows no progress, so each judgement of it waits a second for every 4 MB: once for the write, once for the first full trial, and once more
for the rounds that follow.

**Fix.** A layer's parts have 4 MiB, as overflow objects do, and a claim spills at 3 MiB. So no claim, release or import sends a larger object, and a route that swallows one of these is found out in time.

**Test.** `a_successor_whose_route_swallows_only_a_very_large_claim_hands_over_in_time`, which failed before.

**Cost.** A write and a deletion for every 4 MiB of a layer, where it was 30. A claim of 3 to 15 MiB now waits for a renewal of the lease and one more write.
Its database is then handed over with no checkpoint before, which showed that such a handover looked for the creation marker during its pause. It no longer does.

**What failed.** Packs keep their objects of 32 MB, since every successor reads the index of each. The log goes on while one is overdue. With writes of over 6, 12 and 24 MB swallowed under a flood of
large commits, the node handed over, and a small database never waited 2 s.

**Attacked.** It held. Keyed commits of 3.1 to 15 MB, with replies as large, were each followed by their owner's death. Each repeat got its first reply within 4 s, and no layer's object or record was over 4 MiB.
A fork, an export and an import of the result agreed, and deleting them left no layer.
