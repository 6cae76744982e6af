# replay_exceeds_small_node: a replay needs three times its size, whatever the node has

**Status:** fixed for memory; such a successor can still be late. **Kind:** other. **Found by** trying other forms of [replay_outgrows_node](replay_outgrows_node.md).

**How it shows.** A node of 16 GiB is killed just after two commits of 50 MB to one database. A successor of 256 MiB holds 390. An equal node could not have left that much uncheckpointed.

A node that inherits several times its memory in all keeps to its limit, but is slow, since its replays take turns. On a busy machine, 40 databases of 6 MB took a node of 256 MiB 47 s, and eight of 45 MB took one of 512 MiB 27 s.

**Cause.** One database's commits are replayed whole: as pages, as history, and as the object that is being written.

**Fix.** Dropping copies took it from seven times to about three. Now commits that would need more than the node's whole ledger are replayed in slices of a quarter of it (`timeline/slices.rs`). Each is spilled before the next is read,
and reads back from the earlier ones the pages that it changes in part. One swap then releases the database, just as a sweep would, and the wake claims a sleeper. That left the claim, and the format, as they were. The script's successor holds 199 MiB of its 256, where it held 455.

**Test.** `tests/repro/replay_exceeds_small_node.py`, and `commits_that_are_too_large_for_a_successor_or_a_sweep_are_replayed_in_slices` in the simulator's `memory.rs`.

**Cost.** Such a takeover takes about seven round trips for each slice, and a search for orphans afterwards.

**What is left.** A single commit is not sliced, and needs three times its size. Deleting or replacing a database whose layers are damaged still replays its commits whole.
`a_successor_replays_such_commits_in_time_on_a_bucket_of_half_a_second`, in `memory.rs`, shows that a successor is late, and is expected to fail. The simulator cannot see memory that is not charged, so it shows neither of the other two.
