# quota_refusal_applies: a write or an import that a quota had refused applied later, and erased newer rows

**Status:** fixed. **Kind:** lost data, wrong answer.

**How it showed.** The first copy lay in a frozen node. The second got 403, and the client made room and went on. When the node thawed, the first copy applied.

**Cause.** A refusal left no idempotency record, so nothing told the late copy that its request had ended.

**Fix.** A final refusal by the owner is committed as a record with no pages, and is sent only once that is durable (`database/repeats.rs`, and `settle` in `database/admin.rs`). It covers every 400 and 403 that running a request can give, for a writer with a key. The router already holds back a keyless request's refusal while another attempt could commit. The record needs no writer's turn, but waits while a quota is being asked about the next transaction's number. A deletion does not erase it.

**Test.** `no_copy_of_a_write_or_an_import_that_a_quota_refused_applies`, in the simulator's `repeats.rs`.

**Cost.** Such a refusal takes a commit's time and a `txid`, and its key keeps getting it for ten minutes. A keyed read that is refused whole (quarantined, or too large) pays that too, since nothing shows that it would not have written. A record's reply may now be a refusal.
