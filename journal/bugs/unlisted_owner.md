# unlisted_owner: an owner whose entry in `members/` was removed acknowledged writes to a deleted database

**Status:** fixed in format 5. **Kind:** lost data. **Found by** an attack on the fix of [damaged_cannot_be_deleted](damaged_cannot_be_deleted.md).

**How it showed.** In the simulator a living term's entry was removed, and its database's record was damaged. A node that started later deleted the database. The owner went on serving the old tables, and acknowledged a write to them.
Without the damaged record, the two nodes merely did not know of each other.

**Cause.** Where a record is lost, a deletion or a restore asks every member whether it holds the database. The entries are only hints, so a later node had nobody to ask.

**Fix.** Such a replacement also lists `terms/`. A term there that is not sealed, and has anything but seals in its log, is treated as a member: it must deny that it holds the database, or be sealed, or be fenced if its record is damaged.
A term that never joined has an empty log, and is left alone. That is sound because a term claims nothing before it has a read lease. A request for a database's description was the one exception, and now waits for the lease before the claim as well as after it.

Also, a node that misses its own term in a listing of the members, which it makes every 5 s, writes the entry again. At worst that lists a term which has been swept, and it is swept once more.

**Test.** In the simulator's `salvage.rs`: `nor_behind_that_of_an_owner_whose_entry_among_the_members_was_removed`, `nor_before_that_owner_has_missed_its_entry`, `nor_while_that_owner_is_frozen` and
`a_term_claims_nothing_before_its_first_segment_has_landed`, which all failed before. `the_search_for_an_owner_ends_among_many_terms_and_disturbs_none_that_is_swept_or_never_joined` has 40,000 terms.

**Cost.** One write after a listing that lacks the entry. Only where a database's record is lost: at least 16 listings for each attempt, and on each node one read and one remembered number for every term there ever was.
At 100 ms a request that is 1,280 terms a second at best. An attempt that runs out of time must be sent again, and reads only the rest.

**With the term's record removed as well,** the owner was still missed. But every term has a registration under `peers/`, which is one key, and those are listed from the newest on.
The search now takes the latest 20,000 of them beside `terms/`, so such a term is fenced like one whose record is damaged. That costs up to 20 listings for each attempt, and no further read unless a record is missing.
`nor_if_only_its_registration_is_left` failed before.

**What is left.** With its objects under `members/`, `terms/` and `peers/` all removed, only its log leads to the owner. It is the same for a node of a release that does not register, or one that has outlived 20,000 later terms.
That owner stops at its next renewal, within about 4 s unless it is frozen or cannot reach `terms/`. The simulator's nodes do not register, so `nor_in_format_4_if_its_terms_record_is_removed_too` shows this, and is expected to fail.

**What failed.** A build listed `log/` in place of `terms/`, and passed that test. But every term leaves 32 seals there for good, and a listing cannot be remembered from one attempt to the next.
Taken page by page it ended for 2,000 terms, and never for 5,000. Ranges side by side would put that off, but each attempt would still list 32 times as many keys as now.
So an old fleet could no longer restore a database after one loss, to guard against three at once. And with the log removed too, nothing at all would name the owner.

**Attacked.** Writing the entry again was at first the whole fix. It left 5 s, or as long as the owner was frozen, and the simulator showed both. The search under `terms/` is newer than that attack, and has not run on real nodes.

## In format 5

A term enters itself in [the catalogue](../catalogue.md) as it joins, and leaves it at its last sweep. The search takes those terms too, so `nor_if_its_terms_record_is_removed_too` now holds.
The term's first claims do not wait for that entry, which is sent out of turn, and takes a round trip or two unless its part is damaged. All three of its other objects would have to be removed in that time.
