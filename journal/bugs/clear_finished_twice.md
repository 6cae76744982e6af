# clear_finished_twice: two callers that both finished one clear of a session could erase a turn between them

**Status:** fixed. **Kind:** lost data. **Found by** reading, while [the fence](../unseen-items.md) was written, and reproduced by a tester.

**How it showed.** A clear stalled between its fence and its deletion. Another worker deleted the database, and added a turn. The first deletion then took that turn.
We had thought that it needed another caller and a long stall. It needed neither, since a new session object clears under a key of its own.

**Cause.** The check and the deletion were two requests, and only a shared idempotency key tied them together.

**Fix.** `DELETE /db/NAME/txid/N` deletes only at that `txid`. The owner compares it under the lock that commits take, as it closes the database. The fence has gone.

**Tests.** `test_a_turn_that_is_added_between_the_requests_of_a_clear_is_kept`, which lost the turn before, and `a_deletion_at_a_txid_takes_no_later_write`.

**Attacked.** Eight sessions each had two workers that added and two that cleared, while a node was killed. Of 2,130 turns, 1,711 clears took none that they had not seen.
In a fleet with one older node, that node answered 404. With it as the owner, a new node answered 503 after 19 s. Neither deleted anything.

**Cost.** A used object's clear takes three requests, and works only once every node has been upgraded.
