# used_baton_runs_again: outside a transaction, a repeat under a used baton applies twice

**Status:** open. **Kind:** wrong answer. **Found by** the review of `aa27ec44`, with `hrana_departs_from_spec`.

**How it showed.** A proxy sent a keyless write again, and it applied twice, though Hrana lets each baton be used once. A closed stream's baton also still ran SQL.

**Cause.** Outside a transaction a stream is only its baton, so that it survives a failover. No node keeps track of it.

**The attempt.** Each such baton got a random stream id and a random salt in its `Sequel`. The node that took a keyless request with one made up its key from a hash of the body, and not at random.
So a repeat found the record that every write leaves anyway, through any node and after a failover. The owner also remembered the last 32 streams that were closed, and refused their batons. That of libSQL's Rust client was exempt, since it goes on with its baton after a lost reply.

Both scripts held with that. It was left out because two tests failed, with no time to settle them:

- `a_repeat_waits_for_the_first_and_runs_only_if_that_is_given_up` wants a request that is run again to give the same bytes, and the salt differs.
- The simulator's seed 817 ended with `BAD_REQUEST` for a fork of a deleted state. The new random draws change every seed's course, so that may be another bug. It was not tried without the change.

The salt cannot come from the baton and the body alone: two processes that were forked with one baton would then have their equal writes taken for copies.

**A second look,** by reading. A salt that is derived from the request's key, and not drawn, should mend the first test and leave each seed its draws. But no salt helps the first request after a fork. Two workers that inherit one stream and each send `UPDATE hits SET n = n + 1` send the same bytes as a proxy's repeat.
The patch would acknowledge both and apply one, and then give both the same next baton, so it would go on losing their equal writes. Today both apply. So a repeat must get `BATON_REUSED`, and not the stored reply. That needs a second key in each record, since a node's own repeat of a request must still get that reply. It has not been built.

**What no fix can reach.** A close writes nothing to the bucket. So the next owner finds the same bucket whether a stream was closed or left open, and in the second case its baton must work. The only way out is a commit for every close, also for read-only tokens.

**Tests.** `used_baton_runs_again` and `hrana_departs_from_spec` are expected to fail.

The attempt is [a patch](../used-baton.patch) on `0a6a0d69`.
