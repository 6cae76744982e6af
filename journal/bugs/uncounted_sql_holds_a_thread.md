# uncounted_sql_holds_a_thread: work inside one of SQLite's instructions cannot be stopped

**Status:** open. **Kind:** broken promise (D29). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Compiling a `REGEXP` can take 0.65 s, and values of many MB take seconds.

**Cause.** Only [loops and allocations](../fuel.md) are counted. The compiler of patterns is a library's, and calls nothing back.

**Test.** `so_is_the_compiling_of_one_large_pattern`, in the engine's `regexp.rs`, is expected to fail.
