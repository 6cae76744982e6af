# bad_copy_called_damage: one bad copy in a cache made a sound object look damaged

**Status:** fixed; open for a cache that ignores what a request tells it. **Kind:** wrong answer.

**How it showed.** While every node read through a cache with a bad copy of an object, the databases that needed it answered `DAMAGED`.

**Cause.** Bytes that fail their checksum are called damage once a peer has read the same. A cache that both routes share gives both the same bytes, and nothing told it to stay out.

**Fix.** Every read and listing bears `Cache-Control: no-cache, no-store`. The first forbids an answer from a copy. The second forbids keeping one, which matters because a cache may check a copy by its version alone, and a bad copy has the right one.

**Test.** `no_cache_that_obeys_a_request_gives_a_copy_of_its_own` among the host's `outcomes.rs`, which failed before. No real cache has been tried.

**Cost.** One header.

**What is left.** A cache that ignores the header can give every read, by every route and in any ranges, just what a damaged object would. No reader can tell the two apart, so a node that did not say `DAMAGED` there could never name real damage either.
Nothing is lost by it: no object is deleted or overwritten on that verdict unless a client deletes or replaces the database, and the error ends with the bad copy.
`a_bad_copy_that_every_route_serves_is_not_called_damage` in the simulator's `garbling.rs` shows it, and is expected to fail.

**Attacked.** By reading only. The argument holds: such a cache and real damage give the same replies to every read, and a conditional write tests only the version, which the bad copy shares.
