# Going on without the disk

**Problem.** When the cache's disk hung, reads and checkpoints waited for it without bound, and the node stayed ready. File operations also shared 16 blocking threads
with name look-ups, so the hung disk took DNS with it. A log on a full pipe was worse: the first thread to write held the lock on standard error, and the rest queued behind it.

**Options.** Only the last was built.

| | why not |
|---|---|
| Hand the node's databases to its peers | A takeover for the loss of a cache, and no help if all the disks share the fault. |
| A time limit alone, or racing each read with the bucket | A scan reads ahead only what it believes is not on the disk. It would pay the limit and a round trip for each of 160 chunks in 40 MB. |
| A probe in the background decides | The page cache answers a probe on a disk that cannot serve a cold read. |
| **A time limit and a circuit breaker, with real operations as trials** | An open breaker makes the disk look empty, and scans already handle that. |

Slowness is judged by time wasted, in a leaky bucket, because a disk that answers half of its reads from the page cache is never slow many times in a row. An operation
counts as slow only if it is unfinished when its timer is noticed, so a busy request thread does not accuse the disk.

**Measured**, on real processes with `quick` builds, one run each, on a machine with a load of 50 to 65 on 32 cores:

- A scan of 40 MB with the owner's disk hung was answered in 1 s.
- `grey`'s load with only its hung disk (45 s, one node of eight; 40 + 75 s): the longest wait was 1.8 s, and nobody was sealed. That node's breakers opened once and closed
  once, within half a second of the disk's return. The other seven nodes' never opened.
- A node whose disk hung while it was being opened was ready after 2.1 s, and stopped at once on SIGTERM.

**Wrong guesses.**

- At first four failures opened the breaker. In the simulator a full disk took 16 MB of commits without opening it, since a checkpoint stops at its first failed write. Now one does.
- A scan that reads ahead never touches the disk, so it never made the trial, and a recovered disk stayed unused. The disk now looks usable whenever a trial is due, and a trial is
  given up after 25 ms, so that a hung one costs the scan little.
- A queued write first owned its bytes, which are a slice of a whole layer. Each trial on a hung disk would have kept megabytes. Now the caller owns them until the write begins.

**The log** has a queue and a thread of its own. Panics go through it too, or a node with a broken invariant could block before it aborts.

**Left open.** An import of more than memory holds needs the disk, and is refused after 5 s. A disk that is full stays unwritten until space is freed, even where the
cache's file has room to overwrite. A process whose threads are stuck inside the kernel may linger after it exits, and keep its ports ([its lock no longer matters](bugs/stuck_predecessor.md)).
