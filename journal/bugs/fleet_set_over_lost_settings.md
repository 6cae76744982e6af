# fleet_set_over_lost_settings: changing one setting while `settings` was missing loosened the others

**Status:** fixed. **Kind:** lost data, and security. **Found by** an independent tester.

**How it showed.** Within 5 s of the object's removal, `roost fleet set --max-token-life 1h` made tokens optional and the retention 0. A database's next write took its history.

**Cause.** The command began from settings that demand nothing, and stored them as a new edition, which running nodes prefer to their own.

**Fix.** If the object is missing and a node of this release has run, the command first waits 10 s for a node to write it again. Settings that begin from nothing stay in the first edition, so a node that is later than that keeps its stricter ones. After the wait the command goes on only if it names all three settings.

**Test.** `tests/repro/fleet_set_over_lost_settings.py`.

**Cost.** That wait, only while the object is missing.

A node that was cut off for all of the wait could [undo the command](frozen_node_undoes_fleet_set.md), which is fixed too.
