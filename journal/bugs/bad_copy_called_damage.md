# bad_copy_called_damage: one bad copy in a cache made a sound object look damaged

**Status:** fixed; [closed as a limit](../../docs/internals/damage.md#limits-of-the-assumptions) for a cache that ignores both what a request tells it and the query of its URL. **Kind:** wrong answer. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** While every node read through a cache with a bad copy of an object, the databases that needed it answered `DAMAGED`.

**Cause.** Bytes that fail their checksum are called damage once a peer has read the same. A cache that both routes share gives both the same bytes, and nothing told it to stay out.

**Fix.** Every read and listing bears `Cache-Control: no-cache, no-store`. The first forbids an answer from a copy. The second forbids keeping one, which matters because a cache may check a copy by its version alone, and a bad copy has the right one.

For a cache that ignores the header, bytes that fail their checksum start *cache busting*, on the node that read them and on the peer that it asks: for 30 s each read of an object has a random parameter in its URL.
The request is signed again where a signature covers the query. If the store refuses it, the read is sent again as it was, so a store that does not take the parameter does no harm.
The second read then differs from the first, and the next attempt gets the sound bytes.

**Test.** `no_cache_that_obeys_a_request_gives_a_copy_of_its_own`, `a_read_that_bypasses_caches_has_a_url_of_its_own` and `a_store_that_refuses_such_a_url_is_read_as_before` among the host's `outcomes.rs`.
`bad_copies_in_a_cache_that_goes_by_the_url_are_bypassed` in the simulator's `garbling.rs`, which reports damage without the cache busting.
SeaweedFS, set to check signatures, and Azurite with a shared key both accepted the new URLs. That was seen by hand, since the fallback hides a refusal from the tests. No real cache or cloud has been tried.

**Cost.** One header. For 30 s after a bad checksum, a read of an object that is not there takes two requests, as does every read on a store that refuses the parameter.

**What is left.** A cache that ignores the header and goes by the key alone gives `DAMAGED` while its bad copy lasts. So may any that ignores the header, on S3 Express, whose requests are not signed again, or if the first four reads with new URLs that a process makes all fail.
No object is deleted or overwritten on that verdict unless a client deletes or replaces the database.
`a_bad_copy_that_every_route_serves_is_not_called_damage` in the simulator's `garbling.rs` shows it, and is expected to fail.

**What failed.** For a cache that goes by the key, a third read was built and run in the simulator: have the store copy the object to a new key, read the copy, and delete it.
Where the cache held bad copies of records only, an export then ended with 503 in place of `DAMAGED`. Where it spoilt the copy too, nothing changed.
But on real damage, 20 exports made 30 copies and 31 deletes, so any reader could spend the fleet's writes. And when half of those writes landed late, 7 to 10 copies of the record were still there after 1,000 s.
No record names them, so they would outlive the database's deletion. It was taken out.

**Why no fix is possible** for the worst cache. Let a store hold the good bytes G of an object, and let a cache on every route put the bad bytes B in their place in each reply that has that version. Let a second store, with no cache, hold B under the same version, as after a fault of its disk.
Every request gets the same reply from both. A range is cut from B in both. A condition, on a read or a write, tests the version, which is the same. A query string names the same object. A copy within the store has the same version, so it reads as B too.
A node acts only on replies, so it does the same in both, and in the second it must name the damaged object. Only a route that avoids the cache tells them apart, which is why a peer is asked.

**Attacked.** By reading only. The argument holds: such a cache and real damage give the same replies to every read, and a conditional write tests only the version, which the bad copy shares.
The cache busting was attacked by reading, and then with canned replies. One 500 or broken connection on a new URL sent the read back to the cache, which confirmed its own bad copy. Such a read now fails, and is tried again like any other.
Only after three of those, and no success, are they taken for refusals (`a_read_with_such_a_url_that_merely_fails_is_not_left_to_the_cache`, which failed before). On a store that refuses in that way, three reads fail once.
That change was attacked by reading only. If a store begins to refuse so after such a URL has worked, reads of objects fail for the 30 s, and none gives a wrong answer. A 400 or 408 that only means a timeout still sends one read to the cache.
