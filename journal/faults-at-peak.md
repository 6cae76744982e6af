# Faults at peak

**Status:** this is the diagnosis, and a trial that is not in the product. [Tickets](tickets.md) came of it.

## The problem

A fleet at 70% of its CPU should survive an ordinary fault. Three workloads in `tests/faults/` ask for that, and `at_load.py` fits their rates to a machine.

| workload | fault | mark |
|---|---|---|
| `busy-stall` | the bucket stalls for 10 s | no request waits over 15 s |
| `busy-kill` | one node of four is killed, and is back after 15 s | none over 10 s |
| `wake-herd` | 30,000 sleepers are wanted within 2 s | the others' commit p99 is under 1 s |

## How it was measured

Three nodes, not four, had a core each. The generator and the bucket shared three more. The workloads' rates were multiplied by the *factor* below, and the machine's other cores were overloaded.
A node's CPU was sampled each second. Each database is its own tenant, and an attempt lasts 3 s. No run sealed a healthy node, and only one had violations, which are named below.

## Where the time goes, at `aa27ec44`

One run each.

| | factor | a node's CPU before; after the fault | result |
|---|---|---|---|
| `busy-stall` | 0.5 | 60%; 82% | longest wait 45 s |
| `busy-kill` | 0.45 | 60%; 89% in the two that live | longest wait 15 s |
| `wake-herd` | 0.75 | 32%; about 72% | the agents' commit p99 27 s |

**No fault used all the CPU, and little of it was wasted.** After the stall the profile is flat. By their symbols, the HTTP/2 library has 5% of it, and the door with its queues 3%.
In the stall a node holds 3,000 attempts a second with 14% of a core. So these are faults of scheduling, and not [the collapse](bugs/retry_collapse.md) in which reading attempts fills a node.

1. **The windows leave the owner idle.** For 30 s after the stall the fleet made about 6,500 commits a second, of which 4,400 were new. In [the trial](#the-trial) the same cores made 8,000 to 12,000.
   The likely cause is the lane of retries. It loses a place for each answer while any other lane holds a call, so a short queue there closes it within a round trip, and it must then grow again.
2. **A retry has no age.** Held retries go newest first, so a request's luck is the same at every attempt. Some from the stall's first second are among the last to be served, and the longest wait is the stall plus the whole recovery.
3. **A new read passes for a retry.** A request with no key is known by its body, and an agent reads with the same body each time. So the median *new* read waited 3 to 6 s for most of the 25 s after the stall, while the median new commit took 0.2.
4. **After a kill the longest waits are those of the hottest databases that moved.** The survivors have next to no CPU to spare, and a fair queue gives a database with 25 times the usual rate one share. Their waits ended when the dead node came back.
5. **A herd shares its lane with the databases that are awake.** It is 30,000 tenants that are each seen once, so all are calm, and a fair queue gives each as much as an agent. A call that waits for a wake keeps its place for up to a second.
   For three seconds the fleet made 25 to 124 commits a second, of 1,700, with a quarter of its CPU idle. The bucket also throttled 3,400 claims.

## What any order of service can reach

This is arithmetic, for a fleet that can serve *m* times its load. After a stall of 10 s, the backlog lasts *T* = 10 / (*m* − 1) seconds in any order. At 70% of the CPU, *m* is about 1.45 and *T* is 22.

| order | longest wait | new requests meanwhile |
|---|---|---|
| new first, then retries in any order, as today | 10 + *T* = 32 s | quick |
| new first, then the oldest retry | *T* = 22 s | quick |
| half of the places to the oldest retries | about 14 s | a quarter of them join the backlog |
| the oldest first | 10 s | all wait, for *T* |

So **the mark of 15 s cannot be met while all new requests go first.** The simulator's `new_commits_are_served_soon_after_a_stall_of_the_bucket_at_seven_tenths_of_capacity` asks that nine in ten do. One of the two has to give way, unless a request becomes much cheaper.

## The trial

- *One window for each owner,* in place of one for each lane. Lanes only decide who gets its next place, and each keeps its fewest places. So whatever new requests leave goes to retries at once.
- *A retry keeps its age.* The table of unanswered requests keeps the second in which each first went unanswered. Held retries are in a fair queue for each such second, and the oldest second goes first. Retries have a right to every other place.
- *A lane for wakes.* An owner with 128 wakes under way on each thread answers a call for a sleeper with `Asleep`. The door then holds that account's calls in a lane that gives way to all others, and tells its peers.

It is a `quick` build, in which the environment selects the old rules or the new. In a flood it held up to 4,096 retries for each second of age, not 32 in all.

The figure is the longest wait. A factor of 0.55 is about 65% of the CPU. Old and new ran alternately, **on cores that a whole test run shared.**

| workload, factor, seed | old rules | new rules |
|---|---|---|
| `busy-stall`, 0.55, 11 | 51 s | 23 s |
| the same, 12 | 7,414 unanswered | **118,229 unanswered** |
| the same, 13 | 9,279 unanswered | 23 s |
| the same, 14 | 46 s | 28 s |
| the same, 15 | | 23 s |
| `busy-stall`, 0.5, 1 | | 21 s |
| `busy-kill`, 0.48, 22 | 28 s, and 90 slow failovers that break P5 | 18 s |
| `busy-kill`, 0.5, 1 | | 22 s |
| `wake-herd`, 0.75, 1 | | 44 s, in the herd; the agents' commit p99 9 s |

On seed 12 the nodes used only about 60% of their cores under the old rules, and 20 to 60% under the new, while other work had the rest. So that pair compares nothing, but it shows that the new rules can collapse.
On seed 13 the old rules may have been starved too.

In `busy-stall` at 0.5 and in the herd, a node also forgot a request once it had answered it. New reads were then as quick as commits after the stall. But the longest read waited 5 s more than the longest commit, probably because its other copies had lost their age.

The parts were then tried apart, in one run each of `busy-stall` at 0.55:

| | longest wait |
|---|---|
| one window alone: retries go last, and have no age | 41 s |
| with ages and every other place, but a flood holds only 32 retries for each second of age | 36 s |
| with 4,096, as above | 23 s |
| with seven places in eight, and a target wait of 200 ms | 28 s; on starved cores, 180 unanswered |

So **most of the gain needs both the order and room for the whole backlog.** A surplus retry is away for 3 s, and misses its turn.
We had guessed that more places for retries would come nearer to the mark, and they did not. The longest waits under the new rules are mostly those of the hottest databases, in the stall and after the kill alike.
The suspect is the owner's fair queue, which gives such a database one share however old its calls are, and sends them back after 1 s. That was not measured, and is the next thing to look at.

Of the simulator's 114 scenarios on overload, CPU, tenants and the bucket's shares, the new rules fail four:

| scenario | how | the part that does it |
|---|---|---|
| `a_flood_of_retries_is_shed_while_a_neighbour_is_served` | the neighbour waits 490 ms, of 300 | the room for 4,096 |
| `a_flood_of_creations_is_refused_and_slows_no_other_tenant` | 1.1 s, against 0.13 | the lane for wakes |
| `retries_take_the_time_that_new_commits_leave`, and the expected failure beside it | no request waits the 15 s that they take for a backlog | with one window alone, the first fails with a goodput of 0.65, of 0.7 |

It is not fit to land for two more reasons. A tenant with an old backlog gets half of an owner's places whoever else waits, so the oldest-first order needs a cap for each tenant. And the retries that it holds grow with the backlog's age, up to what the ledger allows.

## Weighed, and not tried

- **A limit on HTTP/2's streams does not keep attempts from being sent.** The lab's clients start an attempt's clock before it has a stream. When one gives up while it waits for a stream, `h2` 0.4.21 keeps its frames, and sends them and then the reset (`send_reset`, in `proto/streams/send.rs`).
  So the node would read every attempt as before, oldest first and each too late. This was read in the library, and not run. The trial with 1,000 requests in flight limited the generator, which then began no attempt at all.
- **Running writes during a stall.** The CPU is idle then. But their clients have left by its end, and each comes back through another node. By the profile of a forwarded commit, answering such a repeat costs about half of what the commit does, so this would save under half of the backlog.

The trial is in the history, and not in the tree. `9cca5d20` and `1727dac7` are what was measured, and `fb429cfe` and `13a0163f` are the same on a later base, uncompiled.
