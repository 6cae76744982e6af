# quota_refusal_applies: a write or an import that a quota had refused applied later, and erased newer rows

**Status:** fixed. **Kind:** lost data, wrong answer. **Found by** the review of `b536d18`.

**How it showed.** The first copy lay in a frozen node. The second got 403, and the client made room and went on. When the node thawed, the first copy applied.

**Cause.** A refusal left no idempotency record, so nothing told the late copy that its request had ended.

**Fix.** A final refusal by the owner is committed as a record with no pages, and is sent only once that is durable (`database/repeats.rs`, and `settle` in `database/admin.rs`). It covers every 400 and 403 that running a request can give, for a writer with a key. The router already holds back a keyless request's refusal while another attempt could commit. The record needs no writer's turn, but waits while a quota is being asked about the next transaction's number. A deletion does not erase it.

**Test.** `no_copy_of_a_write_or_an_import_that_a_quota_refused_applies`, in the simulator's `repeats.rs`.

**Cost.** Such a refusal takes a commit's time and a `txid`, and its key keeps getting it for ten minutes. A keyed read that is refused whole (quarantined, or too large) pays that too, unless its token is read-only, since only SQLite could show that it would not have written. A record's reply may now be a refusal.

**What failed.** Sparing the requests whose statements all begin with `SELECT`. FTS4's `SELECT optimize(f) FROM f` commits, and no decision about safety may rest on reading SQL. `the_refusal_of_a_keyed_request_costs_a_commit_only_if_it_could_have_written` fails with that shortcut.

**Attacked.** A refusal's record costs an open transaction nothing, whether that has read or written (`the_record_of_a_refusal_overtakes_no_open_transaction`). By reading: the Python client and the command line draw a new key for each call, so neither meets its own refusal again. `IDEMPOTENCY_KEY_REUSED` binds nothing of its own, so a copy of the request that got it could apply once the key's first record has expired.
