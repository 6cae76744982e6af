# small_blocks_memory: small blocks took eight times what they were charged

**Status:** fixed. **Kind:** crash. **Found by** the review of `b536d18`.

**How it showed.** TEMP triggers with long lists of short names took a node past `--memory-mb`.

**Cause.** The ledger was charged what SQLite asked for, without the arena's header or the rounding to the allocator's size class.

**Fix.** The ledger is charged what a block really takes. A request's own limit of 256 MiB is still on what SQLite asks for, so no statement or schema that
fitted it has stopped fitting.

**Test.** `a_small_block_is_charged_all_that_it_takes` in `crates/engine/tests/engine/memory.rs`, which failed before the fix.
`the_streams_of_a_database_share_one_account` now builds its 2.7 MB from four rows and not three, since at their true cost three no longer fit its ledger while
they are inserted.

**Cost.** A cached or TEMP page is charged a sixth more, and a parsed schema more than that. So a tenant reaches its share sooner, and a node that is short of
memory pools fewer connections. An import is checked with a cache of 6 MiB and not 8,
so that it fits the same share as before.

**Attacked.** The changed test was run with its three rows again. It then fails as it fills the table, before it asserts anything. With four it holds the same bytes against the same ledger, so it is as strict.
