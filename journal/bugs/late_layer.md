# late_layer: a very late copy of a layer's write brought deleted rows back for good

**Status:** fixed; open in its time, for a write that lands between two searches. **Kind:** deleted data that stays. **Found by** the review of `b536d18`.

**How it showed.** A copy of a write landed seven and a half minutes late, after its database had been deleted, and nothing ever removed it.
So it was with a late segment, pack or overflow object of a swept term, and with a late layer of a database that lives on.

**Cause.** The only search came six minutes after the write. A first fix repeated it for a day, but from the memory of the node that had deleted the database, and only for layers.

**Fix.** The searches that are still to come are now [notes in the bucket](../../docs/internals/design.md#garbage), which any node acts on. A database that was deleted or replaced keeps its GC intent, and a dead term its place among the members,
until its note has landed. For whatever is later than the last of those, or has none, a scrubber goes round the bucket at a fixed pace. Both only start the searches that a sweep makes.

**Test.** In the simulator's `deletion.rs`: `a_deleted_layer_goes_again_although_the_node_that_deleted_it_has_ended`, and `a_late_layer_goes_as_soon_from_a_large_bucket_whenever_the_node_that_deleted_it_ends`, where the scrubber is too slow to help.
In `garbage.rs`: `the_scrubber_finds_a_late_layer_that_nothing_leads_to`, `whatever_a_swept_term_wrote_goes_again_however_late_it_lands` and `the_scrubber_changes_nothing_beside_a_record_that_is_removed_damaged_or_set_back`.

**Cost.** Each node makes eight more requests a minute, nearly all listings if the bucket is small. A deletion costs nine listings as before. All of a node's deletions in 10 s, or one death, cost nine writes, reads and deletes of a note.
There is a new kind of object, which older builds pass over, so the format's version stays.

**What is left.** A copy that lands after a search stays until the next: at most as long again, or after a day until the scrubber's next round. `a_layer_that_lands_just_after_a_search_still_goes_in_time` is expected to fail.

**Why no complete fix is possible.** A copy that lands at the end of the 15 minutes, or later, cannot be gone in time, so only making it lose would do. But a condition tests nothing but the object's own key.
Some series of writes took that key from absent to holding the rows. Once the key is absent again, a network that delivers copies of that series does so again, on a store whose versions follow from the bytes, as S3's do.
So the key of every layer, pack and overflow object would have to stay occupied for good, against the promise that what no record names leaves the bucket.
Encrypting each under a key in its database's record would make the copy harmless, but no earlier build could read such a bucket.
A second reader checked this, and it stands for a write that lands too late for any search, which needs no replay of a series either: the one copy of a write whose sender has died will do.
It does not show that the delay cannot be shortened. Searching more often would, at the cost of a listing each time.

**A sceptic's verdict:** it holds for plain conditional writes to a store that may apply one at any later time, which is what Roost assumes. But on real stores a write can depend on more than its key.
A signed URL that expires within minutes would make the store refuse a copy that a proxy or the network has held back, though not one that the store has admitted and applies late. And a multipart upload can be aborted by whoever
searches, after which no copy of its parts or of its last request makes an object. That takes three requests for each layer, differs between stores, and so costs more than the two steps below. Neither was built, or tried on a store.
So "impossible" is too strong for a particular store, and right for the promise as it is made for all of them.

**What failed.** A write in two steps was built for layers. Eight random bytes reserve the key, again and again until one such write has needed no second copy, and the layer then replaces those on condition of their version.
With half of all writes of layers landing late, rows came back in 12 layers in ten seeds without it, and in none with it. The 330 scenarios that were run with it passed. So it does stop the copies that a node itself sent.

It was taken out all the same. It costs every part of every layer a second write and a round trip, in failovers too, and some stores refuse to write one key twice within a second. Overflow objects would put that on the path of a commit.
For a young log's segments the same two steps [do not fit a restart](last_segments.md). And it cannot stop a proxy that repeats both writes. So the ordinary path would pay for narrowing a delay of minutes, which needs a write over six minutes late.

These were rejected without being built. An empty object in a layer's place would stay for good, and cannot stop the only copy of a write whose sender has died.
The scrubber alone cannot keep the 15 minutes: for three million databases it would need 3,300 reads a second. Notes alone would be needed for every layer that was ever hedged.

**Attacked.** Only the scrubber passed over a record that had been put back. Beside a late layer a deferred search swapped it for one of the next epoch, and the search after that deleted the layers of a later import, which a repair needs.
Now no search touches a database that has a layer of a later epoch than its record (`deferred_searches_take_no_layers_from_beside_a_record_that_is_set_back`). If a client wakes such a record, the later layers can still go; and if it is deleted, its layers stay until its epoch has passed theirs.
In a build whose scrubber took a step every 150 ms, and whose searches began after 7 s, 300 new seeds passed. By reading: imports, forks and spills under way, denied records, short listings, frozen searchers and searches that are cut short lose nothing, since each deletion follows the owner's swap or the searcher's own.
That check was attacked by reading: a checkpoint, a spill and an import each give a layer an epoch that its record has already had, so on a sound bucket it never stops a search. In 600 new seeds it never did.
With one database the scrubber hid a sweep that searched for nothing, from every seed and from the tests of garbage. `the_sweep_finds_the_orphans_of_more_databases_than_the_scrubber_could` fails on such a sweep.
