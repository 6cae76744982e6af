# named_parameters_never_stop: binding thousands of named arguments could not be paused or stopped

**Status:** fixed. **Kind:** hang. **Found by** [an attack on SQL](../attacks-on-sql.md).

**How it showed.** A statement with 32,766 named parameters took 7.8 s on a busy machine, against 2.7 s with the same arguments by position. Describing it took 5.3 s. In the difference nothing ticks.

**Cause.** SQLite finds a parameter's name by a search through all of them, and the engine finds its argument in the same way. Both happen between compiling and running, where no progress handler is called.

**Fix.** From the 65th on, each parameter ticks. So the work shares its thread, counts as the statement's, and ends with its request.

**Test.** `looking_up_thousands_of_parameters_by_name_is_stopped` in the engine's `runaway.rs`, which failed before the fix.

**Cost.** A reading of the clock for each such parameter. The time still grows with the square of their number.

**What failed.** Nothing else was tried.
