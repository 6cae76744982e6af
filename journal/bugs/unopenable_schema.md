# unopenable_schema: a schema that took over 10 s to parse was committed, and no SQL could run there again

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** A transaction made tables whose foreign keys are slow to parse. Every later request spent 10 s on opening a connection, and got 429.

**Cause.** A commit was checked for its schema's size, and not for its time.

**Fix.** Before commits that may have added to the schema are published, a new connection parses it over their pages (`check_schema_opens`). If that fails, or takes over half a statement's time, the request gets `SCHEMA_TOO_LARGE`. Rows in `sqlite_stat1` are read at the same time, and could do the same, so writing them counts too. Requests that only drop or delete are never checked.

**Test.** `no_commit_leaves_a_database_too_slow_to_open` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** A request that commits a CREATE, an ALTER or an ANALYZE parses the schema once more, with the writer's turn, and holds a second copy meanwhile. Not measured.

**Attacked.** The second parse shared the request's limit on memory, so a schema was refused a little below 128 MiB, and further below it if the request held a large reply. It now has a limit of its own (`what_else_a_request_holds_does_not_lower_the_limit_on_its_schema`, which failed before). On a busy machine a CREATE among 5,000 tables took 133 ms, against 66 ms with no second parse; among 1,000, 22 against 20. By reading, an import is refused if its schema takes the whole 10 s, so it leaves no margin for a slower owner.

That test was seen to fail again by another hand. By reading, the renewed limit lets one request hold up to twice as much, and its account pays for all of it.
