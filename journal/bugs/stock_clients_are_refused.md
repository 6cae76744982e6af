# stock_clients_are_refused: a lone `BEGIN`, savepoint, TEMP table or setting fails with a stock client

**Status:** open. **Kind:** other broken promise. **Found by** the review of `f8073616`.

**How it showed.** Such a statement works on a local file, and gets `STATEMENT_WITHOUT_EFFECT` here. So does SQLAlchemy's `begin_nested()` before a write.

**Cause.** The client closes its stream with the statement. The refusal is [what prevents a loss](forgotten_state.md), so a fix must make the state outlast that close.

**What was tried.** A proxy before a real node took the close out of each pipeline, and offered the live stream back in three ways. Python's `libsql` 0.1.11 sent `SAVEPOINT` and `RELEASE`, and `@libsql/client` 0.18 made and read a TEMP table.

| the reply had | Python | JavaScript |
|---|---|---|
| the baton | discards it | discards it |
| the baton in the query of a relative `base_url` | fails its next request | forgets it with the stream |
| the same in an absolute `base_url` | **works** | forgets it with the stream |

The last was not built. A node would have to know the URL by which its client reaches it. Behind a proxy that ends TLS or adds a path it does not, and a wrong guess would send the client's token in the clear, or to another place.

**Test.** `test_a_lone_savepoint_outlasts_its_statement` in `tests/clients` is expected to fail.
