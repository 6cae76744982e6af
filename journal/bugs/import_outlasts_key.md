# import_outlasts_key: a slow copy of an import applied again, and erased later writes

**Status:** fixed. **Kind:** lost data. **Found by** an attack on the fix of [copy_outlives_key](copy_outlives_key.md).

**How it showed.** In the simulator, one copy of an import was acknowledged while another, which had arrived in time, uploaded for 15 minutes. That one then replaced the database again. A long check of the file would do the same.

**Cause.** An import looks for its key only when its file has been read and checked. By then the other copy's record may have expired.

**Fix.** Meanwhile it asks the owner each minute whether its key has been used. If so it never applies: it gets the first copy's reply if that is still there, and otherwise `REPLY_DELETED`.
The question is an ordinary `Prepare` for a file that does not exist, so an older owner answers it too.

**Test.** `a_copy_of_an_import_that_outlasts_the_key_of_another_erases_no_later_write`, which fails without the fix. `a_slow_import_is_told_the_stamp_once_keys_have_been_lost` guards the restoring of a backup.

**Cost.** An import with a key that lasts over a minute keeps its database awake, and gives a new name its empty record early. It ends with 504 if the owner gives no answer for eight minutes.

**Limits.** The record must still be there at the first answer. That holds for a copy that arrives by its [date](copy_outlives_key.md), since the first answer [must come within 110 s](late_import_misses_its_key.md).

**Attacked.** In the simulator, the first question started the clock on the key's [note in the marker](keys_lost_with_damage.md), which then ended too soon. That is mended.
The rest was only read. A question that meets the import's own record changes no answer, and another copy that applies while layers are written ends their epoch, so the key is looked up again.
One that is refused does not: see [slow_copy_outlasts_refusal](slow_copy_outlasts_refusal.md).
