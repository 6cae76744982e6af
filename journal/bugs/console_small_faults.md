# console_small_faults: a false database, rows shown twice, and tables that could not be browsed

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** `read-buffers` was among the heaviest databases. Paging back from Last repeated rows. Invalid UTF-8, or over 1,000 columns, gave an error.

**Cause.** The account for connections had a name that a tenant can have too. The first page was always whole. A preview took two columns for each, and took text as text.

**Fix.** That account has an internal name, and the console leaves those out. The page before one that starts within the first 50 rows is short. A preview takes one column, of bytes; invalid ones are shown as U+FFFD.

**Test.** `paging back shows each row once, and neither bad text nor many columns hide a table` and `the fleet's own accounts are not among the heaviest databases`, in `tests/console`.

**Cost.** In `/fleet?load` that account is now `.read-buffers`.
