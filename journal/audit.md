# The audit

The lab and the simulator were written beside the node, from the same design, and could share its blind spots.
`tests/audit/` was written by someone who wrote none of them, from the documents, in another language. What is promised and
what checks it is in [docs/guarantees.md](../docs/guarantees.md).

## How it judges

Every write appends to a table with no unique column, and each row holds a running sum of numbers that the *server* draws.
So (position, sum) names one execution of one history. The log read back after the loss of every node and disk gives the
order of all writes, and linearizability is then a comparison of times, with no search.

## Runs

Five nodes, cloud latency, 1% each of lost replies, late writes and conflicts, on a shared 32-core machine that was often
busy. A full run takes 3 min 45 s and about one core; a short one 57 s. "Gap" is the longest that a database took no write,
counted from the latest fault and leaving out fleet-wide ones.

| node | run | calls | writes acknowledged | gap | violations |
|---|---|---|---|---|---|
| 38db0d4 | short, before any check for A1-A3 | 23,640 | 8,251 | 7.3 s | none of the node's; see the audit's mistakes |
| 6216af2 | seed 1, no check yet for A2, A3 | 77,677 | 26,750 | 9.8 s | A1: 17 |
| 6216af2 | short | 17,455 | 5,903 | 7.3 s | A1: 11 |
| 916e500 | seed 1 | 79,932 | 28,197 | 11.6 s | A1: 23, A2: 17, A3: 2 |
| 0f04d51, with their fixes | seed 1 | 83,896 | 30,583 | 11.6 s | none of the node's; see the audit's mistakes |
| b9b1b33 | seed 1 | 90,687 | 35,534 | 9.5 s | none |
| b9b1b33 | seed 2 | 97,548 | 37,905 | 15.3 s (A7) | none |
| b9b1b33 | short | 22,462 | 8,775 | 5.7 s | none |

Four more runs were stopped early, unjudged, to free the machine, so nothing after b9b1b33 has been audited: not the
change that measures a read lease from its request's arrival, which was only read. No run lost an acknowledged write or showed a row that later disappeared.

## Findings

A1 to A3 were found by reading and then reproduced; each now has a check that fails on the old node.

- **A1. `TRANSACTION_LOST` was said of transactions that had committed.** A `COMMIT` with no key, sent again with its baton
  after its stream was forgotten, found no idempotency record. The client would start again and apply it twice. Fixed: the baton is the key.
- **A2. "Or look" was unsafe after a 504.** A forwarded call had no deadline, waited out a cut, and committed after the client had
  looked. Fixed by a deadline on the owner's clock. After no reply at all it remains so, and the documents now say that.
- **A3. `IDEMPOTENCY_KEY_REUSED` skipped the gate**, and told of a commit that then vanished. Fixed.
- **A4. Each abandoned `BEGIN IMMEDIATE` holds the writer's turn for 5 s.** Eight, delayed by a cut of half a second, gave a
  healthy database 10.3 s with no write and then a 429 (on 6216af2). Since then a hang-up drops those that are still waiting.
- **A5. A bucket that took over 1.8 s for every write was a total outage.** By reading only. Fixed; the audit has no such scene.
- **A6. `GET /db/NAME` claims a database whose owner has died**, though it was said to wake nothing. Harmless.
- **A7. `DELETE` and `VACUUM` on a database larger than the disk cache held up its writes for 15 s**, twice, with a healthy
  owner. Probably its cold chunks are fetched one after another; that was not traced. At 20 s it would fail P5's check. Fixed later, with A8 and A9.

## Whether the checks can fail

Every run ends by doctoring its own record in 31 ways, each of which a named check must catch. Four broken nodes were also
built, and each given one short run:

| the node | violations |
|---|---|
| does not wait for a commit to be durable | 23 lost writes, 42 vanished states, and four other checks |
| does not gate reads | 9 vanished states, and two other checks |
| drops idempotency records in a failover | 191 writes applied twice, and four other checks |
| trusts a read lease of any age | **none at first**; then 9 stale reads, 12 of a dead epoch, 15 during a cut |

## The audit's own mistakes

- **Busy databases hide stale reads.** The last broken node took a write that could never be durable, and every later read
  waited behind it. Twenty databases are now written only through unharmed nodes.
- **The first corruption hit five empty files**, just after a wipe. It now goes on through the run, and the bytes are reported.
- It expected SQLite's extended constraint code, which nothing promises: 1,490 false alarms in the first run.
- Once A1 was fixed it raised 670 alarms of stale reads. All were a second keyless `COMMIT` that rightly got the first reply, and
  was dated from the second sending. It is now dated from the first, like a keyed repeat, and the same record passes.

## Three tests that their author had changed

- **`an_owner_that_thaws_…`: the change is right, and stricter.** Without the wait the old owner could take the write itself, and
  the higher epoch proves that it did not. But the test is weaker than its name: it reads *after* SIGCONT, in a race with the
  node's finding out. The same steps against the node that trusts any read lease caught it 3 times in 8, and 8 in 8 with the read sent
  *before* SIGCONT. The audit does the latter.
- **Bad SQL may raise `txid`: as strict as it needs to be.** A key binds a request that tries to write, so the idempotency record is required.
  Rows and schema are still compared, and the tests of 4xx still require an unchanged `txid`.
- **`BEGIN TRANSACTION READONLY` forbids nothing: none of P1 to P5 needs it**, and `docs/api.md` says so. But a write in such a
  transaction does commit, which a JavaScript user who asks for `"read"` will not expect, and no test pins either behaviour. Such a write is now refused.

## The second audit, after the last fixes

By someone who wrote none of the code or of the audit. Node 2a6d7c9; both runs side by side, once each, on the busy machine.

| run | calls | writes acknowledged | gap | violations |
|---|---|---|---|---|
| seed 1 | 93,202 | 36,404 | 14.2 s | none; 31 of 31 forgeries caught |
| seed 3 | 98,726 | 38,502 | **22.5 s** | **P5 once, and one database of 51 was not read back**; 30 of 31 |

- **A8. P5 was broken. Fixed [later](scans.md).** `bulky-1` had grown to 60.6 MB, on nodes with 32 MB of disk cache. It took no write from 160.7 to
  197.0 s, across a kill of the fleet (166.5 s) and the loss of its owner (174.5 s). The successor had it by about 180 s, but writers
  then waited for their turn until 197 s, or got 429. A `DELETE` of all its blobs was being sent again and again, and never
  committed. This looks like A7; it was not traced inside the node.
- **A9. The same database could not be read back. Fixed with A8.** All 40 attempts at its log and `integrity_check` met the client's
  timeout, which is at most 8 s. All 401 "lost" writes and 628 "vanished" states are this one missing reading, so **P1 is
  unverified for it, and not shown false**: no two replies disagreed on any of 400 positions, and all 17 old keys that were
  repeated after the last wipe got their first reply. The bucket goes with the run, so it could not be read again.
  It needs no fault: on one idle node with the same caches, restarted on an empty disk, `integrity_check` of 60 MB got a 504
  after 20 s. After a kill soon after the writes, when the pages presumably came with the replay, it took 0.1 s. Default caches were not tried.
- **The forgery that was missed is at fault itself.** It starts its 21 s at the first fault, here an 11 s stall, which is excused.
- **A10. A query plan could pass the gate. Fixed in `906037e`.** With the bucket stalled, `EXPLAIN QUERY PLAN` showed the plan of a second
  `ANALYZE` that was not durable: a pooled connection counts as having seen only the last change of schema. So the design's rule 3 is
  false in this case. Rows, `page_count`, "no such column", `EXPLAIN` and `describe` were all held when they depended on such a commit.
- **A11. `PRAGMA data_version` moves when another database uses the shared connection. Fixed [later](bugs.md#data_version-the-temp-header-and-readonly).** No row, TEMP table, setting, count or rowid crossed.

The README's "a delay and not an error" is too strong: an open transaction is lost, and 25 of about 20,600 probes through unharmed
nodes got 504 and 39 got 429. No audit client changes a schema under faults, and the audit does not tell P3's "after a lease says nothing" from its 2 s.

### Five more tests that their authors had changed

- **An attempt that a stall left under a second is excused: strict enough.** A database that stays away fails the next attempt,
  and every request's 20 s are still counted. It can hide about a second more, once for each stall, for a database that nobody had
  asked for. It also excuses quick refusals, not only timeouts, and no doctored history pins it.
- **Drawing seeds until each rare path is reached: as strict on promises.** Seeds 0 to 299 always run and any violation fails at
  once. Only coverage is looser: a path can grow ten times rarer unnoticed.
- **A parse error's `saw` is the schema's transaction: right for parse errors**, but the change beneath it brought A10 and A11.
- **More threads for the generator: as strict, but not the same run.** Rates, timeouts and checks are unchanged. Arrivals are
  seeded by thread, so the change draws every smaller workload's schedule anew, and a pass after it does not clear a failure before it.
- **The thaw test reads before SIGCONT: stricter.** If 200 ms is too short it is only the old test again, and cannot fail wrongly.

## After the last fixes

On `906037e`, seeds 1 and 3, once each on 8-core virtual machines: all 18 checks pass, with 36,054 and 38,462 writes acknowledged and longest
failovers of 9.9 and 9.5 s. Seed 3 still fails on its faulty forgery. No database grew past 30 MB in these runs, so they do not show that A8 and A9 are gone.
Those were later reproduced without the audit, and fixed: see [scans.md](scans.md).

## The third audit: whole databases, schemas, sockets and tokens

By someone who wrote none of the code, nor the earlier audit. Its clients, scenes and limits are as they were; the fleet now has keys,
and new clients run beside them. There are 29 checks and 56 forgeries. A deletion destroys the log that gives the order of writes, so for
five pairs of databases that are deleted, imported and forked onto each other, `order_checks.py` searches for an order instead.

Each was run once, on 32 cores with a load average of up to 138. A short run now takes 70 s, against 57.

| node | runs | writes acknowledged | longest failover | violations |
|---|---|---|---|---|
| with tokens, before peers had TLS | seed 1 | 40,412 | 9.4 s | A12; and our first mistake |
| `09a027c` | seeds 2, 3 | 39,482; 37,845 | 8.6 s | A12 only: its database could not be read back, so P1 is unverified for it |
| `09a027c`, with the default memory cache | seed 4 | 41,802 | 8.3 s | none |
| `814eba1`, with a broken socket (our second mistake) | short; seeds 1, 2, 3 | 10,608; 47,882; 46,384; 48,881 | 8.8 s | only that break's, in the three full runs |

A full run has about 1,100 changes of schema, 300 deletions, 300 imports, 90 forks, 400 exports and 17,000 answers on sockets. No whole file was wrong.

- **A12. A scan of an imported database never ended on a small cache. Fixed in `814eba1`.** An import was cut into slices of a 32nd of the cache,
  and reading ahead starts afresh in each layer, after four chunks. With 24 MB of cache, 64 MB made 82 slices of three chunks, so nothing was ever read
  ahead, and scans and `integrity_check` met the 20 s. It needed no fault and no load, and was not starvation: in one such 20 s the
  nodes' and the bucket's threads waited 0.3 s for a core. With the default cache it took 3.3 s. Slices are now 16 MB whatever the cache.
- **The audit on `main` could not start** from the arrival of tokens until this one: a node without keys refuses its `Host`.
- **Our first mistake.** `counts_never_start_again` first wanted a higher `epoch` as soon as an import was answered. The documents say only
  that the epoch *ends*, and a sleeping database names its last. The check now demands that the database be asleep or in a later one.
- **Our second.** The broken node below was built in the same `target/`, and Cargo kept its `roost-hrana` for the next honest build. All three seeds then
  found statements committing behind a refused `BEGIN`. The build's log and the library's date showed why; the runs on `09a027c` had no such thing.

One node was built with five breaks at once. A short run caught four: an export with no checkpoint (19 stale files), a deletion that
drops keys (28 wrong repeats, and all five pairs impossible), `READONLY` ignored (5), and a read-only token that may delete (126).
Only full runs caught the fifth, a socket's stream that goes on after a refusal (4 to 6 times each), because a short run seldom refuses one.

### The fault tests that had been changed since `edc5241`

| test | verdict |
|---|---|
| `an_idle_fleets_traffic_…` | As strict: the same 5% of a rate. Longer windows dilute a cost paid once, but any request for a database's objects now fails it. |
| `check/garbage.rs` | Stricter. Orphan layers and late remains were only counted, and now fail. Segments below the watermark are bounded by the rule `reuse`. |
| the network's dropped calls | As strict: both old fates remain, each for a third of calls. |
| `retries_of_clients_that_have_gone_…` | Narrower: only one fate was left. **Tightened**: it runs with each of the three, and with all mixed. |
| the rule `checkpoints` | Strict enough. The one new case must be exactly the next transaction, release the database and be no claim. |
| the rule `births` | It excused any released record of epoch 0. **Tightened**: only one with no transaction. |
| `a_failover_takes_21_s` | As strict: the same 21 s against the same check. It passed on every seed here. |
| `frames.rs`, its addresses and time limit | Stricter. |
| `frames.rs`, with TLS | Looser: half as many cases, and half of those spent on the handshake. **Tightened**: as many reach a message as before. |
| `compressed_commits` | Looser: half as many zstd frames. **Tightened**: each case forges one of each kind. |
| the lab's owners, with shedding | As strict with none. Otherwise it gives up certainty only where a reported change could have moved the database, and gains its second choice. It takes the nodes' word for what they shed. |
| the engine's `differential.rs` | Stricter: the same seeds and requests, with more statements, bodies that do not compress, and a check of each body's period. |

Nobody had flagged these, and none is looser. The model of layers now deletes only what a search has listed, and gains a promise and two flaws. The ownership
models keep their sizes. The simulator's plans and scenarios keep their slices' sizes. The lab's count of lost terms was only moved. The simulator's and the fuzzer's
buckets now judge a condition with the node's own `Condition::holds_for`, so a mistake in its two lines would blind both; the test bucket does not use it.

## A node that ended

On `340f3ea`, seeds 1 and 2 passed all 29 checks. **Seed 3 failed `the_fleet_heals` five times**, and passed the other 28. The same seed had passed on `45ee8db`.
The process of n3 had ended, between 25 and 79 s into the run, and the audit started no other until a later scene killed that node. In that time n3 was frozen for 6 s, while n4 was cut off from everything.
The other four served every database, and the longest failover was 10.1 s. Neither n3's log nor its exit status was kept. The kernel logged no segmentation fault and no kill for
want of memory, which leaves a panic, or a signal from outside on a shared machine.

**The cause was found only [later](#the-fourth-audit-crowds-and-the-shorter-seal).** We read what a thawed node can reach in `node`, `engine`, `host` and `api` for assertions and for arithmetic that can panic, and then
tried to make it happen again on `74bfdb1`, which has the same code but for one limit. Two or three fleets shared six cores with a compiler. No node ended in any of these:

| what was played, under the audit's clients | how often |
|---|--:|
| seed 3's first two scenes, as they were | 36 runs |
| the same scene with other victims, half of them after a stall | 24 scenes |
| every node frozen for 3 to 7 s, over and over for 170 s | 9 runs |
| the same, on a build with overflow checks whose threads pause at random, and whose SQL is cancelled, interrupted or refused memory at random | 4 runs, 174 terms lost |

The audit now prints the exit status and the end of the log of a node that has ended.

## The fourth audit: crowds and the shorter seal

By someone who wrote none of the code, nor the earlier audits. The eleven scenes and their order are as they were. Five more follow them, and there are
32 checks and 59 forgeries. Each run was made once.

| node | run | writes acknowledged | longest failover | violations |
|---|---|--:|--:|---|
| `4aa92e5` | short, on 8 cores; on 2 | 16,059; 18,987 | 6.1 s | none |
| `4aa92e5` | seed 17 | 59,829 | 8.5 s | none |
| `4aa92e5` | seed 3 | 88,421 | 8.4 s | **`the_fleet_heals`, three times** (A13) |
| `cb5177f` | short, on 2 cores: 95 s, where it had taken 71 | 16,021 | 6.2 s | none |
| `beae5f5`, with A13 fixed | seed 3 | 64,409 | 8.5 s | none |

- **A13. The node that ended was hung up on, and the fault was the audit's.** This time its status was kept: SIGHUP, while it was frozen, in the second in which the shell
  that had put the audit in the background ended. That orphans the process group, and the kernel then sends SIGHUP if a member is stopped. Ours sends it to that member alone:
  of two `sleep`s started in the same way, the stopped one died and the other did not. In sessions of their own both lived, so nodes now have one each.
  The earlier failure also took a node that had been frozen, and left no trace in the kernel's log. Its status is lost, so that it was the same is only very likely.
- **A14. A read waits behind 64 writers.** With a transaction open and 60 writers waiting, a read took 2 ms. With 70 it took 4.6 s, until the transaction had been
  evicted for idling. The limit used to be 512. It gives no wrong answer, and is now a [known gap](../docs/internals/promises.md#known-gaps).

Reading found nothing wrong in the trust that segments state, a drain's seal from memory, packs that leave records behind, the sweep, the early creation marker,
the places of windows, rooms and lines, or the gathering of HTTP/2's writes.

One node was built with three breaks, and given a short run. A transaction whose steps wait in the window was caught. So was an owner that trusts its read lease 0.9 s longer
than it says: two stale reads, as it seemed dead. An honest owner's last read had come 0.6 to 0.9 s before its successor's first reply, so a smaller lie would pass.
A window that refuses after 6 s and not 15 was **not caught**: the crowd was through it sooner.

### The tests that had been changed since `74bfdb1`

| test | verdict |
|---|---|
| `a_scan_of_more_than_the_caches_hold_…` | **Looser**: a `DELETE` may take 50 round trips, where it had 40. It bounds a cost and injects no fault. Its author saw 25 to 45 on other seeds. |
| `a_database_that_cannot_sleep_…` | Its timing changed: it waits a round trip, to set up its case. It asserts the same. |
| `a_small_database_wakes_and_sleeps_…` | **Looser**, by design: a wake by a write that has `CREATE TABLE` now reads the creation marker. One by a read still may not. |
| the simulator's `Plan` | One more die, drawn before the load. No limit changed, but **the seeds that once failed now play other runs**, and guard their bugs only by chance. |
| `at_three_times_capacity_…`, and the tests of restraint | Gone with the refusals that they tested. Nothing as strict bounds the threads' queue outside the lab. |
| `scripts/test` | It builds with the old settings, so the release build's whole-program optimisation is not what it tests. |
| the rule `tidiness`, `a_creation_costs_…`, three more old seeds, six new scenarios | Stricter. |
| the lab's checker and load, the workloads, the audit's checks, the other scenarios, the breaks | Unchanged, or only moved. |

### At `1e251f9` and `a114e40`

Each was run once, side by side with the others of its commit. All 32 checks passed, and all 59 forgeries were caught.

| node | seeds | writes acknowledged | longest failover |
|---|---|---|---|
| `1e251f9`, the release build | 1, 2, 3, 29 | 63,376; 64,365; 62,934; 61,790 | 9.4; 8.9; 8.4; 8.5 s |
| `a114e40`, the quick build | 3, 31 | 66,839; 64,434 | 8.7; 8.3 s |

The second lets a node give up a sweep at any point, as the end of its term already could. The audit is too short for a term's last sweep, and does not look for garbage.
