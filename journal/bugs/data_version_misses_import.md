# data_version_misses_import: data_version stayed the same across an import that changed every row

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A stream read the pragma, another file with as many commits was imported, and the stream read the same value.

**Cause.** The value came from the change counter in the file's header, which an import or a fork brings along and a deletion starts again.

**Fix.** The engine is told which transaction last replaced the database, and adds a hash of that number. The value has 31 bits, so two states can still meet by
a chance of about one in two billion.

**Test.** `data_version_moves_when_the_database_is_replaced_by_one_with_as_many_changes` in `crates/engine/tests/engine/sharing.rs`, which fails without the
hash.

**Cost.** None.

**Attacked.** By reading only. Nothing was found.
