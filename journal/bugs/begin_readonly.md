# begin_readonly: the stock Rust client's read-only transaction always failed

**Status:** fixed. **Kind:** broken promise (stock clients work unchanged). **Found by** a tester of SQL and streams.

**How it showed.** `TransactionBehavior::ReadOnly` gave `SQL_PARSE_ERROR`.

**Cause.** That client sends libSQL's `BEGIN READONLY`. Roost knew only JavaScript's `BEGIN TRANSACTION READONLY`, which SQLite happens to parse.

**Fix.** The one is compiled as the other. This reads the text, but only so that a client can restrict its own transaction.

**Test.** `the_rust_clients_read_only_transaction_is_one_too`, in the engine's `transactions.rs`.

**Cost.** None measured. With a comment before its end it is still a syntax error.

**What failed.** Nothing.
