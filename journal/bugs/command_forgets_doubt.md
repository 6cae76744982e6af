# command_forgets_doubt: a command said that it was refused, though its first copy had applied

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [slow_import_repeat](slow_import_repeat.md).

**How it showed.** A deletion's reply was lost, and a proxy answered its repeat with 404. The command exited with 1. By reading, so did the repeat of an import whose file had changed or gone, and `REPLY_DELETED`.

**Cause.** Of the refusals that speak only of one copy, the command knew only a token's.

**Fix.** After an attempt in doubt they all end with exit code 6. The message of code 5 now speaks of the request, since a script's earlier lines may have committed.

**Test.** `a_proxys_refusal_of_a_repeat_leaves_the_first_copy_in_doubt`. It fails without the fix.

**Cost.** `DAMAGED` after an attempt in doubt gives 6, not 7.
