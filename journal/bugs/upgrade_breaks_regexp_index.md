# upgrade_breaks_regexp_index: an index on REGEXP from `f8073616` disagrees with its rows

**Status:** open, with an upgrade step. **Kind:** wrong answer. **Found by** an independent tester of `0629eded`.

**How it showed.** `f8073616` indexed `x REGEXP '\B'` over the text `aéb`. After the upgrade the index gave that row and a scan did not, and `integrity_check` failed. So it does for `(?i)\w` with U+017F or U+212A.

**Cause.** `REGEXP` is deterministic, so it may be in an index, and a fix changed its answer for those patterns.

**Why it is open.** This was weighed, and not built. Later releases have built indexes with the new answers, and nothing stored says which release wrote an entry. So to bring the old answers back would break those indexes, as well as being wrong.
A node could only rebuild each such index at a wake, which would be a write of any size that no client sent, and would be undone by an earlier owner in a mixed fleet.

**The step.** Once no node runs `f8073616`, run `REINDEX` on the databases that have such an index.

**Test.** `tests/repro/upgrade_breaks_regexp_index.py` is expected to fail. Its `reindexed` case follows the step, and holds.
