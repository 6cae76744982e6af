# fleet_version_not_raised: an earlier build started on a bucket that held objects which it could not read

**Status:** fixed. **Kind:** availability, in a mixed fleet or after a rollback. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** With nodes of `19f6f64` beside a node that had [borrowed commits](failover_moves_commits_twice.md), or in its place, a sound database answered `DAMAGED`, saying to upgrade the node.
That lasted until a later build made its checkpoint. Nothing was written over or lost.

**Cause.** A record that borrows and the seal of [a fence](owner_taken_for_gone.md) are of version 3, while `fleet` stayed at 2. [The rule](../../docs/internals/formats.md#versions) is that `fleet` is raised first, which keeps earlier builds from starting.

**Fix.** A node runs in a fleet of version 2 or 3, creates one of 3, and neither borrows nor writes a fence's seals while `fleet` is of 2. `roost upgrade` raises it with one swap, and running nodes
find that out when they next need to. The command refuses while an earlier build has an open term, which it tells by that term's empty mark in `members/`.
What `001e154` wrote of version 3 in a fleet of 2 is still read, and the next claim of such a database writes a record of version 2.

**Test.** `no_record_is_of_a_later_version_than_its_fleet`, `no_claim_borrows_until_its_fleet_is_upgraded_which_running_nodes_notice` and `what_was_borrowed_before_an_upgrade_is_taken_in_by_the_next_claim` in the simulator's `borrowing.rs`,
`no_log_is_fenced_without_its_record_until_its_fleet_is_upgraded` in its `garbling.rs`, and `a_fleet_of_the_earlier_format_serves_and_is_upgraded_once_no_earlier_node_has_a_term` among the fleet's tests.

With real nodes of this build and of `001e154`, in a fleet that the latter had created, each took over 1.5 MB of slow commits from the other, and this build's claims wrote version 2.
The command refused while the earlier node ran. After it, a node that had not restarted borrowed, and the earlier build refused to start. No row was lost.

**Cost.**

- *Format.* `fleet` has a version 3, with the same body, and a member's mark has one byte. No earlier build starts in a new fleet or an upgraded one, not even `001e154`, which could read it all.
- *A step for the operator.* Until it is taken, a fleet that `001e154` ran loses two things that it had. A failover on a narrow link writes its commits again, so 14 MB at 1.25 MB/s is back in 25 s and not 12, and misses P5.
  And a term whose record is lost is not fenced: a deletion or an import of its databases is refused, with the command's name, and deleted data stays in its segments. Nodes warn as they start.
- *Speed.* Until then, one more small read for each claim that would have borrowed.

The command cannot see an earlier process that has no open term, because it is frozen or cut off. If that joins after the upgrade, it answers `DAMAGED` for a borrowing record as before, and writes over nothing.

**What was rejected.** Nodes could raise `fleet` themselves, when they first need to and no earlier build has an open term. But the failover that needs it is often that of the last earlier node,
which is only frozen, and joins again without reading `fleet`. It would also rule out a rollback at a moment that nobody chose.
