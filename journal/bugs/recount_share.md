# recount_share: a tenant's deletions escaped its share of the bucket

**Status:** fixed. **Kind:** fairness between tenants. **Found by** the review of `b536d18`.

**How it showed.** A tenant with a quota deleted 3,000 unused names, and another tenant's wakes were refused.

**Cause.** The recount after each deletion was charged to a tenant named after the database, so each had a share of its own.

**Fix.** It is charged to the quota's tenant.

**Test.** `a_tenants_deletions_are_recounted_within_its_own_share_of_the_bucket`.

**Cost.** A recount waits behind its tenant's other requests.
