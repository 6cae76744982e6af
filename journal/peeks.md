# A read is witnessed by a peek at the log

A default read [waited for a log segment](witnessed-reads.md), so it took as long as a commit, and an interactive transaction twice that. Those transactions [set the main job's p99](cost-of-witnessed-reads.md).
A read of the bucket costs a twelfth of a write, has a budget of its own, and on S3 a 304 is reported to take 10 ms.

## What to read

| | |
|---|---|
| The term's record, which a seal swaps first | The plan, and it is **not safe**. A [fence without the record](../docs/internals/design.md#whole-databases) never touches the record. If an operator puts it back, as the manual advises, it has its old ETag and says *open*, while the term's databases may have been deleted. The model finds that as `PeekAtTheRecord`. A fence that wrote the record would not help, since putting it back undoes that, and `aa27ec44` writes none. |
| The record and a cell | Safe, but the record adds nothing. |
| **The cell of a slot that the log may use, on its announced version** | That is the condition of the segment's own swap, so it is a dry run of the old witness. Whatever refuses the segment changes the answer. No sealer need know of it, and the format is the same. |

The slot is the last of the window, since the log's own segment would spoil an earlier one.

The model (`fence.rs`, `read_leases`) catches six ways to get it wrong: the record; a version that was not announced, which a sealer that cannot read the cell leaves alone; a cache; a peek that was already in flight; a slot past the window; and one past the ring.

The simulator's usual storm caught none of three deliberate bugs in some hundreds of seeds, since it seldom has a read at the moment when a replaced owner wakes. So `--pauses` has nothing else. Each bug fails at least 63 of its first 64 seeds, and none fails without one.

The storm did show that a peek proves less than a segment. An owner that wakes from a hidden pause, and has not been sealed, now answers before its log has landed anything. The answer is fresh, but the check of P3 took "no segment for a lease" to mean "cut off". In runs where a clock has stopped, it now counts a peek too.

**Caches.** A write passes every cache, and a read may not. Roost assumes that reads see every finished write, and a read of a sleeper rests on that already. But caches that ignore `Cache-Control` [have been met](bugs/bad_copy_called_damage.md), so each peek has a URL of its own, and is never sent without.
A 304 counts only if it names the ETag, so a proxy's or a careless store's does not. On a store that refuses either, peeks fail, grow as rare as one in 30 s, and segments are the witnesses as before.
A cache that ignores the query too, and keeps good copies, would now give stale reads of awake databases as well as of sleepers.

## How many

A model with even beats, independent `cloud` delays and 6 ms for each request's way. On `steady` a node has 21 segments a second, and 7% of its commits are transactions.

| peeks a second | 0 | 25 | **35** | 63 | 150 |
|---|---|---|---|---|---|
| read p50; p99 | 130; 234 | 109; 178 | **105; 166** | 97; 146 | 87; 122 |
| commit p99 | 328 | 300 | **294** | 284 | 273 |

35 is what the node's 69 reads leave. On `s3` they give a read 31 ms and a commit p99 of 210. A large node has 125 segments a second, 4.6% transactions and reads to spare. With 10 ms for each request's way:

| peeks a second | 0 | 250 | **375** | 500 | 1,000 |
|---|---|---|---|---|---|
| commit p99 | 219 | 204 | **201** | 200 | 196 |

So peeks go at three times the log's pace. That follows the load, `--commit-target` and a failover with no rule of its own, and bounds their bill at a quarter of the log's.
A lone read gets copies by [the same replay](pace-by-latency.md) as a commit, at a twelfth of the price.

At first a peek went only for a request that had reached the gate. Behind a queue for the CPU they then left once in each queue's time, so no read's wait overlapped its turn, and an overloaded owner in the simulator stood idle for a tenth of the time.
Now they keep their beat for whatever has arrived, as long as anything waits.

Every landing used to wake every waiting read, about 50,000 wakes a second on a large node, and peeks would have doubled that. Reads now wait in cohorts, by the witnesses that they need.
