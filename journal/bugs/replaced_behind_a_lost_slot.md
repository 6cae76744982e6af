# replaced_behind_a_lost_slot: an owner acknowledged a write to a database that had been deleted

**Status:** fixed. **Kind:** lost data. **Found by** someone who showed it in the simulator; it is not recorded who.

**How it showed.** In the simulator, an owner was frozen and sealed while every route garbled its log. Its database answered `DAMAGED`, and was deleted through another node.
The owner thawed, and acknowledged an INSERT into the old database.

**Cause.** A slot that its sealer cannot read gets no seal, so once the ring has come round the owner may still fill it. That was harmless because the loss stops all claims. A deletion or an import passes over the loss, and took the term for fenced.

**Fix.** At first the replacement waited unless the owner seemed to be gone. That guess was [wrong in two cases](owner_taken_for_gone.md), and now the seal itself fences such a slot.

**Test.** `an_owner_whose_log_nobody_can_read_acknowledges_nothing_once_its_database_is_deleted` in the simulator's `garbling.rs`, which failed before.

**Cost.** See [owner_taken_for_gone](owner_taken_for_gone.md).

**Attacked,** in its first form. That found the two cases, and a race in the order in which a replacement looked at terms' losses. It looks at none now.
