# fleet_version_not_raised: an earlier build starts on a bucket that holds objects which it cannot read

**Status:** open. **Kind:** availability, in a mixed fleet or after a rollback.

**How it showed.** With nodes of `19f6f64` beside a node that had [borrowed commits](failover_moves_commits_twice.md), or in its place, a sound database answered `DAMAGED`, saying to upgrade the node.
That lasted until a later build made its checkpoint. Nothing was written over or lost.

**Cause.** A record that borrows and the seal of [a fence](owner_taken_for_gone.md) are of version 3, while `fleet` stays at 2. [The rule](../../docs/formats.md#versions) is that `fleet` is raised first, which keeps earlier builds from starting.

**Why it is open.** No fix has been built. To raise `fleet` at the first such write would keep out the earlier nodes that start later, but not those that are running, and would rule out a rollback for good.
The whole fix is to read a `fleet` of 2 or 3, to make new ones 3, to have a command that raises it once no earlier node runs, and neither to borrow nor to write a fence's seals until then.
A fleet that had not been raised would have the slow failover again, and would have to refuse the deletions that need such a fence.

**Test.** `no_record_is_of_a_later_version_than_its_fleet`, in the simulator's `borrowing.rs`, is expected to fail.
