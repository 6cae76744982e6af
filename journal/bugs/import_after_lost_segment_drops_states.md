# import_after_lost_segment_drops_states: an import after a lost segment drops sound states

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A dead node's log lacked the segment of transaction 8. After an import over the database, transactions 2 to 7 got `HISTORY_EXPIRED`, though they could be exported before it. It is another form of [import_over_damage_drops_history](import_over_damage_drops_history.md).

**Cause.** A repair read the log as a wake does, which takes all of the commits since the last checkpoint, or none.

**Fix.** If that fails, `repair/sound_commits.rs` replays the commits up to the first that cannot be read, and the gap begins there. The rule is the same for a lost segment, pack, overflow object or term's record, and for borrowed commits.
Those commits keep their idempotency records too, so their repeats get their replies and not `KEYS_LOST`.

**Test.** The script of this name, and `an_import_keeps_the_states_that_come_before_a_lost_commit_in_a_dead_log`.

**Cost.** Such an import reads the sound part of the log again, and needs a wake's memory for it. A deletion does neither.
