# expired_database: databases that an expiry rule had removed were served as new

**Status:** fixed in format 5, but for [a remnant](../catalogue.md#what-is-left-and-why). **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** All objects that had not been written lately were deleted under a running node. A sleeping database then answered as an empty one,
and nothing was logged.

**Cause.** Two reads that found nothing were taken as proof that a name had never been used, although `fleet` had gone too.

**Fix.** `marker::find_record` looks for `fleet` beside the marker. While it is missing, a name with no record gets `DAMAGED`, which is logged. A rule
that covers `entities/` and `births/` and spares `fleet` leaves a node no evidence, and only `verify` can tell.
Nor does a node that starts make a new `fleet` while any term's record is left.

**Test.** `no_name_is_unused_while_the_fleets_record_has_expired`. `a_node_does_not_start_without_its_fleets_secret` now creates its database before
it removes `fleet`, and still writes to it afterwards.

Running nodes now [look for expiry rules](expired_seal_lets_owner_back.md) every minute, and exit if the store shows one. And a node that [remembers writing the record](older_record_is_served.md) answers 503 in place of 404
(`a_node_does_not_call_a_database_unused_that_it_has_put_to_sleep`). A request that may create the database still starts the name again, for the reason below.

No other node notices that one record was removed with its marker. `in_format_4_a_record_that_is_removed_with_its_creation_marker_is_missed` is expected to fail.

**Why no fix is possible,** while a name can be given up by hand. Removing the record and the marker is how an operator has been told to give a database up, and the name must then start again, as `a_name_that_was_given_up_never_gets_its_old_commits_back` requires.
The accident makes the same two requests to the bucket. A node that answers `DAMAGED` after one does so after the other.

Without that feature the argument is narrower than this page used to say. A further witness of the name's own only moves the case to three removals, since an unused name has no object at all.
But a catalogue that names share, in objects that exist beforehand and that `fleet` vouches for, would notice any removal.

**What failed.** Such a catalogue was built and run in the simulator: 1,024 parts, each a list of hashes of names that is extended by a swap, and read beside the marker. The vouching was left out, since it adds nothing to these cases.
A name was entered either before its first reply, or only before the first swap that takes its commits out of a log. Three nodes, a round trip of 100 ms:

| a name is entered | one creation | slowest of 600 at once | further writes and reads for those | the removal |
|---|---|---|---|---|
| never, as now | 300 ms | 407 ms | 0 and 0 | is missed |
| before its first reply | 400 ms | 1,100 ms | 909 and 1,991 | is noticed |
| before its commits leave the log | 300 ms | 507 ms | 659 and 1,273 | is noticed |

The first way fails `a_creation_costs_one_write_more_than_a_wake_and_no_more_time`. The second is cheap enough, at about one more write for each database.
But both fail `a_name_that_was_given_up_never_gets_its_old_commits_back`: a name that was given up by hand answers `DAMAGED`, and an operator cannot take one name out of a shared object.
So it was taken out. If giving a name up by hand is ever withdrawn in favour of `DELETE`, the second way is the one to build. It would also need the vouching, a repair for a damaged part, and an entry for each database that exists already.

**Cost.** At most one more read a second on each node, and only while unused names are asked for. No database can be created while `fleet` is missing.

**Attacked.** By reading. The test of a node that does not start had stopped creating a database while `fleet` is damaged, and does so again.

## In format 5

Giving a name up by hand is withdrawn, and [the catalogue](../catalogue.md) knows every name. The sections above describe format 4.
`a_record_that_is_removed_with_its_creation_marker_is_missed` now holds, and so does `a_database_of_which_nothing_is_left_is_damaged_until_it_is_deleted_or_imported`. `a_name_that_was_given_up_never_gets_its_old_commits_back` runs in format 4.
