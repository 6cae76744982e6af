# forgotten_state: a BEGIN, a TEMP table or a setting succeeded although the same pipeline's close dropped it

**Status:** fixed. **Kind:** lost data. **Found by** the review of `d96828e8`.

**How it showed.** `BEGIN`, `DELETE` and `ROLLBACK`, sent one at a time by a stock client, emptied the table. With npm's `libsql`, half of a transfer committed.
After a failed `commit()`, Python's client believed that its transaction was open, sent no `BEGIN`, and could not roll back.

**Cause.** Stock clients add a close to most statements. The reply described the stream as it was before that close.

**Fix.** The statement fails with `STATEMENT_WITHOUT_EFFECT`, and `get_autocommit` describes what the close leaves. See [dropped-state](../dropped-state.md).

**Tests.** `forgotten_state.py`; the engine's `unkept.rs`; the real clients in `tests/clients`.

**Cost.** A script that left a transaction open as a dry run must end with `ROLLBACK`. A socket's lone `BEGIN` costs one more round trip to its client.

**What is left.** These send the same bytes as a harmless habit, so the server cannot tell them apart.

- A program that catches `STATEMENT_WITHOUT_EFFECT` inside its transaction and goes on has its later writes commit by themselves.
- A setting or a TEMP trigger from an earlier pipeline, as in an interactive transaction, is dropped silently with the `COMMIT`.
  `a_setting_of_a_transaction_outlasts_its_commit_or_fails_it` is expected to fail. To fail that `COMMIT` would stop every program that keeps a setting inside one transaction, as the manual advises.

A read in a `sequence` no longer counts as a use of its transaction, since nobody gets its rows. So the script `BEGIN; SELECT 1` fails (`a_read_uses_its_transaction_only_if_its_client_gets_the_rows`).

One harmless script is refused: a TEMP table that is only inserted into, so that its `CHECK` asserts something. It must end with a `DROP`.
