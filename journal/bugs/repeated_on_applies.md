# repeated_on_applies: a repeat of a keyed `ON` ended a later `OFF`

**Status:** fixed. **Kind:** lost data. **Found by** the review of `f8073616`.

**How it showed.** The next `DELETE` cascaded.

**Cause.** The request counted as a read, and so bound no key.

**Fix.** A request that sets `foreign_keys` counts as one that tried to write.

**Test.** `tests/repro/repeated_on_applies.py` and `foreign_keys_differential.py`.

**Cost.** With a key, such a request costs a commit.
