# heap_disclosure: `concat()` in a UTF-16 database returned other tenants' rows

**Status:** fixed. **Kind:** security. **Found by** a run of random SQL; it is not recorded whose.

**How it showed.** A random history gave two different texts for `concat(zeroblob(3), 7)`, in the node and in an unpatched SQLite. In an imported UTF-16 database,
`SELECT concat(zeroblob(200000))` then returned 100 KB of what another database had just been sent. It needs a token that may import, or any token for a database that is in UTF-16.

**Cause.** As in stock SQLite, `concat()` and `concat_ws()` took a blob's length and then its text. Translating it to UTF-8 changes the length, so they copied the unwritten rest of
the text's buffer. And the node's allocator hands out memory as its last user left it, whoever that was.

**Fix.** `concat.patch` measures the text. For the bugs of this kind that nobody has found, every block that SQLite allocates is now zeroed, and so is what a block grows by.
That does nothing about a read beyond a block, or of a stack.

**Test.** `concat_reads_no_further_than_the_text_of_a_blob_in_utf_16` in `crates/engine/tests/engine/import.rs`, and `no_block_shows_what_was_in_its_memory_before` in
`crates/engine/src/fiber/arena.rs`. Both failed before the fix. Over a million random calls of every function, in all three encodings, under AddressSanitizer and with marked memory, showed no other such read.

**Cost.** One more patch, and the zeroing. In four pairs of runs of `commit_cost` on a busy machine, a small append took 17 to 19 µs without it and 18 to 24 µs with it. An update and a read showed no difference beyond the noise.

**Attacked.** By reading only, which found no other way. There is no lookaside, each connection has its own page cache, every block and every growth goes through the two functions that zero it,
both file systems zero a short read, and a pooled connection serves one database. Stacks are used again uncleared, as is said above.
