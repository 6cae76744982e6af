# merged_index_outgrows_quota: a merged search index can need more pages than its parts

**Status:** open. **Kind:** needless refusal. **Found by** the random test of [export_outgrows_quota](export_outgrows_quota.md)'s fix.

**How it shows.** An export has no free page, and is still longer than its database, so a quota that was nearly full refuses it. Of 400 random indexes, 21 of FTS3 or FTS4 grew, by up to 3%, and one of FTS5 by a page.
An index whose words each fill just over half a page grows more. If the file would pass 4 GiB, it is sent unmerged, with its deleted words.

**Cause.** FTS3 and FTS4 never split a word's entries across leaves, so long lists waste more room than the short ones that they were merged from.

**What was tried.** A node now sends the database unmerged if it has no deleted words. With some, the file can be as short as its database or free of them, but SQLite has no merge that gives both.
A rebuild gives the same layout. `export --bucket` cannot yet tell that there are none, since that inspection runs in a node's engine.

**Meanwhile.** The manual's steps import the file before they delete anything. Raise the quota, or run `'optimize'` before the export.

**Test.** `a_merged_index_takes_no_more_pages_than_its_parts`, in the engine's `export.rs`, is expected to fail.

**Forks too.** A tester built an FTS4 index whose fork is 11% larger than its source. `aa27ec44` won that back from the slack of other tables, by its `VACUUM`. `tests/repro/fts4_fork_outgrows_quota.py` is expected to fail.
