# upgrade_of_restored_fleet_refuses_tokens: upgrading a fleet that an earlier release restored refuses its tokens

**Status:** open. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** This release wrote a backup, and nodes of `f8073616` served from it. Once they were upgraded, a token made after the restore got 401.

**Cause.** Earlier releases ignore `settings`, so the first upgraded node takes its own start for the restore.

**What a fix needs.** The time of the first term that began in the restored bucket. None has been tried; too early a time would revive revoked tokens.

**Test.** `tests/repro/upgrade_of_restored_fleet_refuses_tokens.py`, which is expected to fail.

**Until then.** Repeat the revocations made since the backup, and run `roost fleet set --accept-earlier-tokens`.
