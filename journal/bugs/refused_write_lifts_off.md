# refused_write_lifts_off: a refused request ended its caller's unused `OFF`

**Status:** fixed. **Kind:** lost data. **Found by** the review of `f8073616`.

**How it showed.** After a 403 for its quota, the next `DELETE` cascaded.

**Cause.** The list of unused `OFF`s had a commit of its own, before the checks that could still refuse the request's.

**Fix.** `OpenDatabase::commit` publishes the list together with the request, after one set of checks. A failover may still keep only the first of the two, so they are ordered to leave the caller on the list.

**Test.** `tests/repro/refused_write_lifts_off.py` and `foreign_keys_differential.py`.

**Cost.** A request that changes the list always makes two transactions. A failover between them may cost one more `ON`.
