# Where the time goes

## The question for many machines

The target had never been run. Its largest slice was two nodes on loopback. Before any speed work, we want to know what a commit waits for when dozens of busy nodes
forward to each other over a network, how far that is from the bucket's own limit, and what gives way first as the load grows. One machine of 32 cores carries a twelfth of the target, so it cannot say.
A quarter goes first. The whole target follows if the quarter holds.

## Method

The load is `workloads/target.toml` or a part of it, with the bucket's limits cut alike: databases of 1 MB or more, uneven traffic, default settings, 100 + 140 s, and no fault. Clients go to random nodes, so nearly every request is forwarded.
The build is `ab015441`, `--release`, with the sampling of steps. Each figure is **one run**.

The machines are virtual, with 4 GiB a core and 3 to 4 ms between them. None has over 8 cores, so the target's 24 of 16 could not be had. Their traffic goes through tunnels in user space, on their own cores.
The test bucket has as many machines as the nodes, and keeps its objects in memory. Each machine of the load checks its own databases, so a percentile is the median of theirs.

`tests/ceilings/phases.py` reads each machine's counters over the timed part. It also sums the steps of one request in 31, which an owner logs with `ROOST_LOG=info,requests=trace`.

## The table

*Peak* is the customer's 40,000 commits a second, on 24 nodes of 4 cores. *Target* is 250,000, on 96 nodes of 6.

| | peak | target |
|---|---|---|
| commits a second, of those offered | 40,447: all | 237,814 of 250,000 |
| **a commit's wait at the client, p50; p99** | **147; 374 ms** | **445 ms; 49 s** |
| the limit for that | 90; 203 ms | the same |
| the same for a commit of one request | 145; 252 ms | 441 ms; 38 s |
| its limit | 89; 126 ms | the same |
| unanswered; healthy nodes that lost their terms | 0; 0 | 854,373; 35 times, on 13 nodes |
| lost, stale or doubled | none | none, but [1,935 databases were not checked](#the-read-back) |
| **a commit's steps at its owner, p50; p99; mean of the slowest 1%, ms** | | |
| admission and parsing | 0.01; 0.4; 0.1 | 0.01; 1.2; 1.3 |
| the wake, if there is one | 0; 0.03; 54 | 0; 0.3; 21 |
| waiting for a thread | 0.01; 14; 5 | 0.01; 560; 71 |
| SQL, with any wait for pages or a transaction | 0.12; 3.7; 2.6 | 0.12; 142; 178 |
| waiting for the log to land | 127; 214; 234 | 275; 5,526; 7,376 |
| all of those | 128; 223; 295 | 297; 5,665; 7,648 |
| the rest of a plain commit's wait: two hops, and the node that forwards | 17; 29 | 144; retries |
| **the p99 at the owner, on the median node; on the node at 90%; on the last** | 210; 242; 322 ms | 2.9; 9.0; 13.6 s |
| the same for the p50 | 127; 133; 147 ms | 310; 796; 5,455 ms |
| **a node's cores: median; at 90%** | of 4 | of 6 |
| computing, in `roost` | 1.26; 1.37 | 2.45; 2.71 |
| sending: the tunnels' processes and kernel threads | 1.19; 1.26 | 1.89; 2.06 |
| taken by the host | 0.05; 0.23, and at most 1.0 | 0.14; 0.73, and at most 2.7 |
| waiting for the disk | under 0.05 | under 0.05 |
| idle | 1.46; 1.76 | 1.46; 1.88 |
| a node's CPU for a request | 530 µs | 700 µs, with the retries |
| a node sends; receives; writes to its disk, MB/s | 82; 36; 2.6 | 142; 72; 6 |
| the logs' writes a second, and all writes, of those allowed | 1,198; 2,913 of 8,960 | 4,436; 16,170 of 56,000 |
| written to the bucket for a commit | 19 KB | 19 KB |
| a bare PUT, p50; p99 | 109; 486 ms | 163; 626 ms |

**The limit** is a draw from the `cloud` bucket's latencies. A commit rides in every segment until one has landed, and each log sends 150 a second, which the allowed writes would bear. Each request adds 6 ms for the network.
In the mix, 4.6% of the commits are interactive and wait twice, and 0.2% create a database. At the 50 a second that the logs really sent, the same draw gives 107; 172 for a plain commit, and 108; 251 for the mix.
With one wait for a transaction the mix would be at 129.

### At peak, the machines wait

A commit computes for 0.2 ms, and waits for the bucket for 131. The p99 is 1.8 times its limit, and the gap has four parts:

| | ms at p99 | |
|---|---|---|
| the logs use an eighth of the allowed writes | 48 | A log sends 50 segments a second until it has 3,200 commits a second, to keep the bill down. Records take more writes than the logs do: 1,550 a second, for 400 wakes |
| segments are slower than the draw | 35 to 48 for each wait | The median node's gate has 201, where the draw has 166. A segment has hundreds of KB, and a bare PUT of 1 KB is already 9 ms over |
| outside the owner | about 25 for each wait | The network has 6 of those. The rest is not split, but request threads rest for up to 4 ms at each of four hand-overs |
| waiting for a thread | 9 | |

**The slowest 1%** are 79% interactive transactions, which are 4% of the commits, and 13% creations, which are 0.2%. At the owners, one node had a third of the slowest 1%. It was not short of CPU. It sent 100 MB/s to the median's 82, and the host took a ninth of its bucket's machine.

### At the target, the links fill

No node ran out of cores. What gave way is the link, and then four of Roost's own rules made that worse.

1. **A node sends about 50 KB for each commit.** A third goes to the bucket. The rest is mostly the replies of reads, which cross twice when they are forwarded. These machines carry 150 to 280 MB/s, so a real network would have had room.
2. **A slow link shrinks the log's tail, which then holds commits back.** The tail may hold what one transfer moves in a few seconds, so that a seal is quick. At the end it was full on 21 of the 96 nodes, some at 18 to 30 MB where a sound node may have 64 to 256. Their gates took seconds, while a bare PUT's p99 was 0.6 s.
3. **A busy link is taken for ill health.** Thirteen nodes gave up their databases 35 times, because a peer got through sooner. Five of them had lost over 1.4 cores to the host, and four others used a machine of the bucket that had lost 0.3 or more. Each failover sent a dead log and thousands of wakes over links that were full already. So did 441 moves by load.
4. **The busiest databases starve.** A fair queue gives each database one share. In the part that we read, the hot database had 13% of the commits and 84% of those past the p99.
5. **Nothing tells clients to send less.** 41.6 million attempts timed out, and 308 were refused.

### Two runs at a quarter

Both were offered 62,500 commits a second.

| machines | what gave way | commit p50 | unanswered |
|---|---|---|---|
| 12 nodes of 8 cores, and 8 for the bucket | The tunnels, at 225 to 280 MB/s from a node and 316 to a bucket's machine. One healthy node gave up | 311 to 393 ms, in two parts of five | 680,565 |
| 24 nodes of 4 cores, and 24 for the bucket | The cores: 1.8 for `roost`, 1.35 for the tunnels, and 0.3 to the host. Commits waited 610 ms for a thread at p99, and the hot databases got next to no answer | 262 ms | 771,562 |

The first was the wrong shape: we had sized it by cores, and the limit was each machine's bytes. The quarter did not hold, but we ran the target all the same, on more cores for each node, since peak had shown what a node needs.

### The read-back

After each run every node was killed and wiped, and a new fleet had to show every database. The machines of the load ask for up to 2,048 at once each, so their requests gather on the slowest node.
At the target, 1,935 of about 795,000 databases got no answer in three minutes, and the lab reports those as `Unreadable`. All but nine were on one node. In the first quarter it was 1,608, nearly all on the two nodes that shared one machine of the bucket.
Asked again afterwards, every one answered and passed `integrity_check`. **Their ledgers were not compared with the clients' record.** That node never gave up, although it left requests unanswered for minutes.

## What to do, in order

| | because |
|---|---|
| Fewer and quicker waits for a transaction | They are four fifths of the tail at peak |
| Send clients to the owner, and make reads' replies smaller | Forwarding doubles most of a node's bytes, and adds two hand-overs |
| Serve the oldest first within a tenant, and hold clients back | Items 4 and 5 |
| Judge a link against its own load before giving up, or shrinking the tail | Items 2 and 3 |
| Fewer writes of records, and more of segments for the same bill | Records take over half of the writes |

## Peak again, with peeks, tickets and the catalogue

The same workload and sizes on other machines, with `b20a0af4`, `--release`, whose profile had not been trained again. One run, so small differences mean nothing.

| | `ab015441` | `b20a0af4` |
|---|---|---|
| **a commit at the client, p50; p99; p99.9** (limit 90; 203) | 147; 374; 541 ms | 145; **350**; **778** ms |
| a plain commit, p99 | 252 ms | 265 ms |
| an interactive transaction, p50; p99 | 313; 568 ms | 270; 511 ms |
| a read, p50; p99 | 145; 239 ms | 113; 204 ms |
| a hot database's commit, p99 | 280 ms | **412 ms** |
| the longest wait | 2.0 s | **5.2 s** |
| at the owner, p50; p99: for a thread | 0.01; 14 ms | 0.01; 26 ms |
| the same for the log | 127; 214 ms | 128; 219 ms |
| the p99 at the owner: median node; at 90%; last | 210; 242; 322 ms | 213; 253; 963 ms |
| a median node's cores: computing; sending; idle | 1.26; 1.19; 1.46 | 1.34; 1.29; 1.35 |
| the bucket's writes; reads, a second | 2,913; 2,405 | 3,071; 8,967 |
| dollars an hour | 55.7 | **68.0** |
| the read-back of 127,000 databases | 83 s | **182 s, and 41 got only 429** |

Peeks take 43 ms off a transaction, and cost most of a fifth more in money at this size. Transactions are now 37% of the slowest 1%, and the hot database 32% in the part that we read.
One node had 41% of the owners' slowest, all in its log; the longest waits fell within four seconds of each other. Why was not traced.

**The read-back got worse.** It is a herd of some 18,000 wakes at once on a fleet that has just restarted, and nearly half of its attempts were refused. The 41 answered when asked again, and passed `integrity_check`; their ledgers were not compared.
We suspect tickets, which changed how wakes wait, but ran no control.

### What stands in the way

The machines still wait, and for the log. Its pace did not change, since a node with 1,700 commits a second keeps to 50 segments to spare the bill, and the bill is already over its mark.
So the next gain needs fewer writes of records, and fewer bytes in each segment. The target was not run again.

## A quarter of the target, with faults

**The question.** Do the p99 and the 8 s for a zone hold when dozens of busy nodes forward to each other, through a deploy, a silent death and a zone's loss? No run on many machines has had a fault since the first round.
One machine cannot carry the load, and its nodes share no narrow links. The fleet must have room for the loss of a third, so it has 42 nodes of 6 cores. It is run before this round's changes to failovers, to aim them, and after.

**The run.** A quarter of `workloads/target.toml`, 62,500 commits a second, for 90 + 220 s, with 36 machines of 3 cores for the bucket. The first 60 s are calm. Three nodes are then drained and replaced, 15 s apart.
One node is cut off from everything at 129 s, and a zone of 14 at 164 s. Afterwards every node is killed and wiped, and every database is read back. The build is `30200316`, `--release`. Times are those of one of 16 parts of the load.

| | `30200316` | `da1c5075`, `quick`, [below](#again-with-wills-and-full-links) |
|---|---|---|
| calm: commit p50; p99, by 10 s (limit 90; 203; mark 210) | 143 to 148; 343 to 473 ms | 146 to 152 ms; **0.7 s to no answer** |
| a commit at its owner, p50; p99 | 128; 270 ms, of which 128; 256 for the log | 130; 1,226 ms, of which 129; 1,185 |
| that p99 on the median node; at 90%; on the last | 207; 274; 920 ms | 213; 249; **12,420 ms** |
| a median node's cores: computing; sending; idle | 1.43; 1.43; 3.03 | 1.63; 1.40; 2.83 |
| the deploy: longest wait | 2.6 s | hidden by two slow nodes |
| the silent death: its seal ended after; longest wait (mark 8) | 7.8 s; **19 s** | 4.1 s; hidden too |
| the zone: the last seal ended after; longest wait (mark 8) | 13.9 s; **over 52 s** | 10.0 s; **over 54 s** |
| 50 s after it: commit p50; p99 | 402 ms; 21 s | 245 ms; 14 s |
| databases that waited over 20 s; requests unanswered | **13,221; 6,549** | **15,544; 16,115** |
| sound nodes that gave up | 4 times | none |
| the read-back of 207,000 databases | over 190 s | 121 s |
| lost, stale or doubled | none | none |

In the first run, **when calm,** the machines wait for the log, as at peak. One node had 55% of the slowest 1%, all in its log. It shared a machine of the bucket with another, and was the straggler of the read-back too.

**The silent death** was noticed after 3.4 s, and its seal took 4.3 s, nearly all of it in reading and filling slots. A sound node then gave up over the write of a pack, and its databases moved a second time.

**After the zone's loss** the seals began at 3.4 to 5.0 s, and took 0.8 to 5.4 s. One was taken over twice, and ended at 14 s. The survivors then had 1.55 times the load and 3,000 wakes each, and their machines were full:
about 3 cores for `roost`, and most of the rest for the tunnels. Eleven of 27 had no idle request thread 55 s later. They did 110% of the offered commits while 67,000 attempts a second timed out, so the backlog shrank slowly.
One gave up three times in 26 s, each time just after it had rejoined into its herd of claims, and shards were moved by load in the midst of it. Several machines of the bucket were at full CPU too.

We first blamed raced reads, and then wakes that load whole databases. Neither is so: a failover's wake made about 3.5 requests, and read only the chunks that it missed.

**The read-back** left 315 databases unanswered for three minutes. They were on the three slowest nodes. We had suspected tickets, but nine nodes had run out of ports for their connections to the bucket, of which they kept only 32 idle. Asked again, all answered, and this time their ledgers were compared with the clients' record.

### Again, with wills and full links

The same run on other machines, with wills, the index, the rule for full links and more idle connections. It is a `quick` build, which takes more CPU, so the two columns are no clean pair. **The quarter still does not hold.**

- **Two nodes were slow from the warm-up on, and stayed.** They shared one machine of the bucket, of whose three cores the host took 1.4. They had all of the slowest 1%, waited up to 12 s for their logs, and left requests unanswered for over three minutes, until their zone was cut off.
  Neither gave up. No sound node did either, which was the aim of [that rule](full-links.md), but it may have gone too far. The other 40 nodes were as quick as before.
- **51,389 databases were inherited** with no claim, and the record is clean.
- **After the zone's loss** six of 27 survivors still had no idle request thread 55 s later, where eleven had. The slowest at the owners were transactions that waited for their database's turn, and commits on two nodes that again shared busy machines of the bucket.

### What stands in the way

At its owner, the median node's p99 is 1.7 times the limit of a plain commit, and is all a wait for the bucket. The fleet's p99 is set by its one or two slowest nodes, and nothing moves load off a node that is slow but alive.
After a zone's loss the survivors of this fleet are full, half with `roost` and half with tunnels, and serve retries that have already timed out. So the next gains are in shedding databases from a slow node, and in [refusing retries cheaply](sieve.md).

## Where a zone's seconds go

**The question.** A zone's loss keeps requests waiting for 6 s on one machine, and for over 50 on many. Where do those seconds go? And does a node with a slow route now give up its databases?
The two runs above kept only sums, so they cannot tell a slow failover from a fleet that is too small for its load without a third. One machine has no links to fill, and carries a twelfth of the target.
So the same fleet runs again, and keeps each node's metrics and threads' times by the second, the steps of every claim, profiles, and the clients' waits by owner. The link of one machine of the bucket is narrowed for a while, to give two nodes a slow route.

The first run pointed to the bucket's limit on reads, and to machines that were short of CPU. So two more ask whether the waits stay at the customer's 40,000 commits a second, where the same fleet has CPU to spare, and whether they go with three times the reads.

**The runs.** All three are `d553fb23` with [the lapse](full-links.md#the-excuse-lapses), in the `quick` profile, on the same sizes of machine. The first two lasted 90 + 270 s: two nodes had a slow route from 25 s, three were replaced from 115 s, one was cut off at 155 s and a zone at 190 s.
The third lasted 90 + 75 s on the second's machines, and lost only the zone, at 30 s. The hosts were busy: they took 0.6 to 0.8 cores from the median node, and up to 4 of the 6 from some. Each figure is **one run**, of all 16 parts of the load.

| commits a second; the bucket's reads a second | 62,500; 22,000 | 40,000; 14,080 | 40,000; **42,240** |
|---|---|---|---|
| calm: commit p50; p99, ms (limit 90; 203) | 153; 852 | 156; 407 | 162 to 183; 458 to 644 |
| a commit at its owner, p50; p99 | 133; 448, of which 133; 389 for the log | 131; 257, of which 131; 248 | |
| a median node's cores: computing; sending; idle | 1.29; 1.13; 2.95 | 1.06; 0.99; 3.19 | |
| the deploy: longest wait | hidden by a backlog | 5.4 s | |
| the silent death: its seal ended after; longest wait (mark 8) | 3.4 s; hidden too | 3.6 s; **10.6 s** | |
| **the zone:** the seals began after, s | 3.4 to 5.3 | 2.8 to 7.8 | 3.0 to 6.4 |
| half had ended after; 90%; the last | 5.7; 9.2; 10.3 | 4.2; 22; **32** | 5.1; 8.3; 8.5 |
| the most claims that waited for the budget of reads | about 1,600 on a node | 24,649 in the fleet | 41 |
| a moved database's longest wait, of those over 2 s: half; 90%; 99% | 7.7; 17; 35 | 7.9; 30; 52 | **5.0; 8.7; 13** |
| the last (mark 8) | **no answer** | **no answer** | **22.9** |
| moved databases that waited over 8 s; over 20 s | 19,084; 2,992 | 10,711; 4,670 | 2,309; 1 |
| requests unanswered, after the zone's loss; in all | 4; 51,368 | 74; 74 | 0; 0 |
| sound nodes that gave up | none | none | none |
| violations | 5,788, all `SlowFailover` | 6,588, all `SlowFailover` | **not checked** |
| the read-back | 213,512 databases in 122 s | 136,693 in 109 s | **not over after 200 s** |

The seconds go to three things, and the third is what one machine cannot show.

1. **Three to five seconds pass before a seal begins,** and most seals then take one or two.
2. **The bucket's limit on reads takes about seven more.** From 2 to 16 s the fleet at 40,000 read 190,000 times, close to all that it may, and most claims spent their time in line for the budget. A calm fleet already uses half of that limit.
   With three times the reads nothing waited in that line, and the middle database was back 3 s sooner. So the mark of 8 s needs fewer reads for each database that moves, or a bucket that allows more.
3. **The tail is a few slow machines, and nothing takes work away from them in time.**
   - *A slow sealer.* At 40,000, one node sealed two of the terms, and took 14.6 and 24.2 s where most took about 1. Its machine of the bucket had lost 1.6 of 3 cores to the host, and its writes took 0.8 s.
     No second sealer stepped in, since a sealer whose requests are being answered [tells the others to wait](bugs/failover_needs_bandwidth.md). Those two terms had two thirds of the databases that waited over 20 s.
   - *A slow heir.* At 62,500, the hosts took 3.6 and 4.1 cores from two survivors. They and one more had three quarters of the requests that waited over 8 s. One of them answered 220 requests a second for its own databases, of 1,500, while it went on taking 2,800 at its door.
     It moved no load for 79 s, probably because a node whose link counts as full never does. In the third run the last database was on such a node too.
   - *An heir with a slow route.* The two nodes behind that same machine of the bucket had all 74 unanswered requests. They asked their peers, most of which were strained by the failover, and so kept their excuse.

**A wrong guess.** We had put the 50 s down to survivors that were all full. In these runs the median survivor had 1.5 cores or more idle throughout at 40,000, and the fleet's median commit was back under 0.3 s within 30 s in both.

**The slow routes.** At 40,000, two nodes' routes to the bucket were cut to 70 Mbit/s. Both were strained within 5 s, found at most one of eight peers strained, and gave up after 44 and 48 s. One rejoined, and gave up again 7.5 s later. No request went unanswered then, but the longest waited 57 s.
No control was run with the earlier rule. At 62,500 we had narrowed a whole machine of the bucket, to 400 Mbit/s, which was a mistake: it holds a 36th of all objects. Its two nodes gave up after 30 and 33 s, before any lapse.
But a seal needs every slot, so each then took 59 s, until that link was restored. That left nearly all of the run's unanswered requests, and a backlog that hid the next two faults. The lab's watch timed out too, so that run's check knew only the faults that we listed.

**The third read-back is unexplained.** None of its 16 parts had ended when we stopped them, and the nodes' logs from it were not kept. So that run says nothing of lost or wrong data.

### What stands in the way

None of these was changed. In order of the seconds that they would gain:

- A seal that has taken several times as long as its fellows should get a second sealer, from among the peers that are not strained. The rule against that is for a link which all of them share.
- A node that is short of CPU should shed databases, or leave its door, even while its link counts as full.
- A failover should read less for each database.

## The quarter on 18 nodes

**The question.** Does the quarter hold on 18 nodes of 8 cores with the build that is to land, once the test bucket has twice the machines of the first try? If so, what makes its p99, and what do the changes for speed gain there?
One machine carries a third of that load, and has no links to fill. The cluster is the workload's own: 18 nodes of 8 cores, 28 machines of 4 for the bucket, 12 of 8 for the load, and one that checks. It is borrowed twice, before the changes and after them.
