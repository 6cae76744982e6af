# damaged_ledger: a tenant whose ledger was damaged could never grow or restore a database again

**Status:** fixed. **Kind:** hang. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** A dead node's term record was removed. It had owned a database and its tenant's ledger. The import of that database's backup got `DAMAGED` for good.

**Cause.** An import asks the ledger, which is a database under a name that no request can delete or replace. Setting the quota again found the same ledger.

**Fix.** An operator's recount deletes a ledger that answers `DAMAGED`, and the error says so. Nothing else does, since the tenant has too much room until the recount ends.

**Test.** `a_database_under_a_quota_is_restored_and_deleted_though_several_objects_are_damaged`, seen to fail without the fix.

**Cost.** None on a sound bucket.

**Attacked.** Damage that is first met on a later page of a recount gives the error that says to begin again, and the count is then true: `a_recount_that_finds_the_ledger_damaged_on_a_later_page_has_to_begin_again`.
