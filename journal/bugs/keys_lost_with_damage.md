# keys_lost_with_damage: a repeat applies again once its damaged database has been restored or deleted

**Status:** open. **Kind:** wrong answer.

**How it showed.** In the simulator: a keyed write, a checkpoint, a flipped bit in the database's record, an import of its backup, and a repeat of the write within its ten minutes.

**Cause.** The damaged object was the only one that held the key. Those that can still be read are carried over.

**Why it stays.** Two histories leave the same bucket: one in which the request was applied before the damage, and one in which it is new. Keys bear no time, so the node must treat both alike. It can apply both, as now, or refuse every keyed write for ten minutes after the restore. Our own client puts a key on every request, so that would keep the database down for thirty times as long as P5 allows. Only a second copy of the keys could tell them apart, and Roost keeps no second copy of anything that the bucket has acknowledged.

**Test.** `a_repeat_does_not_apply_again_once_its_damaged_database_is_restored` and `a_repeat_does_not_apply_again_once_its_damaged_database_is_deleted`, expected failures in the simulator's `repeats.rs`. So is `a_repeat_applies_nothing_to_the_backup_that_replaced_a_damaged_database`, in `salvage.rs`.

**Attacked.** By reading: the argument holds. A log keeps a key only until its checkpoint, and a time in the key, or a mark on a repeat, would help only clients that send one.
