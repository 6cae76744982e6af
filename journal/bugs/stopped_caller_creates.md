# stopped_caller_creates: a request that its owner refused for its token had created the database

**Status:** fixed. **Kind:** security. **Found by** an attack on the fix of [revoked_admin](revoked_admin.md).

**How it showed.** A node that had not yet lost a key forwarded a request for an unused name. The owner, which had, answered 401, and the name had a record all the same.

**Cause.** The owner judged the caller only after the wake, and after it had looked for a repeat's reply.

**Fix.** It also does so as it admits the call, for SQL and for replacements alike.

**Test.** The simulator's `an_owner_creates_no_database_for_a_caller_that_it_knows_to_be_stopped`, which failed before.

**Cost.** One more look-up for each call. A wake that is already under way when the news comes still ends, and leaves an empty database.

**Attacked.** By reading. The check now comes before the look for a repeat's reply, but a node whose earlier attempt is in doubt passes on no refusal, so no committed write is called refused.
