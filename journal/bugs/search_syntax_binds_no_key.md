# search_syntax_binds_no_key: a write whose search failed with "syntax error" bound no key

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of SQL and streams.

**How it showed.** A keyed `DELETE` took its search from a table, and failed since that named a column `"syntax error"`. Once the table had changed, a copy under the same key deleted rows.

**Cause.** The message's ending made it pass for an error in the SQL's own syntax, which no copy could get past.

**Fix.** A statement that has compiled has no such error, and only the parser's own form of message counts as one.

**Test.** `a_write_whose_data_has_a_syntax_error_binds_its_key`, in the engine's `copies.rs`.

**Cost.** None.

**What failed.** The first half alone. The attack on it did the same with a script, and with a missing table of that name.

The same report noted that a pattern of `LIKE` may have only 4,096 bytes, which keeps it within a fiber's stack. That limit is not new, but was in no document. It is now in docs/api.md.
