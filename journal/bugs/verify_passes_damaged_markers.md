# verify_passes_damaged_markers: `verify` passed a damaged creation marker, and a damaged copy of the rules

**Status:** fixed. **Kind:** wrong answer. **Found by** the testers of `f8073616`, as a lead.

**How it showed.** With a flipped bit in the marker of a fork's source, or in `rules/N`, `verify` found no damage.

**Cause.** It asked only whether a marker exists, and read the copy of the rules only if `policy` was older.

**Fix.** It decodes both.

**Test.** `tests/repro/verify_passes_damaged_markers.py`.

**Cost.** One listing and one read for each run.
