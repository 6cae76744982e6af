# restarted_peer_confirms_nothing: a restarted peer's refusal was taken for silence

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** An owner was replaced in a hidden pause, and its peer was restarted meanwhile. On a bucket that took over 225 ms, it answered a read from its old state.

**Cause.** The question went to the peer's former term, and was refused. That counted as no answer, so the lease decided.

**Fix.** A default read asks no peer. A quick read whose question is refused, and which no other peer confirms, waits for a [witness](../witnessed-reads.md).

**Test.** `tests/repro/restarted_peer_confirms_nothing.py`. With quick reads, `a_read_is_fresh_although_every_peer_was_restarted_during_the_pause`, now also on a slow bucket.

**Cost.** Quick reads wait out a stall of the bucket if the peers that are asked have just died.
