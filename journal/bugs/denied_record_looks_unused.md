# denied_record_looks_unused: a database that the store denied was said not to exist

**Status:** fixed in format 5. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** While the store answered NoSuchKey for a record and its marker, a describe, an export and a fork got 404.

**Cause.** A request that creates nothing makes no conditional write, which is what corrects the mistake for the others.

**Fix.** `marker::confirm_unused` lists the record's directory before any such request, a read-only token's SQL included, is told that there is no
database. If the record is listed the request is tried again, and ends with 503. A store that also hides the key from listings leaves no evidence that
a read can find.

A node that [remembers writing the record](older_record_is_served.md) answers 503 whatever the listing says.

**Test.** `a_database_that_the_bucket_denies_but_lists_is_not_called_missing` and `a_node_does_not_call_a_database_unused_that_it_has_put_to_sleep`. `in_format_4_a_database_that_is_neither_given_nor_listed_is_not_called_missing` shows what is left, and is expected to fail.

**Cost.** One listing, and its round trip, for each 404 on a name that was never used.

**What failed.** A store that hides both keys from reads and listings answers every read just as it would for a name that was never used. So only a write can tell, and one was tried: before a 404, create an empty record on condition that there is none.
That did close the case in the simulator. But then any token, a read-only one too, leaves an object for good with each name that it asks about, outside every quota, and a read costs a write. The object cannot be deleted again, since another node may have claimed it meanwhile.
That is worse than a 404 which lasts only while the store breaks its word, so it was taken out.

S3 is documented to refuse a swap on a missing key with 404, and one on a wrong version with 412. So a second attempt, before each 404, swapped the record on a version that no object has, and answered 503 if the store said 412.
It was run in the simulator, with a round trip of 100 ms, on both kinds of store. The last two columns are for 20 names that were never used.

| the store refuses a swap on a missing key with | the attempt | the hidden database | the unused names | writes for each |
|---|---|---|---|---|
| either | none | 404 | 404 in 300 ms | 0 |
| 404 | one swap | no 404 | 404 in 400 ms | 1 |
| 412 | one swap | not run | no 404: each failed after 19 s | 32 |
| 412 | a second swap, on a key that cannot exist, to learn what a 412 means | 404 | 404 in 500 ms | 2 |

So it closes the case only on a store that tells the two apart, and that lies to reads and listings but not to writes. On every store, each request for an unused name would cost a write, from a read-only token too,
out of the budget that commits depend on. It would also aim junk at the record's own key just when the store is lying. It was taken out.

**Why no fix is possible.** Let one bucket have the database, and another never have had it. If the first answers every read and listing of those keys as the second does, then a node that only reads gets the same replies from both, and must say 404 to both or to neither.
To neither would take away the 404. So it must write, and the write must be one whose outcome differs: one that is refused in both shows nothing, on a store that refuses alike for a key that it has and one that it has not.
That leaves a write which wins in one of them. One that wins only where the record is needs its version, which the store withholds. One that wins only where there is none is the first attempt above. And a store that lies to writes too is one from which both objects [were removed](expired_database.md).

**Attacked.** By reading, with nothing found.

## In format 5

[The catalogue](../catalogue.md) knows the name, and a store that denies the catalogue too gives `DAMAGED`. So `a_database_that_the_bucket_neither_gives_nor_lists_is_not_called_missing` now holds, and a 404 takes no listing.
The proof above assumed that no object other than the name's own tells the two buckets apart. A listing adds the names that only the catalogue has (`a_listing_has_the_names_that_the_store_leaves_out_or_has_lost`).
It can still miss a name in the seconds before its entry. Only its owner's log has that name then, and [the journal](../catalogue.md#listings) says why a listing does not read the logs.
