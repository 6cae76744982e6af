# dump_refused_for_sound_ids: a dump was refused although its search ids were a key that it keeps

**Status:** fixed. **Kind:** a needless refusal. **Found by** an independent tester.

**How it showed.** A search table with `content=''` had the values of a `BIGINT PRIMARY KEY` as its ids. Its plain dump was refused as renumbered.

**Cause.** The ids were compared only with rowids.

**Fix.** They also count as kept if any column has each of them once.

**Test.** `tests/repro/dump_shifts_unchecked_search.py`.

**Cost.** If a column only happens to equal the lost rowids, and no trigger shows the link, the shift goes unnoticed.
