# upgraded_node_expires_archives: during an upgrade, a shorter `--retain` destroyed archived history

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** An earlier node had `--retain 1h`, and the nodes upgraded first had `60s`. All 24 databases that fell asleep together lost their history within four minutes.

**Cause.** The fix of [shortest_retention_wins](shortest_retention_wins.md) held back the expiry of spans, but not that of archives.

**Fix.** Both take their date from `Cluster::date_for_expiry`, by which nothing ages while the retention is unsettled.

**Test.** `tests/repro/upgraded_node_expires_archives.py`.

**Cost.** Archives stay until the last earlier node has gone, or an operator has set the retention.
