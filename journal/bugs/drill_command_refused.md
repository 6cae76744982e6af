# drill_command_refused: the manual's restore drill could not be followed

**Status:** fixed. **Kind:** documentation. **Found by** an independent tester.

**How it showed.** Its `roost serve` exited with code 2.

**Cause.** It lacked `--listen` and `--peer-listen`.

**Fix.** The command has both, on loopback.

**Test.** None in CI. The command was run with both flags.

**Cost.** None.
