# first_write_after_upgrade_has_no_before: no time could undo a database's first write after an upgrade

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** A read claimed a database of format 3, and 4 s later came a `DELETE`. `restore --at '2s ago'` got `HISTORY_EXPIRED`.

**Cause.** The state from before the upgrade had no time until the first commit, and was then dated a microsecond before that.

**Fix.** A claim dates such a state with its own time, from which it is known to be the database's. The same goes for a new, empty database.

**Test.** `a_commit_with_no_stamp_is_named_only_by_times_that_are_known_to_be_after_it`, and the script of this name.

**Cost.** None.

**Limits.** A time before that claim is refused, and the refusal names the `txid` to use.
