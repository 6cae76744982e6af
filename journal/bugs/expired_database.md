# expired_database: databases that an expiry rule had removed were served as new

**Status:** fixed; open for a record that is removed with its marker. **Kind:** lost data.

**How it showed.** All objects that had not been written lately were deleted under a running node. A sleeping database then answered as an empty one,
and nothing was logged.

**Cause.** Two reads that found nothing were taken as proof that a name had never been used, although `fleet` had gone too.

**Fix.** `marker::find_record` looks for `fleet` beside the marker. While it is missing, a name with no record gets `DAMAGED`, which is logged. A rule
that covers `entities/` and `births/` and spares `fleet` leaves a node no evidence, and only `verify` can tell.
Nor does a node that starts make a new `fleet` while any term's record is left.

**Test.** `no_name_is_unused_while_the_fleets_record_has_expired`. `a_node_does_not_start_without_its_fleets_secret` now creates its database before
it removes `fleet`, and still writes to it afterwards.

Nor can a node notice that one record was removed with its marker. What is left under that name is what an unused one has, and a third witness would only move the case
to three removals. `a_record_that_is_removed_with_its_creation_marker_is_missed` is expected to fail.

**Cost.** At most one more read a second on each node, and only while unused names are asked for. No database can be created while `fleet` is missing.

**Attacked.** By reading. The test of a node that does not start had stopped creating a database while `fleet` is damaged, and does so again.
