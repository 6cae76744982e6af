# upgrade_of_restored_fleet_refuses_tokens: upgrading a fleet that an earlier release restored refused its tokens

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** This release wrote a backup, and nodes of `f8073616` served from it. Once they were upgraded, a token made after the restore got 401.

**Cause.** Earlier releases ignore `settings`, so the first upgraded node took its own start for the restore.

**Fix.** A prefix that has terms and no registered key has been served by an earlier release. Its upgrade changes neither its lineage nor which tokens it accepts. Refusing those from before its first term was rejected: they have worked ever since, so a rolling upgrade would have cut their holders off.

**Test.** `tests/repro/upgrade_of_restored_fleet_refuses_tokens.py`.

**Cost.** Such a fleet relies on its operator having repeated the revocations, as that release's manual says.
