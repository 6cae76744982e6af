# stock_python_drops_errors: Python's `libsql` discards the errors of `Connection.executescript`

**Status:** open, in the client. **Kind:** lost data. **Found by** the review of `f8073616`.

**How it showed.** A script that was refused looks saved.

**Cause.** That method throws away the result of its request.

**Fix.** None was found. A mock server answered version 0.1.11 with 400, 401, 500, a closed connection, and an error for the whole batch. Each time the call returned as if it had succeeded.

A reply that kept the closed stream alive, with a baton that the server then refused, did make a later statement fail. But `commit()` still succeeded, as it sends nothing, and a program may end there.
It would also fail the next statement of a program that has seen the error, through `Cursor.executescript`.

**Test.** `test_executescript_raises_a_scripts_error` in `tests/clients` is expected to fail.

**Cost.** None.
