# import_after_lost_segment_drops_states: an import after a lost segment drops sound states

**Status:** open. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A dead node's log lacked the segment of transaction 8. After an import over the database, transactions 2 to 7 got `HISTORY_EXPIRED`, though they could be exported before it. It is another form of [import_over_damage_drops_history](import_over_damage_drops_history.md).

**Cause.** By reading: `Remains::recall` takes all of the commits since the last checkpoint, or none.

**What a fix needs.** It must keep the commits before the gap. None has been tried.

**Test.** `tests/repro/import_after_lost_segment_drops_states.py`, which is expected to fail.

**Until then.** Before the import, save the states that matter with `roost export --bucket --txid N --allow-older`.
