# bucket_reader_becomes_a_node: reading the bucket was enough to pass for a node

**Status:** fixed. **Kind:** security. **Found by** a review of the limits that the manual admitted.

**How it showed.** The secret lies in `fleet`, and was the only proof between peers. With a route to the peer port, a reader could write every database. With any token for a database, it could also sign a baton for another caller's open transaction, if it knew the stream's id.

**Cause.** One shared secret stood for the right to write.

**Fix.** Each process proves [a key that it has written to the bucket](../peer-keys.md). A held stream remembers its caller.

**Test.** `a_peer_is_answered_only_once_it_has_written_to_the_bucket`, `a_baton_signed_with_the_buckets_secret_reaches_no_other_callers_transaction`, and `tests/repro/bucket_reader_becomes_a_node.py`.

**Cost.** One more write before each term, and an empty object that stays. One listing for each node when members join. Two more exchanges in each peer connection's greeting.

**The end.** A peer with no key is always refused, since nodes now care for only [one old release](../one-old-release.md). The first test above also plants an open term with no registration. The script went with its subject.
