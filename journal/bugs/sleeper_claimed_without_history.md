# sleeper_claimed_without_history: a mistake just after `roost upgrade` could not be undone

**Status:** fixed. **Kind:** lost history. **Found by** an independent tester, on `f8073616`.

**How it showed.** The commands right after the upgrade deleted rows from one sleeper and imported over another. Neither had a history.

**Cause.** A node learnt of an upgrade only with its next listing of the members, and until then claimed in format 3.

**Fix.** While its fleet is in an earlier format, a node reads `fleet` at the start of each wake. A record of an earlier format is claimed only once that read has ended. Wakes that wait together share one read.

**What the first fix missed.** It gave the read 2 s, and then assumed the old format. And it sent the read beside that of the record, so a wake that had its record already, from a glance or a handover, sent none.
The limit was there so that a node which cannot read `fleet` still takes over. That needs no limit if the record is of format 4, so such a record now waits for nothing.

**Test.** `a_sleeper_that_is_written_just_after_the_upgrade_has_a_history`, the test after it, and the script of this name.

**Cost.** Until the fleet is upgraded, a node has up to one more read in flight, and a wake or a handover may wait one more round trip. While a node's reads of `fleet` hang, it claims no database of an earlier format.

**Limits.** If `fleet` is lost or damaged between the upgrade and a node's next read, nothing is left to tell that node of the upgrade.
