# forgotten_state: a BEGIN, a TEMP table or a setting succeeded although the same pipeline's close dropped it

**Status:** fixed. **Kind:** lost data. **Found by** the review of `d96828e8`.

**How it showed.** `BEGIN`, `DELETE` and `ROLLBACK`, sent one at a time by a stock client, emptied the table. With npm's `libsql`, half of a transfer committed.
After a failed `commit()`, Python's client believed that its transaction was open, sent no `BEGIN`, and could not roll back.

**Cause.** Stock clients add a close to most statements. The reply described the stream as it was before that close.

**Fix.** The statement fails with `STATEMENT_WITHOUT_EFFECT`, and `get_autocommit` describes what the close leaves. See [dropped-state](../dropped-state.md).

**Tests.** `forgotten_state.py`; the engine's `unkept.rs`; the real clients in `tests/clients`.

**Cost.** A script that left a transaction open as a dry run must end with `ROLLBACK`. A socket's lone `BEGIN` costs one more round trip to its client.

## The second fix

Two forms were left. The first comes from libSQL's Rust client, which Python's and npm's `libsql` wrap, and which names itself in its requests.

**A program caught the error of a statement that was prepared before its `BEGIN`, and went on.** Its earlier writes were lost, and its later ones committed singly. By its source, the client drops its baton after any reply to
a pipeline with a close, but keeps it if the request fails as a whole. So that request now gets a 400 before anything runs (`request/unasked_close.rs`), and the transaction goes on.

**A setting or a TEMP trigger from an earlier pipeline was dropped silently with the `COMMIT`.** The statement before that client's close now fails while either is in force, and nothing commits.
So does the `COMMIT` of `@libsql/client`, if its transaction made that state. It is known by asking for no rows, and fails whether or not the close has come, which on a socket is a matter of timing.
Roost's own clients ask for rows, and are left alone: no local file has taught their users that a setting lasts.

**Tests.** Those that use `with_unasked_close` in `unkept.rs`, `a_setting_of_a_transaction_fails_the_javascript_clients_commit`, and both of npm's clients in `tests/clients`.

**Cost.** With a stock client, a transaction must set its setting back, or drop its TEMP trigger, before it ends.

## Limits

A setting that a statement of its own script or batch has used is dropped with that request, as the manual says.

A read in a `sequence` no longer counts as a use of its transaction, since nobody gets its rows. So the script `BEGIN; SELECT 1` fails (`a_read_uses_its_transaction_only_if_its_client_gets_the_rows`).

One harmless script is refused: a TEMP table that is only inserted into, so that its `CHECK` asserts something. It must end with a `DROP`.
