# stock_python_drops_errors: Python's `libsql` discards the errors of `Connection.executescript`

**Status:** guarded; the last section says how. **Kind:** lost data. **Found by** the review of `f8073616`.

**How it showed.** A script that was refused looks saved.

**Cause.** That method throws away the result of its request.

**The first attempt.** A mock server answered version 0.1.11 with 400, 401, 500, a closed connection, and an error for the whole batch. Each time the call returned as if it had succeeded.

A reply that kept the closed stream alive, with a baton that the server then refused, did make a later statement fail. But `commit()` still succeeded, as it sends nothing, and a program may end there.
It would also fail the next statement of a program that has seen the error, through `Cursor.executescript`.

**Test.** `test_executescript_raises_a_scripts_error` in `tests/clients` is expected to fail.

## A partial fix

The client's source shows two things that the first attempt missed. The method discards errors on a local file too, so only an error that a file would not give changes what a program stores.
And the client names itself in a header, so other users of the Rust client need not pay for a fix.

After such an error in a script, an open transaction is now lost, so `commit()` raises. Outside a transaction the close fails, which makes the client keep a baton, and that baton fails the next statement once with `SCRIPT_FAILED`.
A script is never refused for it, or a program that repeats `Cursor.executescript` could never succeed.

**Tests.** `test_the_statement_after_a_refused_script_fails_once` and `test_a_transaction_does_not_commit_without_its_refused_script`, which fail on `76f49bab`.

**Cost.** A program that has seen such an error through `Cursor.executescript` gets the second error too.

**What is left.** Nothing tells a program of a script outside a transaction that only `commit()` or another script follows, or of an error behind a script's `COMMIT` of an earlier transaction.
Nor of a script that is refused whole, as with 429, that the client refuses itself, or that reaches no node. No node can act on the last two.

To answer `get_autocommit` with false would make `commit()` send a request. It was ruled out by reading: the client takes that answer only if its close succeeds, and then drops its baton.
It would send no `BEGIN` before its next `INSERT ... RETURNING`, which would commit alone, and which no node could tell from one that is meant to.

## A wrapper

`roost.libsql.connect` takes the same arguments, and its connection's `executescript` goes through a cursor, which raises. `clients/python/tests/test_libsql.py` has a script that fails and one that reaches no node.

**Why no node can do the rest.** If the connection is refused, no byte reaches any node, and the stock method returns as it does after a success. The program's state is then the same as if the script had been saved, whatever a node would have done.
It has not been reported to the client's makers.
