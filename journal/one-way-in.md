# One way in

**Status:** [tickets](tickets.md) have since replaced the lanes. Before that, [three lanes](#three-lanes) have replaced the two windows and the shedder's places. [The sieve](#the-sieve) has given way to [using the HTTP/2 library directly](own-http2.md). Of [the design](#the-design), [holding without tasks](holding-at-the-door.md) is built, and grants are not.
The list, the seven mechanisms and the simulator's figures describe the path before that.

## The problem

A fleet that falls about ten seconds behind spends its CPU on retries and does not come back ([retry_collapse](bugs/retry_collapse.md),
[overload_all](bugs/overload_all.md)). Each earlier fix added a mechanism for one shape of overload. Before replacing them we wanted a list of what there is,
and a yardstick whose verdict does not depend on the machine.

## Where a commit can wait or be refused

This follows a commit that arrives over HTTP and is forwarded. It was made by reading the code. A path starts with its crate and leaves out `src`.
A queue is in bold where it first appears. Most of the constants are in `protocol/scheduler/tuning/`.

| | at the node that takes it | file | queue | constants | refusal |
|---|---|---|---|---|---|
| 1 | a place and memory for its connection | `api/base/connections.rs` | **the listener's backlog** | `MAX_BACKLOG`, `STRANGER_WEIGHT`, `connections_bytes` | cut |
| 2 | a turn to be read, and another to begin | `api/accept/turns.rs`, `http2.rs` | **`Turns`** | `READING_PER_THREAD`, `REQUEST_STEP`, `ROUND_FRAMES`, `ROUND_BYTES` | |
| 3 | a thread, here and after every other wait | `host/rest.rs` | **the runtime's** | `ROUND_ALONE`, `ROUND_OF_SEVERAL`, `REST_PER_WORK` | |
| 4 | its token, path and headers | `api/authorize/request.rs` | | `MAX_KEY_BYTES` | 4xx |
| 5 | memory for its head | `api/admit/admission.rs` | | `REQUEST_BYTES`, `MAX_REFUSED_HEADS` | 429, reset |
| 6 | shedding | `node/frontend/door.rs` | | `FLOOD_PER_THREAD_S`, `FLOOD_MEMORY`, `PLACES_PER_THREAD`, `FEWEST_PLACES` | 429, reset |
| 7 | its tenant's rate | `node/policy/permits.rs` | **for a batch of permits** | `RATE_BURST`, `PERMITS_BATCH`, `PERMITS_ANSWER_LIMIT` | 429 |
| 8 | its body, and memory for that | `api/base/body.rs` | **the ledger's**, **`lookout`** | `BODY_TIMEOUT`, `MAX_BODY_BYTES`, `OWED_PATIENCE`, `UNCHARGED_WAITING_BODIES` | 408, 413, 429 |
| 9 | fresh rules, and its token again | `api/route/routes.rs` | | `STALE_AFTER`, `ANSWER_LIMIT` | 401, 403 |
| 10 | no long pause since it came; memory for its task | `node/frontend/mod.rs` | the ledger's | `pauses::LONG`, `REQUEST_BYTES` | 503, 429 |
| 11 | a place in its owner's window | `node/runtime/scheduler/throttle.rs` | **throttled**, **crowd**, **patient throttled**, **patient crowd** | `TARGET_WAIT`, `SMALLEST_WINDOW`, `CROWDED_AFTER`, `CROWD_MEMORY`, `PATIENT_AFTER`, `PATIENT_PLACE_EVERY` | 429 |
| 12 | an owner that answers | `node/frontend/router.rs` | | `FIRST_PAUSE`, `LONGEST_PAUSE`, `LAST_ATTEMPT`, `VOID_EARLY`, `Config::patience` | 503, 504 |
| 13 | the connection to the owner | `host/network/outbox.rs` | **the outbox** | `MAX_QUEUED_SMALL_BYTES`, `MAX_QUEUED_LARGE_BYTES`, `MAX_PENDING_CALLS` | back to 12 |

| | at the owner, and on the way back | file | queue | constants | refusal |
|---|---|---|---|---|---|
| 14 | room for a peer's message | `host/network/server.rs` | | `MIN_BYTES_IN_HAND`, `TASK_KIB` | back to 12 |
| 15 | memory for the call | `node/database/serve.rs` | the ledger's | `REQUEST_BYTES` | 413, 429 |
| 16 | a turn to parse a large body | the same | **`CpuQueue`** | `PARSED_WITHOUT_A_TURN_BYTES`, `PARSED_ON_REQUEST_THREAD_BYTES` | 400 |
| 17 | an open term with a read lease | the same, `admit` | | `READ_LEASE_WAIT` | back to 12 |
| 18 | its database's wake | `node/database/enter.rs` | **read tokens**, **write tokens**, **the link** | `DATABASE_BYTES`, `FAILURE_KEPT`, `tuning/bucket.rs` | 429 |
| 19 | an earlier copy with its key | `node/replies/key_locks.rs` | **the key's lock** | `REPEAT_WAIT` | back to 12 |
| 20 | a place for a rerun | `node/runtime/scheduler/reruns.rs` | **`Reruns`** | `RERUNS_PER_THREAD`, `RERUNS_PER_DATABASE`, `RERUN_SHOWS_AT`, `TURN_KEPT`, `DROPPED_MEMORY` | 429 |
| 21 | a place on its database | `node/database/serve.rs`, `first_turn` | **`Semaphores`** | `RUNNING_PER_DATABASE`, `LONGEST_WAIT` | back to 11 |
| 22 | a turn for each slice of SQL | `node/runtime/scheduler/cpu.rs`, `offload.rs` | `CpuQueue`, **`OffloadQueue`** | `SLICE`, `BURST`, `BUDGET_PER_THREAD`, `OFFLOADED_SLICE` | back to 11; 429 |
| 23 | the writer's turn | `engine/pages/turn.rs` | **the writers'** | `Limits::turn_wait`, `seated_writers`, `PLACE_KEPT` | `SQLITE_BUSY` |
| 24 | cold pages | `node/storage/reader.rs` | **the disk's threads**, read tokens, the link | `MAX_OPERATIONS` | |
| 25 | memory for the commit | `node/database/execute.rs` | the ledger's | `PATIENT_COMMIT_BYTES`, `COMMIT_PATIENCE` | at 27 |
| 26 | its tenant's storage quota | the same | **`asking_quota`** | `CHARGE_STEP_BYTES` | 403 |
| 27 | the last check of token, deadline and memory | `node/database/commit.rs` | | `MAX_RECOVERY_BYTES` | 401, 403, 429, 503 |
| 28 | room in the log's tail | `protocol/intake.rs` | **`Intake`** | `MAX_INLINE_BYTES`, `LEAST_TAIL_BYTES`, `MOST_TAIL_BYTES` | |
| 29 | a segment | `protocol/log.rs` | **the log's** | `WINDOW`, `SEGMENT_BYTES`, `SEGMENTS_IN_FLIGHT`, `FASTEST_LOG_PER_S` | |
| 30 | the output gate and the read lease | `node/wal/gate.rs` | **the gate** | `READ_LEASE` | 504 |
| 31 | memory for its reply | `api/base/body.rs`, `hold` | | `PIECE_BYTES` | 504 |
| 32 | the delay of a refusal | `node/frontend/mod.rs`, `api/admit/admission.rs`, `api/route/sql.rs`, `api/accept/refusals.rs` | **held resets** | `REFUSAL_DELAY`, `SURPLUS_HELD` | |

## The seven mechanisms against overload

| | mechanism | points | what it misses |
|---|---|---|---|
| A | Turns at reading clients | 2 | It is fair by connection, so it cannot tell a proxy's tenants apart. |
| B | Shedding in a flood | 6 | It needs 2,000 wasted attempts a second on each thread, and a throttled account. A crowd has none. WebSockets go round it. |
| C | The window for throttled accounts | 11 | It learns from answers, and a client that leaves within a second gets none. |
| D | The window for crowds; a patient queue beside each window | 11 | The same. |
| E | The owner's fair queue, which sends a call back after 1 s | 21, 22 | By then the call has been forwarded, charged and parsed. |
| F | Places for reruns | 20 | It is only for slow SQL. |
| G | Delayed refusals | 32 | It is written in four files. A client that hangs up first is not slowed. |

A backlog's only other bound is the memory ledger. No mechanism lets a retry keep the place of the copy whose client has just left.

## The baseline

A commit passes 32 points and 26 queues. Lines and named constants are counted without tests:

| lines; constants | `d96828e8` | with this entry |
|---|---|---|
| all of `api` | 4,991; 75 | 5,335; 75 |
| `node/frontend/{mod,router,door}.rs`, `node/cluster/{envelope,permits}.rs`, `host/network/`, `host/rest.rs` | 1,863; 31 | 1,958; 31 |
| `node/runtime/scheduler/`, `protocol/scheduler/` | 4,041; 140 | 4,178; 141 |
| `node/database/{serve,dispatch,enter,execute,commit,repeats,open,table}.rs`, `node/replies/` | 1,757; 8 | 1,905; 10 |
| `node/wal/{shipper,gate,overflow,confirmation}.rs`, `protocol/{intake,log,read_lease}.rs` | 1,143; 22 | 1,316; 26 |
| in all | **13,795; 276** | **14,692; 283** |

The growth is from fixes, and from the imports and opening comments of files that were split. Some code has also moved into and out of the fourth row.
To count again, give this a commit and the paths:

```sh
rev=$1; shift
for file in $(git ls-tree -r --name-only "$rev" -- "$@" | grep -v tests.rs); do
  git show "$rev:$file" | sed '/^#\[cfg(test)\]/{N;/;$/d;Q}'
done | awk '/^ *(pub[^ ]* )?const [A-Z][A-Z_0-9]*:/ { n++ } END { print NR, n }'
```

## Overload in the simulator

Shedding is a state machine (`protocol/scheduler/shedding.rs`), and both `api` and the simulator's `Fleet::request` go in by `Node::begin_attempt`.
That call does not pass points 1, 2, 4, 5, 7 to 9 or 31, and the simulator has its own threads and network for 3, 13 and 14.
Its client waits `SURPLUS_HELD` for a refusal, as over HTTP/2. The scenarios are in `testing/sim/tests/scenarios/overload.rs`.

**A flood.** 22,500 clients of one database each give an attempt 3 s. This is the longest commit of a neighbour, where a round trip to the bucket takes 0.1 s:

| the cost of a poll, µs | 40 | 60 | **65** | 70 | 85 |
|---|---|---|---|---|---|
| with shedding, s | 0.16 | 0.20 | **0.22** | 0.24 | 0.48 |
| with its verdict ignored, s | 0.20 | 0.76 | **2.35** | unfinished | unfinished |

The mark is 0.3 s. We first wrote the scenario with 85 µs, on the guess that a waiting attempt costs two polls, and it missed the mark even with shedding.
It now has 65. So shedding widens the flood that a simulated node can bear by only about a third: a shed attempt still costs a whole poll there.

**The yardstick.** Three nodes take keyed commits of one row on 60 databases. A client makes ten attempts with no pause, through any node.
At 1.5 times capacity for 10 s, with attempts of 3 s, goodput stays above 0.8 of capacity already. With the dearest polls below it was 0.88 to 0.95 on five seeds, and falling each second.
At three times for 20 s, with attempts of 1 s, goodput falls to nothing. What follows at half of capacity depends on what an attempt costs beside a commit. One seed each:

| a poll; a reading of the stopwatch, µs | capacity a second | a poll is this part of a commit | in the 30 s at half of capacity |
|---|---|---|---|
| 100; 250 | 744 | 1/40 | caught up after 26 s |
| 150; 250 | 655 | 1/31 | still behind |
| **200; 250** | **543** | **1/28** | **nothing answered for 12 s, and still behind** |
| 250; 200 | 868 | 1/14 | nothing answered, and a seal begun |
| 400; 200 | 603 | 1/12 | the same |

Both scenarios use the row in bold. It is nearest to a real node, where holding an attempt costs 20 to 50 µs and a commit 220 to 350.
It also leaves a better design a chance: at the peak there are 30 attempts for each commit of capacity, so at 1/12 merely reading them would take 2.5 threads.
The second scenario failed until the lanes came. Readings of 400 µs were of no use: the measured capacity then came out a fifth below the goodput.

## Three lanes

Reading the old code for why it failed gave three causes, and none needed a new message. So we built the smaller thing first (`protocol/scheduler/cpu/window.rs`).

1. A crowd was recognised only after half a second of long waits, by two moving averages. Clients with short attempts had left by then.
2. Held calls went oldest first until the oldest was 1 s old. With attempts of 1 s none ever is, so each had its place just as its client left.
3. Shedding needed a throttled account, and a crowd has none.

Now a call travels in one of three lanes, and each lane is open or a window by one rule. [The manual](../docs/internals/scheduler.md#cpu) has it. What a lane holds is the measure for shedding, so the shedder has no table.
Old owners need no change, since a door reads only `Feedback::waited`. Each step below was judged by the simulator's scenarios, and is added to those above it.

| step | what it gained | what still failed |
|---|---|---|
| the lanes; newest first once clients leave; an overloaded owner sends back after 300 ms (not tried apart) | The fleet recovers from three times its capacity. | A neighbour of 60 busy tenants waited 402 ms, of 200 allowed. A crowd with attempts of 0.6 s got its owner sealed. |
| a held call changes lane when its account turns out busy; a call that is given up narrows its window | The neighbour waited 205 ms. | Both. |
| a call that is given up also counts in an open lane, if the owner has answered nobody since | The crowd is worked off. Its waits were probably in the owner's runtime, where nothing measures them. | The neighbour. A trace showed the calm lane narrowed for six seconds, while 60 tenants were marked one by one at each of four doors. |
| an account's second held call leaves the calm lane; 16 strikes in place of 8, which alone had passed too | The neighbour passes on every seed. | A patient call lost its turn when it changed lane. It now stays. |

Weighed and not built: counting every call that is given up. Calls that wait for a claim are given up too, and a narrow window would then hold back a failover's claims.
Adding the runtime's lag to every reported wait would let one tenant's flood of heads narrow the calm lane.

## The sieve

On real nodes the lanes alone did not end an overload of small commits. At three times capacity for 20 s a node gets up to 40 attempts for each commit that it could make, and refusing one costs about a twentieth of a commit.
A profile of the collapse showed a second cause. When the lab's HTTP/2 library is behind, it opens streams before it sends anything else, so the node gets heads with neither bodies nor resets.
It kept over 100,000 of them, ran short of memory, and then each woke four times a second to ask whether it was hoarding. Timers and those polls led the profile.

So `api/accept/sieve.rs` drops frames before the library reads them. A node allows no table of headers, so a head can be dropped without changing a later one, and the same sender's path and token are the same bytes each time.

- *The first version* stopped sifting once the streams that passed were few enough to afford, and saw no waste in heads alone. It kept 2,000 to 2,800 commits a second beside 40,000 to 95,000 failed attempts, where there had been none.
  Then the generator fell behind, and the fleet never came back. With half of the nodes' core taken away it did not help at all.
- *In the second,* a wasted stream counts for those that were skipped in its place, and a second of heads with no bodies is waste too.
- *Weighed:* decoding the path and token to ask the lanes, which needs a second HPACK decoder; skipping at random, which costs a calm tenant on the same connection its requests; limiting concurrent streams, which moves the queue into the client,
  where it is served oldest first.
- *Its cost* is a copy of what HTTP/2 reads, and a weaker promise. In a lasting flood, a step of a transaction is refused like its sender's other requests unless its body directly follows its head.

## On real nodes

One run for each figure, on four quiet cores, with the `quick` profile. Old is `e40cab26`. The new builds also have others' changes of the same day, and all still sent calls back after 300 ms. Those with the first sieve were made before the last step of the lanes.

| `overload-all`, at its own capacity of 472 | commits a second | in the worst 10 s, of capacity | unanswered | recovery (mark 55 s) |
|---|---|---|---|---|
| old | 551 | 0.78 | 160,395 | 64 s |
| lanes and the first sieve | 666 | 1.09 | 122,109 | 68 s |

The small commits are the main job's mix on 400 databases of 1 to 10 MB. Two nodes of one thread share one core, and make about 4,000 a second. The load is 2,000 a second before and after.
The generator has two threads, which are both full at about 130,000 attempts a second.

| | commits a second in the spike | recovery |
|---|---|---|
| 6,000 a second for 10 s, attempts of 3 s: old | 3,554; 4,341; 3,692 | 11; 5; 8 s |
| the first step of the lanes | 3,348 | 14 s |
| lanes and the second sieve | **2,945; 2,943;** 3,803 | none in 17 s, twice; 7 s |
| 12,000 a second for 20 s, attempts of 1 s: old | 218 | none in 82 s |
| the first step of the lanes | 528 | none in 82 s |
| lanes and the first sieve | 1,338 | none in 72 s |
| lanes and the second sieve | 1,626 | **none in 102 s** |

**A mild overload got worse** in two runs of three. Goodput fell before any attempt had failed, at about the time that the owners began to send calls back after 300 ms. That probably had them take many calls twice.
The scenarios pass without it, so it was taken out. One run after that made 3,138 a second and recovered in 9 s, and the old build next to it 3,343 and 11 s. So that is no proof of the cause, nor of a cure.

**The severe one did not end** on these cores. The second sieve kept 2,500 to 3,100 commits a second beside 90,000 failed attempts, until the generator was full and the nodes stood idle. When the generator had caught up, the nodes ran SQL and few answers came in time.
Probably they were answering clients whose resets were still in the socket, and the sieve took that for success. Such an answer now counts as waste, which only a unit test has shown.

**It did end** at half of those rates, with five threads for the generator, on 20 cores that other work kept full. With the second sieve the fleet made 1,793 commits a second in the spike, bore 73,000 failed attempts a second, and recovered in 42 s.
With the last two changes, and less other work, it made 2,207, recovered in 36 s and left nothing unanswered.
The old build made 3 a second there and never came back, but it was falling behind just before the spike, so the two runs are not alike.

Counted as [above](#the-baseline), for `api`, `frontend/{mod,router,door}.rs`, both `scheduler` folders and `serve.rs`, the path had 10,471 lines and 225 constants. The lanes made that 10,399 and 223, and the second sieve 10,843 and 233.
Of the seven mechanisms B, C and D are now one, G is in three files, and the sieve is new. There are two more fair queues for each owner. So the path has not become smaller.

## The design

This was written before the lanes, and is not built. What it would still add is a retry that keeps its place, and a call that is not parsed until its turn.

The owner decides what runs next, in one bounded fair queue. A request that it cannot take stays unparsed at the node that took it, the *door*.

**The owner's queue.** A call is put in a `Backlog`, fair by tenant and then by database, straight after its envelope is opened. It has no task or timer, is not parsed, and is charged once.
It leaves when `CpuQueue` has budget and its database has a place, so points 15, 16, 21 and the first turn of 22 become one. Work that has begun goes before work that has not, within its account.
The queue holds `TARGET_WAIT` of work for each thread, by each account's measured cost. When it is full, the newest call of the tenant with most queued work is sent back *at once*.
The owner thus signals overload within one hop, however soon clients leave, which is what C and D lack. A call that waits for a wake or for the writer's turn holds no room in the queue.

**Grants.** Every answer tells the door how many calls it may have waiting at this owner: any number while the queue is under half full, and otherwise the queue's room divided among the doors that want some, but at least one.
It also says whether the call's tenant is over its share. A door has one held queue for each owner, itself included, fair in the same way. A tenant with nothing held or sent back may always send one call, so a calm tenant never waits behind a crowd's grant.
A crowd of such tenants is bounded by giving all of them together a second grant of the same size. A grant lapses when its owner's term ends, and not by a timer, so a stall of the bucket does not let the backlog loose.

**Holding.** A held request is its account, key, deadline and unparsed bytes, in a table with one timer for all. It is not refused until its time or its tenant's memory runs out:
[a prompt refusal comes straight back](overload.md#waiting-in-place-of-refusing), and broke P5. Once the oldest is a second old the newest go first, and one place in eight goes to the oldest whose client is still there.
That needs a fair order of its own, since [giving places to the oldest in one queue failed](bugs/retry_collapse.md).

**A retry joins.** When a keyed request's client hangs up, its entry stays for one more attempt's time. A copy with the same caller, database and key takes over that entry, with its age, but brings its own body and deadline.
An entry with no client is never forwarded. A copy that comes through another door joins at the owner, by the key's lock. This gives a retrying client the patient's place. It saves little CPU unless clients return to the same door.

**What must stay true.**

- A step of an open transaction passes both queues, since all that wait may be waiting for it. The door still skims a held body for its baton.
- A request that was only held, or sent back, has not run. One that was ever in doubt is never told so. The router's `in_doubt` and the deadline in `commit.rs` do not change.
- The token is checked at the door and in `commit.rs`, and once after the last queue, before a read or a creation. The door checks again before forwarding only if its keys or rules have changed.
- Held bytes are charged to their tenant. Pings and seals wait in neither queue, and an owner that sends calls back counts as making progress.
- The grant is an appended field of `Ending`, and `Outcome::SentBack` keeps its meaning. An old door resends at once unless `Feedback::waited` is long, so a call that is sent back reports `LONGEST_WAIT`.
  A new door halves its own limit when an old owner, which grants nothing, sends a call back.

**The pieces,** which touch separate files. The first three can be built side by side, once `Grant { calls, is_over_share }` is in `cluster/messages.rs`.

| piece | files | interface | what leaves |
|---|---|---|---|
| 1. the owner's queue | new `protocol/scheduler/inbox.rs` | `push(account, call) -> Option<evicted>`, `pop()`, `charge(account, time)`, `grant(door, tenant)` | |
| 2. the held queue | new `protocol/scheduler/held.rs` | `hold(account, key, waiter, now)`, `handle_hang_up`, `handle_answer(grant)`, `next(now)`, `expired(now)` | `cpu/window.rs`, `shedding.rs` and seven of their constants |
| 3. a cheap head | `api/accept/`, `api/admit/` | A fixed reservation for a connection and a request; no task until a request is let through; one delay for refusals | most of `http2.rs`; `refusals.rs` |
| 4. running 1 | new `node/runtime/scheduler/inbox.rs`; `database/dispatch.rs`, `serve.rs` | `Inbox::turn(call)` | `first_turn` and its timer |
| 5. running 2 | `node/frontend/door.rs`, `router.rs`; `api/admit/socket_call.rs` | `Node::begin_attempt` takes the key too | `throttle.rs` |

B, C and D go, and G is written once. A stays, since it guards what comes before any account is known. F stays until a scenario shows that it can go.

**How to judge it.** The expected failures in `overload.rs` and `cpu.rs` must pass, with the rest of `cpu.rs` and `backlog.rs` unchanged. Then it must beat today's build on `overload-all` before the old code is deleted.
The simulator charges by the poll, so it will flatter a design that does more in each: the cost of a held attempt must be measured on a real node.

**Its limit.** An attempt must still be read. At 5 µs beside a commit of 250, attempts at 50 times capacity take every core, and only clients that back off can prevent that.
The open parts of [idle_sockets_fill_the_node](bugs/idle_sockets_fill_the_node.md) and [waiting_bodies_fill_the_window](bugs/waiting_bodies_fill_the_window.md) belong to piece 3, and no queue mends them.

**Weighed and not chosen.** Holding everything at the owner needs no grants, but then the whole fleet's retries land on one node. A priority level that doors compare with a hash, as in DAGOR,
needs no held queue, but it refuses where a failover's backlog should wait.
