# sound_node_is_sealed: a short pause can cost a node its term

**Status:** open. **Kind:** broken promise (D47). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Pauses of 1.25 to 3.5 s get a node sealed now and then. [Once](../checking-the-faster-paths.md) a node that was cut off sealed a sound one.

**Cause.** A silence of 1.4 s convicts, unless the watcher remembers earlier pauses. The second case was not traced.

**Test.** `a_pause_of_three_seconds_costs_no_node_its_term`, in the simulator's `partitions.rs`, is expected to fail.
