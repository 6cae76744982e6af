# late_layer: a very late copy of a layer's write brought deleted rows back for good

**Status:** open, and narrowed. **Kind:** deleted data that stays.

**How it showed.** A copy of a write landed seven and a half minutes late, after its database had been deleted, and nothing ever removed it.

**Cause.** The only search came six minutes after the write.

**Fix.** The node that deletes a database searches its layers again after 7, 14 and 28 minutes, and so on for a day. That covers any writer's copies,
and the script's case. It is kept in memory, so a copy stays if it lands over six minutes late and that node ends before its next search.

**Test.** `a_deleted_layer_goes_again_when_a_copy_of_its_write_lands_very_late`, and for what is left `a_deleted_layer_goes_again_although_the_node_that_deleted_it_has_ended`, which is expected to fail.

**Cost.** Nine listings for each deletion.

**What failed.** Leaving an empty object in a layer's place was rejected without being built. Every layer that was ever hedged would leave one for
good, and it cannot stop the only copy of a write whose sender has died. What would close the gap is a list of deleted names in the bucket, which any
node could revisit.

**Attacked.** By reading: the later searches delete only by way of the owner or a swap of their own, so a name that is used again loses nothing.
