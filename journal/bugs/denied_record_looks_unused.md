# denied_record_looks_unused: a database that the store denied was said not to exist

**Status:** fixed; open if the store hides the record from listings too. **Kind:** wrong answer.

**How it showed.** While the store answered NoSuchKey for a record and its marker, a describe, an export and a fork got 404.

**Cause.** A request that creates nothing makes no conditional write, which is what corrects the mistake for the others.

**Fix.** `marker::confirm_unused` lists the record's directory before any such request, a read-only token's SQL included, is told that there is no
database. If the record is listed the request is tried again, and ends with 503. A store that also hides the key from listings leaves no evidence that
a read can find.

**Test.** `a_database_that_the_bucket_denies_but_lists_is_not_called_missing`.

**Cost.** One listing, and its round trip, for each 404 on a name that was never used.

**Attacked.** By reading, with nothing found.
