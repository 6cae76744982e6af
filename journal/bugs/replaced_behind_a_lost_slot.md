# replaced_behind_a_lost_slot: an owner acknowledged a write to a database that had been deleted

**Status:** fixed. **Kind:** lost data.

**How it showed.** In the simulator, an owner was frozen and sealed while every route garbled its log. Its database answered `DAMAGED`, and was deleted through another node.
The owner thawed, and acknowledged an INSERT into the old database.

**Cause.** A slot that its sealer cannot read gets no seal, so once the ring has come round the owner may still fill it. That was harmless because the loss stops all claims. A deletion or an import passes over the loss, and took the term for fenced.

**Fix.** While such a slot is as the sealer met it, the replacement gets 503, unless the owner denies holding the database, or its address refuses connections or is another node's.

**Test.** `a_database_is_not_deleted_while_its_owner_can_fill_a_slot_that_nobody_can_read` and `nor_is_one_whose_record_is_damaged_too` in the simulator's `garbling.rs`. Both failed before.

**Cost.** Availability: if such an owner is silent for good, an operator must first start a node at its address, or overwrite the unreadable objects.

**What is left.** [Two cases](owner_taken_for_gone.md).

**Attacked,** in the simulator. With the unreadable objects overwritten, the deletion went ahead, and the owner acknowledged nothing when it thawed.
By reading, a seal that ends while the peers are asked who holds a database with a damaged record could have its losses missed. Three scenes that aimed at that, in 132 runs, did not show it.
The losses are now looked at after that question all the same, with no test that fails otherwise.
