# applied_command_unexecuted: `roost upgrade` and a piped script exited 5, "not executed", after they had applied

**Status:** fixed. **Kind:** wrong answer. **Found by** reading the commands that make several requests, after [quota_not_measured](quota_not_measured.md).

**How it showed.** If the bucket failed just after an upgrade's write, the command exited 5 with the fleet upgraded, so that no earlier build could start.
If the fleet refused a line of a script, `roost shell` exited 5 and advised another try, which would repeat the lines that had committed.

**Cause.** Each passed on its latest request's outcome as its own.

**Fix.** An upgrade that has sent a write, and does not know it to be refused, exits 6. A script of which a statement has run exits 1, and says that it stopped part way.

**Test.** `an_upgrade_that_may_have_applied_is_not_called_unexecuted` in the `cli` crate's `upgrade.rs`, and `a_script_that_has_committed_something_is_not_called_unexecuted` in `client_commands.rs`. Both failed before.

**Cost.** A script that had only read exits 1 too.

**Limits.** `tenant recount` can still exit 5 after it has measured some databases, and `doctor` after it has written its own scratch objects. Neither changes a database or a rule, and both can be repeated.

**What failed.** Nothing.
