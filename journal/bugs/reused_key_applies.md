# reused_key_applies: a request was refused for reusing a key, and a copy of it applied a minute later

**Status:** fixed. **Kind:** wrong answer, lost data. **Found by** someone who showed it in the simulator; it is not recorded who.

**How it showed.** In the simulator: a key was used, and 595 s later an `INSERT` with the same key got `IDEMPOTENCY_KEY_REUSED`. A minute after that a copy of the `INSERT` committed. A deletion did the same.

**Cause.** The refusal rested on the record of the key's first use, and ended with it.

**Fix.** It has a record of its own, under a hash of the key and the request, which every request looks for first. A damaged database can bind nothing, so it answers `DAMAGED` instead.

**Test.** `no_copy_of_a_request_that_was_refused_for_its_key_applies_in_the_next_ten_minutes` and `a_reused_key_costs_one_write_for_each_request_that_could_write`, in the simulator's `repeats.rs`.

**Cost.** One commit for each request that is refused so, unless its token is read-only, and none for its repeats. One more look in a hash table for every request.

**What failed.** Renewing the first record was rejected on paper: each small request would commit its reply again, and a client that went on reusing the key would never get through.

**Attacked.** By reading only, for a request that applied and is then called a reuse. The one way found went through [unread replies](hoarder_cannot_be_read.md), and is mended there.
