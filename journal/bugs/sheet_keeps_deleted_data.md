# sheet_keeps_deleted_data: a deleted database could still be read from a sheet of a will

**Status:** fixed before wills were merged. **Kind:** broken promise. **Found by** [an independent tester](../testers-of-timers-and-wills.md).

**How it showed.** After a deletion had been answered, the database's record, with its rows and keys, could be decrypted from a sheet. The sheet's key stayed in the term's record for up to five minutes.

**Fix.** Each copy has [a key of its own](../../docs/internals/design.md#wills), which goes before the deletion's swap.

**Test.** The script of this name, which first decrypts the copy to show that it can. It reads the present format. Its first form read sheets that had one key, and failed on them.
