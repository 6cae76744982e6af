# garbled_chunks_cached: a garbled reply was kept on the disk, and the disk was blamed

**Status:** fixed. **Kind:** false alarm. **Found by** the review of `b536d18`, among the limits that were already admitted.

**How it showed.** After its route had garbled some reads, a node went on without a sound disk, saying that it returned damaged data.

**Cause.** Chunks of a layer went to the disk unchecked, and were checked when they were read back.

**Fix.** A chunk goes to the disk only if all of its pages pass their checksums.

**Test.** `a_garbled_reply_is_not_kept_on_the_disk_and_then_blamed_on_it`.

**Cost.** One CRC-32 of what is cached, mostly on background threads.

**Attacked.** By reading only. A chunk that is truly damaged is skipped once by a prefetch, which does not loop on it.
