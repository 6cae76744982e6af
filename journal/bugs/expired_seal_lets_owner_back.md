# expired_seal_lets_owner_back: a replaced owner acknowledged writes once its seals had expired

**Status:** fixed, by [placeholders](../placeholders.md). What follows is the story before those. **Kind:** lost data. **Found by** the review of `f8073616`, among the limits that the manual admitted.

**How it showed.** In the simulator an owner was frozen, sealed and swept, and its seals were removed. When it thawed, its next segment landed, and it acknowledged a write that nobody would read.

**Cause.** A holder looks at its term's record only if a cell held something other than it had announced. That covers a removed seal once the ring has gone round. In the first round it expects empty cells.

**Fix.** A segment also counts only after such a look if the newest one that counted was sent over a lease ago. Every seal is younger than that segment, so a seal that is older than a lease is no longer needed to stop this owner. A lifecycle rule takes a day at least.

Running nodes also ask for the bucket's lifecycle rules, after 15 s and in the end every minute. One that finds a rule over the fleet's objects drains and exits, as it does when it learns of one late in its start.

**Test.** `a_replaced_owner_acknowledges_nothing_though_its_seals_have_expired` and `a_running_node_leaves_a_bucket_that_is_given_an_expiry`. Both failed before.

**Cost.** One more round trip for the first commits after a log has been silent for a lease. If the bucket denies the term's record just then, the node begins a new term. Four reads a minute for each node. A rule that is added by mistake now stops the whole fleet within about a minute.

**What is left.** An owner whose clock stood still for the whole pause, in its log's first round, knows of no silence. It acknowledges until its next renewal is refused, which takes up to 4 s. So does one whose seals are removed by hand within a lease.
`nor_if_its_clock_has_not_counted_the_pause` is expected to fail.

**What failed.** Without a clock, a holder can tell a removed seal from an unused cell only by reading its term's record after every write to an empty cell. That was built, and run in the simulator with round trips of 100 ms.
Every commit and default read of a node's first 512 segments took a round trip more: commits 221 ms, and a wake with its first commit 400 in place of 300. Five of the 29 scenarios of cost and failover failed, so it was taken out.
Every deploy would double the fleet's latency, against a fault that needs a stopped clock and a foreign deletion together.
