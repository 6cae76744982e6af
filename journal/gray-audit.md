# An audit of faults that are partial, or that last

The [first audit](audit.md) kills, freezes and cuts off. Each of its faults is total, so every detector sees it. This one, by someone who wrote none of
Roost, asks what happens when only some requests fail, for longer than a failover may take. It is `tests/audit/gray.py`, and
[guarantees.md](../docs/internals/promises.md#the-audit) says how to run it.

## How it is made

- **A proxy of its own**, not the test bucket's faults. Those were written beside the fixes, so they are the ones that the fixes had in mind.
- **A fleet for each scene**, so that a failure names its scene and scenes run side by side. Each ends with every node killed and wiped, a read of every database, and `verify`.
- **Chores beside probes.** A node whose reads all fail goes on taking small writes to databases that it has open, and the first audit's check of P5 sees no gap.
  So the clients also make databases, wake cold ones and write up to 1.1 MB, and each of those must be done in 20 s.

All runs were on one machine of 32 cores with a load average of 25 to 90. In the failing scenes that ran to their end, no thread waited more than 0.11 s in a second for a core.

## What it found

On `ca5f488`:

| scene | what happened | why |
|---|---|---|
| `bulk-8-of-200-kb-at-5-mb-s-kill-owner` | Eight clients committed 200 KB each in a loop and stopped, and a node was killed. Its seal had not ended after three minutes, and the other two had sealed each other. At 20 MB/s the seal took 19 s. With the whole fleet killed, no seal had ended after 3.7 minutes even at 20 MB/s, nor with commits of 50 KB at 7. | A sealer reads up to 128 segments at once, with all their hedged copies of each commit, and other nodes soon join in. Each read then gets too little of the link to show progress in 10 s, as the test bucket sends 256 KB at a time. All are dropped, and begin again. |
| `seal-log-reads-garbled` | For 10 s reads of the log had one bit flipped, and an owner was killed. Eleven databases answered `DAMAGED` from then on, through a restart of the fleet, although the bucket was sound. | The read that confirms damage was garbled too, and a seal records damage for good. |
| `one-reads-stall-past-32-kb`, `one-writes-hang-past-1-mb`, `successor-writes-hang-past-64-kb` | Databases were down for 22 to 32 s on a node that stayed ready. | The trial of a request that hangs had 16 KB, and passed. |
| `one-static-text-with-200`, `one-reads-cut-and-mended` | Clients got 500 `DAMAGED`, and the operator was told to restore a sound object from a backup. On all nodes at once, they gave up their terms. | Only the seal checked whether the damage was the object's or the reply's. |
| `a-node-cannot-dial-nor-read` | Wakes on that node failed for as long as the fault lasted. | With no peer to ask, a node could never be found unwell. |

With another seed, each failed again on `da7f16d`. There the fleets that were stuck in a seal were still down when their runs ended, after 186 to 691 s.

No scene but the second lost an acknowledged write, and none gave a wrong answer. Among those that held: any status from 301 to 504 before or after the store was asked,
pages with 200, replies cut or trickled, writes sent twice, slow routes, narrow routes, a denied prefix, each of those on one node, on all and on a successor;
six duty cycles of stuttering; slow and hung disks; deletes denied for 200 s; commits of 900 KB to 60 MB on narrow buckets; and a node on a copy of the bucket.

The short form fails on `9353c57`, which took a proxy's replies for damage.

## After the first fixes

On `a1df532`, 19 scenes in and around those families were played once more. 13 passed. The others were not played again.

- Every seal now ends, and nothing was lost. Three scenes of eight clients and 200 KB still miss P5: 26 s for one owner at 5 MB/s, and 23 and 45 s for the whole fleet at 10 and 5 MB/s.
- The scenes of hung large requests pass, in 8 to 11 s, and so does the node that can neither dial nor read.
- After garbled reads of the log the databases come back. But while replies are garbled, cut to a matching length or replaced by plain text, clients still get `DAMAGED`, and the alarm is false. That [has since been fixed](garbled-reads.md).

On `d453456` all 214 scenes were played once, and 213 passed. The other is the whole fleet at 5 MB/s, which [still breaks P5](large-commits.md#a-second-collapse-of-uploads).

## The auditor's own mistakes

- The first proxy did not tell the bucket when a node abandoned a request, so a narrow bucket went on sending it, and every scene of large commits collapsed. Those scenes now have no proxy.
- The first load fitted in the caches, so faults of reads and of `layers/` met almost nothing. Now there are cold databases, and a check that each fault met a request.
- `a_sick_node_says_so` began with waits of 5 s, and failed on a route that was only 1.1 s slower, where a wake takes that long though no request is late. It is 10 s.
- A chore waited 30 s for its first node, so one that was sent to a node just before it lost its links failed the check. It now tries another after 8 s, as a client would.
- One scene denied packs to everyone and slowed one node. No seal can end without packs, which is a known gap, so the scene now denies deletes. The first form is played too, with P5's clock stopped during the denial, and passed its one run.
- The long form hung after its last scene, because its workers were told to die with their parent, and that was a thread of the pool's which ended first.
