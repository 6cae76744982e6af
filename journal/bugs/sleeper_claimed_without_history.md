# sleeper_claimed_without_history: a mistake just after `roost upgrade` could not be undone

**Status:** fixed. **Kind:** lost history. **Found by** an independent tester, on `f8073616`.

**How it showed.** The commands right after the upgrade deleted rows from one sleeper and imported over another. Neither had a history.

**Cause.** A node learnt of an upgrade only with its next listing of the members, and until then claimed in format 3.

**Fix.** While its fleet is in an earlier format, a node reads `fleet` beside each record that it may claim. Wakes that wait together share one read.

**Test.** `a_sleeper_that_is_written_just_after_the_upgrade_has_a_history`, and the script of this name.

**Cost.** Until the fleet is upgraded, a node has up to one more read in flight, and a wake may wait one more round trip.

**Limits.** If that read takes over 2 s, the claim goes ahead in the format that the node knows. With no limit, a node that could not read `fleet` took over nothing.
