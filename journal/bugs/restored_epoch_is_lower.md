# restored_epoch_is_lower: a restored fleet's epoch could be below the original's

**Status:** fixed. **Kind:** wrong answer. **Found by** reading.

**How it showed.** A database lost its record after the last backup, and was replaced. Its epoch in the original was then about 1.8 trillion, and in the restored fleet about 16 million. A stale worker outranked a new one.

**Cause.** A repair that does not know the last epoch jumps to the milliseconds since 1970, and a backup led by only 2^24.

**Fix.** A backup leads by 2^43, which those milliseconds reach in the year 2248. A repair in a restored fleet counts them from that fleet's first epoch. It leaves that first epoch out of the `txid`, which would otherwise pass 2^53.

**Test.** `epochs_rise_through_repairs_on_both_sides_of_a_restore`.

**Cost.** A restored fleet's epochs do not fit in 32 bits. They stay below 2^53 through a thousand restores.

**Earlier copies.** A backup did not rewrite a database that had not changed, so what an earlier release had copied kept its smaller lead. A run now rewrites such a record: `an_unchanged_copy_with_an_earlier_releases_lead_is_given_the_full_one`.
To find them, the first run of this release reads every database's records once, which is four reads for each.

**Limits.** A repair by a node of an earlier release counts from zero. That is its own code, which nothing stored can change.

**The end.** No release that counts from zero runs beside this one, and none starts on format 5: see [one old release](../one-old-release.md). `a_node_without_the_switch_refuses_a_fleet_of_format_5` pins the refusal.
