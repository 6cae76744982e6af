# time_is_inexact: a commit's stamp can be wrong by seconds

**Status:** fixed. **Kind:** wrong answer. **Found by** reading.

**How it showed.** If a node's wall clock is wrong, its stamps are off by as long as its last reading of the store's clock took. After a pause that both of its clocks missed, they are early by that pause. A time then names another state.

**Cause.** A stamp is the wall clock, held within what the last reading allows. A reading was kept for up to a minute, however slow it was.

**Fix.** A reading that took over 3 s is followed by another 3 s later.

**Test.** `a_slow_reading_of_the_stores_clock_is_soon_replaced`.

**Cost.** While the bucket is that slow, a node makes one more write and read every 6 s or so.

**Why the stamp after a pause stays wrong.** Up to its next reply from the bucket, a node that was paused unseen is in the very state of one that was not, so it must give the same stamp. That stamp is in the commit's bytes, which can never change once they are sent. Only a dated round trip before each commit would tell, and that would double its wait and still leave a window between the two. Keeping the tighter of two readings was rejected: it would hide a pause for longer. A `txid` is exact.

**A time within the pause is refused.** The next reading shows that the stamps have been off by over 2 s. The node then writes an empty object under `clocks/`, which names all the times from the reading before to this one, and every reader refuses those.
A request with a time first has the clock read again, so it cannot come between the commit and that object. A database with no commit dated within the stretch is answered, and so is a commit's own stamp.
Readings are compared only within a term, so a pause that gets a node sealed costs the fleet nothing. A new term's wakes now wait for that term's own reading.
See `a_time_within_a_pause_that_both_clocks_missed_is_refused_and_times_around_it_are_not`, and the script of this name.

**`delete --idle`** no longer rests on an unchecked stamp. A node trusts a stamp only for the time in which it has watched the store's clock and seen no jump. Otherwise it goes by the store's date on the record that it read.
See `a_write_just_after_a_pause_that_both_clocks_missed_is_not_taken_for_an_old_one`.

**Their cost.** A request with a time makes a write, a read and a listing more, and may wait half a second for its turn. A jump that one node sees refuses the pause and up to two minutes more, for every database that has been written since. An idle time can be shorter than it was.

**A node that dies just after the pause** used to record nothing. Now the date on each segment's reply is checked before that segment counts, a sealer or a command checks the segments whose replies were never seen, and expiry waits out the doubt.
[The design](../times.md) has the options. See `a_time_within_a_hidden_pause_is_refused_even_if_the_node_died_just_after_it`, and the simulator's seeds of `--clocks`.
The expected failure that wanted the stamp itself to be right is gone, since the paragraph above proves that it cannot be.

**What no node can see** without another round trip is a pause whose reply bears no later date either: one from a proxy that replaces `Date` by a clock that is slower than the store's by as much. That node is in the very state of one that was not paused. Its next reading shows the pause, as before.
