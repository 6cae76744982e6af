# leaping_clock_ends_keys: a jump of a node's steady clock ends keys that are seconds old

**Status:** fixed. **Kind:** wrong answer. **Found by** [an independent tester](../testers-of-tickets-and-times.md).

**How it showed.** A node's steady clocks jumped twelve minutes ahead. Its wall clock and the store's stayed right. The repeat of a write that was seconds old applied again, with the same key and a `Roost-Not-After` that had not passed.
It did so only if the database was left idle for a few seconds after the jump.

**Cause,** going by the design. A key lasts ten minutes of its database's waking time, which is counted on the steady clock alone. `Roost-Not-After` goes by the wall clock, so it does not refuse the copy.

**Fix.** A key's age follows the slower of that clock and the dates on the store's replies. [The journal](../times.md#clocks-that-leap-ahead) has more.

**Test.** `a_key_outlasts_leaps_of_its_owners_clocks`. The script of this name. Its control has no jump.
