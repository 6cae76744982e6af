# restored_epoch_is_lower: a restored fleet's epoch could be below the original's

**Status:** fixed in part. **Kind:** wrong answer. **Found by** reading.

**How it showed.** A database lost its record after the last backup, and was replaced. Its epoch in the original was then about 1.8 trillion, and in the restored fleet about 16 million. A stale worker outranked a new one.

**Cause.** A repair that does not know the last epoch jumps to the milliseconds since 1970, and a backup led by only 2^24.

**Fix.** A backup leads by 2^43, which those milliseconds reach in the year 2248. A repair in a restored fleet counts them from that fleet's first epoch. It leaves that first epoch out of the `txid`, which would otherwise pass 2^53.

**Test.** `epochs_rise_through_repairs_on_both_sides_of_a_restore`.

**Cost.** A restored fleet's epochs do not fit in 32 bits. They stay below 2^53 through a thousand restores.

**Limits.** A backup does not rewrite a database that has not changed, so what an earlier release copied keeps its smaller lead. A repair by a node of an earlier release counts from zero.
