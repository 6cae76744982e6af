# refused_write_creates: a write that its quota refused created the database

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A tenant with a quota wrote to a name outside it and got 403. The database was listed all the same, and no quota counted it.

**Cause.** A new record stood for no database only if a quota covered its name, and not if its creator had a quota elsewhere.

**Fix.** The wake asks the same function as a commit does whether any quota has a say. It asks about the tenant that creates the database, which need
not be the one that began the wake.

**Test.** `a_tenant_with_a_quota_creates_no_database_outside_it`.

**Cost.** None.

**Attacked.** By reading, with nothing found.
