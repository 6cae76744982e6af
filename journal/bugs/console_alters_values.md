# console_alters_values: the console showed other values than were stored

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** 1.0 was shown as 1, -0.0 as 0, a text up to its NUL, and a blob only by its size.

**Cause.** Floats went through JavaScript's numbers, and previews through SQLite's `substr`, which stops at a NUL.

**Fix.** A float keeps the node's digits. Previews take bytes, control characters are escaped, and blobs are in hexadecimal.

**Test.** `values are shown as the command prints them, in a result and in a table`, in `tests/console`.

**Cost.** A page of long texts is a larger reply.
