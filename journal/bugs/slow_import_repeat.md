# slow_import_repeat: a slow repeat of `roost import` outlived its key, and was applied again

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** The first reply was lost and the second upload took eleven minutes. The import erased every write made since its first copy, and exited with 0.

**Cause.** The command looked at its deadline only between attempts, and counted that from when it noticed the first failure.

**Fix.** Once an attempt may have applied, every later one is broken off 8 minutes after that attempt began, by the steady clock or the wall clock, and the command exits with 6. This holds for every request, and for a command that was stopped or suspended meanwhile.

**Test.** `no_repeat_is_under_way_when_its_key_may_have_expired`, on a paused clock. It fails without the fix.

**Cost.** An import whose upload takes over four minutes, and is broken late, may end with 6 where a repeat would have succeeded.

**Attacked.** By reading only; nothing was found.

A repeat that was refused by a proxy then found [command_forgets_doubt](command_forgets_doubt.md).
