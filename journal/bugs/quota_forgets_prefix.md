# quota_forgets_prefix: a quota's prefix was acknowledged and dropped

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `roost tenant quota acme --prefix agent-` and then `--databases 2` both exited 0, and five databases were made under `agent-`. Lifting the only limit forgot the prefix too.

**Cause.** A change that left no limit removed the whole quota.

**Fix.** A quota is kept for as long as it has a limit, or a prefix other than the usual one.

**Test.** `a_chosen_prefix_is_kept_while_there_is_no_limit`, and `tests/repro/quota_forgets_prefix.py`.

**Cost.** Such a prefix takes one of the 10,000 rules, until it is set back or its quota deleted. `roost tenant show` has it, and `list` has only limits, as before.
