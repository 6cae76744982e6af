# expired_source_destroys_fork: a name that was used again after its record was lost took its fork's layers

**Status:** fixed in format 5. **Kind:** lost data. **Found by** a developer, following a tester's lead.

**How it showed.** A fork's source lost its record and its creation marker, as in [expired_database](expired_database.md). Its name was used again and then deleted. The search for orphans deleted the layers that the sound fork shared, in three runs of three.

**Cause.** The new record has no pins, and does not know that an earlier one was lost.

**Fix.** Before a database first lends a layer it gets a [lender's marker](../lenders-marker.md), which is read beside the creation marker. A name that has one is never unused. It answers `DAMAGED`, and its deletion or import keeps the layers, as after any loss of a record.

**Test.** `a_lender_that_loses_its_record_and_marker_keeps_its_forks_layers_and_deletes_later_ones`, and the script of this name.
`a_budget_that_would_do_for_one_zone_is_said_to_be_short_for_a_restart` in `headroom.rs` now creates its databases before its load, with the same budget and assertion, because at three reads a second the extra read made creation outlast that load.

**Cost.** One more read for each creation and each fork, beside those that they made already, and one write for each database that is ever forked. The layers that such a name had [stay for good](deleted_data_lingers.md). Those that it writes later go as usual.

**Limits.** A source whose forks an earlier release made gets its marker when it next wakes, or when the scrubber reaches it. Until then it is as before, and `in_format_4_a_lender_that_loses_its_record_and_marker_keeps_its_forks_layers` is expected to fail.
The attempt that would have covered it, a listing at each creation, [failed](../lenders-marker.md). A node of an earlier release does not read the marker, and removing that too brings the bug back.

## In format 5

A lender is in [the catalogue](../catalogue.md) like any name, so it is never unused, whichever markers are gone. Its repair keeps its layers. `roost upgrade` enters the lenders of earlier releases, by their pins.
`an_earlier_releases_lender_that_loses_its_record_and_marker_keeps_its_forks_layers` now holds.
