# backup_voids_quarantine: a restored fleet ran SQL that it showed as held

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** `roost quarantine list` showed the hold, and the statement got 200.

**Cause.** Holds name SQL by a hash that was seeded from the fleet's secret. A backup has another secret, and so has a fleet that replaces its own.

**Fix.** The seed is stored in [`settings`](../fleet-settings.md), which a backup copies. It begins as what the secret gave, so existing holds stay good. An earlier backup gains it at its next run.

**Test.** `the_manuals_way_to_replace_the_secret_keeps_data_quarantine_and_backups`, and `tests/repro/backup_voids_quarantine.py`.

**Cost.** None.
