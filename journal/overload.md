# More work than a node can do

The first design refused work, and [the second](#waiting-in-place-of-refusing) lets it wait. The first is whole in `74bfdb1`. [One queue for CPU](cpu-queue.md) has since replaced both.

## The problem

Clients retry, and they do not wait for each other. A node that falls behind therefore gets more requests, and spends its time on ones whose
clients have gone. We met this before we had tested for it: the first full `peak`, on a machine that was also compiling, fell from
25,000 commits a second to 262 and never came back. It sealed 112 healthy terms, and one node grew to 3.2 GB.

## First try: a fraction, tuned by feedback

A task on the request threads slept for 50 ms and measured how late it woke. Each late sample cut the admitted fraction by 15%. Its
unit test, a queue on paper, passed.

The first collapse showed four faults around it, all fixed in `38db0d4`:

- A request's future was 11 KB, because each nested timeout held its argument twice. It is now 2 KB.
- Nodes that were all overloaded passed databases to each other. A node now does so only if few of its peers are refusing.
- Slow peers were taken for isolated ones. Any answer, however late, now clears that suspicion.
- Clients retried a 429 after 10 ms. The refusal is now held for 400 ms, which costs no CPU and bounds such a loop.

That was not enough. The test, `tests/faults/spike.toml`: 3 nodes of 2 threads on an 8-core virtual machine, half of all requests scans of 1 MB databases. They keep up with
12,000 requests a second, and were offered 19,200 for 15 s, with 2,400 before and after. One run each:

| | unanswered | healthy takeovers | largest node | longest wait |
|---|---|---|---|---|
| feedback on a fraction (`0f04d51`) | 306,468 | 14 | 6,347 MB | never recovered |
| markers, refusing while the queue is over 60 ms | 0 | 0 | 1,160 MB | 35 s |
| **the same at 200 ms** (`aed56fe`) | 0 | 0 | 1,082 MB | 31 s |

The controller ran in the queue that it was measuring. With the queue at 2 s it made one cut every 2 s. The paper queue had sampled on time.

## Second try: no controller

The log's thread puts a marker in the request queue every 50 ms. The age of the oldest that has not come out *is* the length of the queue, and can be
read at any moment. A request is refused if that is too long when its turn comes. Refusals are cheap, so the queue shortens at
once, and there is nothing to tune. Nothing is refused until the queue has stood for over half a second, so a burst or a pause of the process costs no errors.

The limit is 200 ms. At 60 ms, a machine that is merely busy would turn short delays into refusals that cost 400 ms or more.

## Passing databases on

Refusing keeps a node alive, but does nothing for one that is simply home to too much. `tests/faults/shed.toml` puts 200 databases of 1 MB on one of four nodes
of one thread, with 1,400 scans and 200 commits a second for 60 s, which takes about 1.5 cores. Shedding as first built passed on a sixteenth every 5 s, up to a half. It helped, but
took 40 s to get there, and the backlog of retries grew faster than the load shrank. Now it passes on a quarter of what is left every 3 s, up to three quarters, and
waits for each step's databases to have left (`protocol::shedding`).

All runs shared their six cores with compilers, so a node had less than its thread, and only runs of one letter, which ran side by side, are alike. One run each:

| | shedding | unanswered | refusals | commit p50 | p99 | reads a second |
|---|---|---|---|---|---|---|
| A | sixteenths | 120 | 578,000 | 2.9 s | 47 s | 1,264 |
| B | none | 25,966 | 2,205,000 | 42 s | never | 501 |
| B | **quarters** | 0 | 152,000 | 0.7 s | 12 s | 1,357 |
| C, with a load average of 100 on 32 cores | none | 50,781 | 2,165,000 | never | never | 220 |
| C | sixteenths | 23,400 | 1,582,000 | 35 s | never | 564 |
| C | **quarters** | 4,340 | 784,000 | 4.8 s | never | 937 |

No run had a violation or a healthy takeover. So shedding helps, and the larger steps help more, but in C the workload failed even with them. There the later steps came 13 to 51 s apart,
either because databases were slow to leave or because the peers were refusing too; we did not trace which. It has not been run on a quiet machine, nor for the minutes in which databases come back.

## Holding refusals longer

`spike` passed only on the fastest of our 8-core virtual machines, whose speeds differ by half and drift. Elsewhere a backlog of some 150,000 requests came round in up to 96,000 refusals a second,
which took up the nodes, and the generator beside them. The build that had passed before (`906037e`) failed there too, with 161,420 unanswered.

A refusal is now held for as long as it takes to keep a node at 4,000 a second, from 0.4 s up to 1.9 s after the request came. Our first try went up to 2.55 s with its jitter, and did not
count the wait so far. A million attempts then ran into the client's 3 s and came back at once. Requests unanswered, with runs of the two kinds in turn on each machine:

| machine | 0.4 s | **growing** |
|---|---|---|
| A | 2,448 | 0; 0 |
| B | 10,122 | 0; 0 |
| C | 129,670 | 15,505; 0 |
| D | 153,000; 200,430 | 0 |
| E | 251,950 | 49,102; 80,465 |
| F | 295,820 | 114,130 |
| G | 294,420 | 262,000 |

It is better on every one, and not enough on the slowest. Where all were answered, the longest wait was 43 to 57 s. A fast machine had once taken 32 s with the short hold.

## Waiting in place of refusing

Refusing kept a node alive, but every fault run that broke P5 did so in the same way. A busy database came out of a failover with some thousands of requests, which is
one second of work, and took ten to clear them. Second by second, its successor was mostly idle. Three things did that:

- The backlog went into the threads' queue at once. That queue then stood, so the node refused, and went on refusing the retries.
- A refused request is away for 0.4 to 3 s, whether or not there is room meanwhile.
- The limit on calls to a node that had refused counted those at the gate too, so it set the rate: 256 calls of 0.45 s are 570 a second, for a database that is offered 800.

We had taken a refusal to be the cheap way. But a client that gives an attempt 3 s cannot be made to come round more slowly than that by any answer. Keeping its request costs the same
one attempt in 3 s, and lets it be run at any moment. So nothing is refused now until time or memory runs out ([the design](../docs/internals/scheduler.md)).

One database with 3,000 commits a second, its owner frozen for 8 s; 8 nodes of one thread on 4 cores, with other work on the machine's other cores. Longest wait, s:

| | runs | |
|---|---|---|
| refusing (`74bfdb1`) | 10 | 7.3, 7.5, 7.8, 12.0, 12.8, 14.6, 15.4, 15.6, 16.1, 18.8 |
| **waiting** | 8 | 6.5 to 6.8, of which about 4.5 are the failover |

**On a quiet machine that gain did not show.** The same workload on 4 of its 32 cores, alternately, three runs each with fresh seeds. Medians, with ranges:

| | longest wait, s | commit p99, s | attempts that timed out | largest node, MiB |
|---|---|---|---|---|
| refusing (`8719ff6`) | 5.5 (5.2-6.0) | 5.0 (4.9-5.1) | 5,967 (5,962-6,594) | 338 (327-346) |
| waiting (`a00e2aa`) | 6.2 (5.6-6.2) | 5.4 (4.8-5.7) | 9,187 (7,667-9,946) | 225 (215-300) |

No run had a violation, and neither build refused a request. So the case that waiting is meant for did not arise, and there it was a little slower, with 4% more CPU a request and less memory.

When the whole fleet is out of CPU the gain is small, since taking 40,000 attempts a second uses a third of it either way. `spike`, cut to 10 s, on 8 cores, one run each:

| | longest wait, s | answers a second at the worst | attempts that failed |
|---|---|---|---|
| refusing | 27.8 | 8,800 | 464,000 |
| waiting, with a round that ends when the thread's own queue is empty | 30.0 | 6,000 | 558,000 |
| **waiting, with a round that goes through the shared queue too** | 24.8 | 9,300 | 314,000 |

The middle row was our first version, and with the spike at its full 15 s it left 13,541 requests unanswered. Tokio keeps what other threads wake, such as the replies that pass the gate, in a queue that it looks
at seldom. Rounds were quick while that queue was 100 ms long, and the fleet forwarded three calls for each one that it ran.

Weighed and not built:

- **A queue for each database, served in turn.** With tens of thousands of databases the turn itself takes longer than a client waits. A small room before one queue gives nearly the same fairness.
- **A window for each peer, set by its answers.** Calls that wait for a claim or for a transaction would fill it, and shut out the peer's other databases.
- **Refusing what has waited a second.** A burst of two seconds' work would be half refused, and the node would then stand idle.

The room was 512, and is 64. A read can now wait behind writers that are waiting for a transaction, if there are 64 of them.

## A window too wide for a slow owner

[On 80 machines](real-machines.md#the-third-round) the owner of 800 commits a second fell behind in a failover of other nodes, and stayed behind: one request waited 50 s. On the same CPU as before it made
550 to 820 commits a second, where it had made 1,200. The windows let 2,240 calls reach it, which is more than it could run in a client's 3 s. It paid for taking each of them, and then dropped most.

A smaller window would starve a fast owner on a slow bucket, as the limit of 256 did. Closing at every timeout would close it in each failover, just before it is needed. So a window now closes, to a quarter,
only for a call that is given up although the owner was answering others from before it was made until after. A database gets a window from 8 requests at a node, and not from 32.

Eight machines of one core, with two thirds of the owner's taken by another process; 1,100 commits a second for one database, and 2,750 for 4 s. Alternately, three runs each:

| | longest wait, s | attempts that timed out | had caught up 34 s later |
|---|---|---|---|
| `615a1b2` | 48.9, 41.0, 40.3 | 192,000, 72,000, 78,000 | in none |
| **closing** | 19.6, 20.9, 16.6 | 21,000, 21,000, 14,000 | in two |

## What is left

**One run is not explained.** In the first of the 13 runs of the frozen owner on `74bfdb1`, a ninth of all attempts went on timing out from the failover until the load ended 23 s later, and each succeeded
through the next node. One of them broke P5. The numbers fit one of the lab's HTTP/2 connections having stalled, or one node's forwarding; all that waited were answered within 0.6 s of the last arrival.
We had not kept the history. Reading the HTTP/2 library showed no cause, and it has not come back.

An attempt still costs an HTTP request. Clients that retry for ever, with a backlog large enough, can use up a node with those alone.
A node does not know how long a retry's first attempt has waited, so the longest wait is as long as the whole backlog lasts.
