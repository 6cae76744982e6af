# older_term_forgets_heirs: inherited databases were served without their heir's commits

**Status:** fixed. **Kind:** lost data. **Found by** [an independent tester](../testers-of-timers-and-wills.md).

**How it showed.** A node died, and its heir committed to its databases and died before their first checkpoint. The first term's record was then replaced by a copy from before its seal, and `heirs/<term>` was removed.
All 520 databases were served without the heir's commits, and so were `export --bucket` and a backup. The heir's log was whole. Only `verify` failed. Either change alone did no harm.

**Cause,** going by [the design](../../docs/internals/design.md#wills). Only those two objects say that an heir's log continues a database, and the catalogue gets the heir's epoch only with its first checkpoint.

**Fix.** An heir too holds its record against the logs of [the earlier homes](../earlier-homes.md), and the last heir is one. A backup and an export [read every listed log](../earlier-homes.md#commands-that-read-the-bucket).

**Test.** `if_its_copy_is_gone_too_the_next_heir_finds_them_in_the_log_and_refuses`, and the script of this name. Its control leaves `heirs/<term>` in place.
