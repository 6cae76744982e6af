# removed_key: a token whose key was removed still finished an import and an export

**Status:** fixed. **Kind:** security, lost data. **Found by** the review of `b536d18`.

**How it showed.** An upload that began under a stolen key replaced the database 35 s after the key had been removed.

**Cause.** The checks that followed a request's arrival asked the rules, and not the keys.

**Fix.** The check of [revoked_admin](revoked_admin.md) also asks whether the token's key has been removed. Expiry is still judged on arrival alone. An owner refuses only keys that it has had and lost, since one that it does not know may be new.
A WebSocket is checked before it is given rows from a cursor, which needs no call.

**Test.** `no_route_finishes_a_request_whose_key_was_removed_before_its_body_came`.

**Cost.** A node whose file of keys is emptied by mistake now also refuses the writes that its peers forward to it.

**Attacked.** An owner that has started since the key was removed takes it for a new one, so a write that waited out a failover committed there. The router now judges the caller before each attempt
(`a_write_that_waits_out_a_failover_does_not_commit_once_its_key_is_removed`). By reading, an owner that has not yet been given a new key refuses nothing. Its Rust tests fail with the fix undone.
