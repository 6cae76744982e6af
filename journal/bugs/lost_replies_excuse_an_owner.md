# lost_replies_excuse_an_owner: an owner that was cut off from the bucket was not replaced while the bucket lost replies

**Status:** fixed. **Kind:** broken promise (P5). **Found by** whoever read the record of the last check of the promises.

**How it shows.** A node was cut off from the bucket while the whole bucket lost three replies in ten. It was neither sealed nor handed over, and its databases took no write until the cut had healed, though the rest of the fleet went on committing.
With a cut of 40 s they waited 40 to 42 s, on `b4674ab` and on `001e154`. With no lost replies they waited 7 s. Nothing was lost.

**Cause.** Lost replies failed the peers' [trials](../../docs/internals/design.md#gray-failures) too, which excused the owner's silence as a fault of the whole bucket.

**Fix.** Silence is measured by [the watcher's own progress](../progress-clock.md), and a failed trial excuses only a log whose ring is full. The same cut now costs 13.5 s.

**Test.** `an_owner_that_is_cut_off_is_replaced_though_the_bucket_loses_replies`, in the simulator's `failover.rs`, failed before.
The lab's `tests/faults/lost-replies-cut.toml` plays it on real nodes. The check of the promises once missed it, and [now counts such a wait](../stores-in-the-lab.md#p5-when-replies-are-lost).

**What is left.** An owner of an earlier build still says that it is excused, and is believed.
