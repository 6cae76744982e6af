# chosen_durability_runs_ahead: under "async" or "exit", nodes acted on state that was not saved

**Status:** fixed. **Kind:** wrong answer. **Found by** a review against the requirements.

**How it showed.** With either durability a tool ran before its plan was saved. A death or a `Conflict` then left no record of the plan.

**Cause.** The savers took that choice as leave to run ahead.

**Fix.** They wait under every durability, and `"exit"` saves each step, since there would otherwise be nothing to wait for. Refusing the two values would have stopped programs that now only run more slowly.

**Test.** The table of `saver-cases.json` no longer excuses those two from its checks of what a node acted on.

**Cost.** Such runs [take as long as the default's](../langgraph-waits.md#cost). Under `"exit"` a history now has each step, so the state between steps must be serializable.
