# backup_fleet_keeps_nodes_out: the advice for a lost `fleet` kept restarted nodes out

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** After `fleet` was copied from a backup, a node that restarted could not join its running peers.

**Cause.** A backup's `fleet` has another secret, and the advice left out that every node must be stopped.

**Fix.** The [advice](backup_record_silently_wins.md) is the whole procedure. Running nodes do not write their own secret back, since a frozen one would then undo `roost fleet replace-secret`.

**Test.** `tests/repro/backup_fleet_keeps_nodes_out.py`, which does what the message says.

**Cost.** None.

**Limits.** If the object is copied while nodes run, they must all be restarted.
