# time_is_inexact: a commit's stamp can be wrong by seconds

**Status:** partly fixed. **Kind:** wrong answer. **Found by** reading.

**How it showed.** If a node's wall clock is wrong, its stamps are off by as long as its last reading of the store's clock took. After a pause that both of its clocks missed, they are early by that pause. A time then names another state.

**Cause.** A stamp is the wall clock, held within what the last reading allows. A reading was kept for up to a minute, however slow it was.

**Fix.** A reading that took over 3 s is followed by another 3 s later. The pause is not mended.

**Test.** `a_slow_reading_of_the_stores_clock_is_soon_replaced`. `a_commit_just_after_a_pause_that_both_clocks_missed_has_the_right_time` is expected to fail.

**Cost.** While the bucket is that slow, a node makes one more write and read every 6 s or so.

**Why the pause is left.** Up to its next reply from the bucket, a node that was paused unseen is in the very state of one that was not, so it must give the same stamp. That stamp is in the commit's bytes, which can never change once they are sent. Only a dated round trip before each commit would tell, and that would double its wait and still leave a window between the two. Keeping the tighter of two readings was rejected: it would hide a pause for longer. A `txid` is exact.
