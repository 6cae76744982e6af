# replay_exceeds_small_node: a replay needs three times its size, whatever the node has

**Status:** open. **Kind:** other. **Found by** trying other forms of [replay_outgrows_node](replay_outgrows_node.md).

**How it shows.** A node of 16 GiB is killed just after two commits of 50 MB to one database. A successor of 256 MiB holds 390. An equal node could not have left that much uncheckpointed.

A node that inherits several times its memory in all keeps to its limit, but is slow, since its replays take turns. On a busy machine, 40 databases of 6 MB took a node of 256 MiB 47 s, and eight of 45 MB took one of 512 MiB 27 s.

**Cause.** One database's commits are replayed whole: as pages, as history, and as the object that is being written.

**Tried.** Dropping copies took it from seven times to about three. A replay in slices was designed, and not built. A later commit holds only the changed bytes of a page that an earlier one logged whole, so each slice would have to read the layers of those before it.

**Test.** `tests/repro/replay_exceeds_small_node.py`, which is expected to fail.
