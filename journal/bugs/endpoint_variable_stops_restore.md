# endpoint_variable_stops_restore: `roost backup restore` could not run with `ROOST_ENDPOINT` set

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester, before format 5 was released.

**How it showed.** With `ROOST_ENDPOINT` or `ROOST_STORE_IS_CONFIGURED` in the environment, backups ran, but `restore`, `list` and `get` exited 2 and asked for a flag that had been given.

**Cause.** The flags of a backup's run were optional groups beside the subcommands. A variable made a group count as given, and its other flags as missing.

**Fix.** The command parses either a subcommand or a run's flags, never both. No other command has such a group.

**Test.** `tests/repro/endpoint_variable_stops_restore.py`, with each of the three variables.

**Cost.** None.
