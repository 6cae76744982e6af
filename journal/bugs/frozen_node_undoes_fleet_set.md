# frozen_node_undoes_fleet_set: a frozen node undid settings that an operator had set again

**Status:** fixed. **Kind:** security. **Found by** an independent tester.

**How it showed.** `settings` was lost while the only node was frozen, and all three were set again. The node resumed, wrote back its laxer ones, and served a write with no token.

**Cause.** Rebuilt settings began at edition 0, and the later edition wins.

**Fix.** Their edition jumps to the store's time in milliseconds, which is past any that a node can know. The layout is the same, so earlier releases' nodes obey too.

**Test.** `tests/repro/frozen_node_undoes_fleet_set.py`.

**Cost.** One more write in that command.
