# last_wake_is_forgotten: a record that is set back soon after its node's death is believed

**Status:** fixed, but for [two races and listings](../earlier-homes.md#what-is-left). **Kind:** lost data, if something else changes the bucket. **Found by** an independent tester, in format 5 with the catalogue. It is the remnant of [older_record_is_served](older_record_is_served.md) and [expired_database](expired_database.md).

**How it showed.** A database woke and committed, and its node was killed. Its record was then replaced by the copy from its sleep, or removed with its creation marker.
The successor answered 200 from the older or an empty database, although the dead node's log had the commit.

**How long.** Of 45 databases that woke a second apart on two nodes, 17 were served so at `--bucket-writes-per-s 60`, the earliest of which had woken 28 s before the kill. On the default budget one was, from the last second. After SIGTERM none was, on either.

**Cause,** going by the design. A wake's entry waits for its part's turn, which comes every 2.3 s by default and every 30 s on a short budget. After a death only the sweep enters it, and a wake does not consult an unswept log that its record does not name.

**Fix.** A wake, a glance and a sweep hold the record against the logs of [the database's earlier homes](../earlier-homes.md). A backup and an export read every listed log.

**Test.** The script of this name, also with `removed` and `commands`, and `earlier_homes.rs` among the scenarios.
