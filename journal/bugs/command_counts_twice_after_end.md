# command_counts_twice_after_end: a late copy of a `Command` counted twice after an edit as `END`

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' last fixes.

**How it showed.** In Python a node raised, `update_state(config, None, as_node=END)` gave the run up, and the `Command` came again by id. Its update was there twice.

**Cause.** The search for copies ignored the marks before every edit, but this edit keeps the update.

**Fix.** [Every edit of the latest checkpoint now keeps it](update_state_erases_command_update.md), and only the marks before an edit that begins a branch are ignored.

**Test.** The `cleared` cases of `test_an_update_is_there_after_an_edit`.
