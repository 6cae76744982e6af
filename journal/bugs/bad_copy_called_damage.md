# bad_copy_called_damage: one bad copy in a cache made a sound object look damaged

**Status:** fixed; open for a cache that ignores what a request tells it. **Kind:** wrong answer.

**How it showed.** While every node read through a cache with a bad copy of an object, the databases that needed it answered `DAMAGED`.

**Cause.** Bytes that fail their checksum are called damage once a peer has read the same. A cache that both routes share gives both the same bytes, and nothing told it to stay out.

**Fix.** Every read and listing bears `Cache-Control: no-cache, no-store`. The first forbids an answer from a copy. The second forbids keeping one, which matters because a cache may check a copy by its version alone, and a bad copy has the right one.

**Test.** `no_cache_that_obeys_a_request_gives_a_copy_of_its_own` among the host's `outcomes.rs`, which failed before. No real cache has been tried.

**Cost.** One header.

**What is left.** A cache that ignores the header and has a bad copy gives `DAMAGED` while that lasts. No object is deleted or overwritten on that verdict unless a client deletes or replaces the database.
`a_bad_copy_that_every_route_serves_is_not_called_damage` in the simulator's `garbling.rs` shows it, and is expected to fail.

**Why no fix is possible.** Let a store hold the good bytes G of an object, and let a cache on every route put the bad bytes B in their place in each reply that has that version. Let a second store, with no cache, hold B under the same version, as after a fault of its disk.
Every request gets the same reply from both. A range is cut from B in both. A condition, on a read or a write, tests the version, which is the same. A query string names the same object. A copy within the store has the same version, so it reads as B too.
A node acts only on replies, so it does the same in both, and in the second it must name the damaged object. Only a route that avoids the cache tells them apart, which is why a peer is asked.

That is a proof for the worst cache. Narrower ones could be got past, and neither way has been built. A unique query string would pass one that goes by the whole URL, but the signature covers it, and the client library signs no parameter of ours.
A copy within the store would pass one that goes by the key, but then every reader of damage writes, `verify` included, and leaves copies of data that may have to be deleted. Ranges are already used, and conditions gain nothing.

**Attacked.** By reading only. The argument holds: such a cache and real damage give the same replies to every read, and a conditional write tests only the version, which the bad copy shares.
