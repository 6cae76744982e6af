# refused_fork_applies: a fork that had got 409 or 404 took effect later

**Status:** fixed. **Kind:** wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A copy that lay in a frozen node brought back a target that had been deleted since, or copied a source that had been made since.

**Cause.** As in [quota_refusal_applies](quota_refusal_applies.md). The 404 did not even reach the target's owner.

**Fix.** The owner holds a replacement's key from its look for a record until its swap has ended, and binds the key to any final refusal. What the node that took a keyed import or fork refuses by itself (a missing source, a bad file, a quarantine) goes to the owner as `AdminOp::Refuse`, which binds the key, or answers that an earlier copy was applied.

**Test.** `no_copy_of_a_refused_fork_applies`, in the simulator's `repeats.rs`. In seeded runs the pair's client now abandons forks, deletes beside them, and delivers late copies of those that were refused; the break `ARefusalBindsNoKey` undoes the fix.

**Cost.** A keyed fork or import that is refused wakes its target and uses up a `txid` there. An unused name gets a record that stands for no database. Peers have one more message.

**Attacked.** By reading. A copy that waits for the key while another is swapped in finds no record in the old epoch, but can neither bind a refusal nor get a pin there, since that is closed. A damaged target answers `DAMAGED`, which claims nothing for other copies. The record of a refusal on an unused name is as small as that of a deletion there, which any writer could make before. `FILE_TOO_LARGE` during an upload binds nothing, which is sound while all nodes have one limit.
