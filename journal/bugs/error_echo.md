# error_echo: unread errors that quoted their requests filled a node

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** Requests of 8 MiB got errors of 56 MB, which were charged to nobody.

**Cause.** Serde quotes a misplaced string whole, with escapes, and messages had no limit.

**Fix.** Every message is cut to 1 KiB. The long one is not built either: a body with long strings is first parsed with short ones in their place, over HTTP and on WebSockets. The bodies of forks and rules may have 64 KiB. An unsent error is charged to its tenant or its connection.

**Test.** `an_error_does_not_send_a_long_request_back` and `a_long_string_is_read_in_its_place_and_not_quoted_out_of_it`.

**Cost.** A body of over 64 KiB is scanned once more. The column in its error does not count its long strings.

**Attacked.** By reading, for long strings as keys, as numbers and with broken escapes. Nothing was found. The test of the stand-in fails with that undone.
