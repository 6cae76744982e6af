# borrowed_connection_memory: connections that waiting requests had borrowed were charged to nobody

**Status:** fixed. **Kind:** crash. **Found by** the review of `b536d18`.

**How it showed.** Requests made a connection heavy with compiled statements, one that waited for the writer's turn borrowed it, and so on until a node of 1,024
MB held 1,600.

**Cause.** The pool dropped a connection's charge as it lent it, and a request pays only for what it adds.

**Fix.** The charge goes with the connection until the request has run.

**Test.** `a_connection_stays_charged_while_a_request_has_borrowed_it` in `crates/engine/tests/engine/memory.rs`, which failed before the fix.

**Cost.** None.

**Attacked.** By reading only. Nothing was found.
