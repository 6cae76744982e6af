# clear_finished_twice: two callers that both finish one clear of a session can erase a turn between them

**Status:** open. **Kind:** lost data. **Found by** reading, while [the fence](../unseen-items.md) was written. It has not been reproduced.

**How it would show.** A clear stalls or dies between its fence and its deletion. After 3 s a worker whose token has another `sub` or `tenant` deletes the database itself, and adds a turn.
A deletion that is still on its way, the first worker's or a third's, then takes that turn.

**Cause.** All send the deletion under one idempotency key, but a key binds only one caller.

**Fix to try.** Let `DELETE /db/NAME` take a condition, such as the `txid`. The fence then goes too.
