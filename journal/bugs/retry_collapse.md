# retry_collapse: after a short overload, retries kept a busy fleet from getting anything done

**Status:** fixed for a backlog of up to about ten seconds of load, and open beyond that. **Kind:** broken promise ("An overload ends when its work is done", and through it P5).

**How it showed.** [`peak-kill` at full size](../fault-tests-after-the-fixes.md#at-79fc3cf) fell to a quarter of its commits, and stayed there. It is no regression, and the kill did not cause it.
At `79fc3cf` commits fell five seconds before the kill, and three before any attempt failed. `b536d18` collapsed on the same machine during its warm-up, with 16,652 violations. Just then the kernel took 22 of the 32 cores
for ten seconds, where it usually takes 6, while memory grew. That is probably the [first touch of a virtual machine's memory](../cpu-per-request.md#runs-that-collapsed). The bug is that the fleet never came back.

**Cause.** A request that is behind is tried every 3 s, so a backlog grows by itself once its attempts take more CPU than is spare. Five things made attempts dear, or wasted their work.

1. *No window held them.* Only an account whose call had waited was throttled, at one node and for a second. Here each of 60,000 databases is its own tenant and seldom comes to one node twice. So every attempt went to its owner,
   was parsed, waited a second, and was sent back.
2. *The windows served accounts in order.* They were newest first only within an account, and these had one request each. So a request had its turn as its client left.
3. *Each overdue call had its owner pinged,* by every node, and through two relays if the answer was slow. That grows with the square of the fleet: 60 nodes answered 8,400 pings a second in place of 700, beside 9,600 requests.
4. *A request that waited for its body woke four times a second,* to see whether its memory was wanted. When a node reads too slowly, the lab's HTTP/2 library sends all heads before any body. Those timers then went ahead of reading,
   so the bodies never came. With no answers at all, timers and the polls that they caused led the profile.
5. *Only the wait for a first turn was reported.* A request that has used up its account's burst waits behind every newcomer, whose first turns come at once. So in a crowd the windows stayed open, and many began and few ended.
   This showed in the simulator, once the others had been fixed.

Shedding played no part. A starved node is overwhelmed by 1,100 attempts a second, which neither make a flood nor would fill its places, and their accounts are not throttled.

**Fix.** While most calls of accounts that are not throttled wait long at an owner, they pass a second window (`protocol/src/scheduler/cpu/window.rs`). It refuses nobody sooner than the first does.
An answer reports the waits for all its turns. Both windows serve an old backlog newest first among the accounts that have not had their share. An owner that has just reported a wait is not pinged for an overdue call. Its watchers ping it as ever, and the trial for black holes is still sent.
Of a connection's requests that wait for their bodies only one has a timer, until memory is short (`api/src/body.rs`).

The small form is `peak-kill` with no victims and no kill, and a `load_spike`. All is on 8 cores of a machine whose other cores were building, one run each. Unless it says otherwise, the fix was in a build that also counted events. All were run before 5 and the two faults under **Attacked** were fixed.

| nodes, share of the rates, spike | `19f6f64` | with the fix |
|---|---|---|
| 24, 0.20, 3.5 times for 6 s | 9,000 to 16,000 answers a second, and behind after 46 s | about 20,000, and caught up in 12 s; the final build in 20 s |
| the same, without 2; without 1 and 2 | | caught up in 32 s; behind after 46 s |
| 60, 0.17, 3 times for 8 s, with no core to spare | 45 answers a second, of 9,000 | 7,400 to 14,500; the busiest databases stay behind |
| 24, 0.18, 4.5 times for 10 s | none | **3,400 to 8,600, of 9,400, and falling behind** |

`peak-kill` itself at `--scale 0.33`, for 60 + 90 s, had [left 396,340 unanswered](../fault-tests-after-the-fixes.md#peak-kill-on-too-few-cores) on another day. Now it had no violation and nothing unanswered, and missed two marks.
Overloads of a few hundred databases had their windows already, and gain nothing. `spike` left 4,248 unanswered, and `overload-all` at a capacity of 683 had a goodput of 0.76, and was only just catching up after 90 s.

**What is left.**

- An attempt must still be read and held, which costs a starved node about 50 µs and the generator 25. In the last row 200,000 requests were waiting, and their attempts took most of the cores. This is the limit of [overload_all](overload_all.md).
- The generator is starved too, since each of its threads gets the same share as a node's. In that row the nodes sent 14,000 answers a second, and it took 4,000 in time. That is not the whole cause: with priority over the nodes it sent more,
  they fell behind in reading, and nothing was answered.

**Test.** In the simulator's `cpu.rs`, `a_crowd_of_small_tenants_keeps_its_owner_at_useful_work` fails without 1, 2 or 5, `a_crowd_of_tenants_whose_requests_outlast_a_burst_keeps_its_owner_at_useful_work` without 5, and `an_owner_that_says_it_is_busy_is_not_pinged_for_each_call_that_is_overdue` without 3.
`bodies_that_have_yet_to_come_cost_no_time_while_memory_is_plentiful` is for 4. The fault test of [overload_all](overload_all.md), which is expected to fail, shows what is left.

**Cost.** While many tenants crowd an owner, and for 6 s more, a calm tenant's call waits for a place, ahead of those that have had more. Beside 20 greedy tenants the simulator's small commit took up to 0.6 s, in place of 0.1.
On a busy owner, a request of many slices now has its account throttled sooner. Among equals the oldest request is served last, so in an overload that lasts it is the one that gets 429 after 15 s.

**A bug that it brought.** A peer's garbled feedback could overflow a sum of durations, and end the node. The fuzzer of peers' messages found it. Nothing adds them now, and the charge is bounded: `garbled_feedback_overflows_nothing`.
That test fails with either half of the fix undone: the sum panics in any build, and the charge where overflows are checked.

That fix was attacked with 1,000 new cases of the same fuzzer, which all passed, and by reading what is done with each number in a peer's message, and with the durations and ages in the bucket. Every sum of those durations saturates or is bounded.
The fuzzer had never asked for a survey. In 7 of 1,000 cases that did, a garbled count of active databases overflowed, which in a release build gives only a wrong figure. It now saturates: `garbled_reports_harm_no_node_that_an_operator_asks`.
Two things were only read, and both need a garbling that passes the frames' checksums. A slot within 32 of the largest, in a pong, wraps in a release build, so that one look finds nothing.
And a reading of a peer's clock that is far ahead stands for as long as that peer's term, so the deadlines of calls to it would not expire.

**What failed.** A smallest window of 1 in place of 4 gained no more than the noise. Reporting only a request's longest wait, and not their sum, left the dearer crowd unfinished on all three seeds, and the other on one: it is many short waits that add up.

**Attacked.** In the simulator, and not on real nodes.

- *The crowd's test* had failed on one seed, and its SQL had then been made a tenth cheaper. It has its first cost again. Without 5 it failed on 6 of 24 seeds, and with it on none. But on a later build it failed on 5 of 16, for a second cause.
  A crowd was forgotten after 2 s, while an owner that works off calls whose clients give up is silent for 3. The whole backlog was then let through at once, and the collapse began again.
  It is now remembered for 6 s, and 20 s of work takes about 24 on each of 40 seeds, of the 40 allowed. Clients that wait longer than 6 s for an attempt were not tried.
  Crowds whose requests are 2.5, 5 and 10 times as long took 19 to 20 s.
- *The second window slowed a calm tenant* beside one greedy tenant with 300 databases, whose slow calls held the places. Its commits took up to 0.8 s, where they had taken 0.11. Now a tenant that has had no long wait goes around
  that window, unless most such tenants' calls wait long too. Beside one or five greedy tenants the longest took 0.15 s. The test is `a_crowd_of_a_few_tenants_databases_holds_back_no_other_tenant`.
- *The body with the timer could keep the others asleep.* If its next piece had to wait for memory, it kept its post and looked no more. So a stalled body on the same connection kept the very memory that was wanted, and the calm one got 429.
  Now it leaves the post whenever it stops waiting for its client. The test is `a_body_that_waits_for_memory_gets_it_from_a_stalled_one_on_its_connection`.
- *A crowded owner was killed, frozen and cut off from the bucket, and the bucket was stalled for 4 s,* on two seeds each, while the crowd went on. It was half as much again as the owner could do.
  Through the three failovers a calm tenant's 36 writes all succeeded within 10.5 s, against 9.9 with no second window. The stall sealed nobody, but **6 of its 12 writes failed after 15 s.** All 12 had succeeded with no second window, or with the memory of 2 s.
  The likely cause is the order: they were the oldest in a backlog that never ended, and each of the crowd's tenants asks for as little as the calm one. That is the cost above, and it is kept, since the collapse was worse.
  An interactive transaction took up to 1.1 s in the crowd, and 1.5 without that window.
- 200 new seeds with `--lasting` passed, and 200 without, before the crowd was remembered for longer.
- *Only read:* calls that are slow for their wakes report no wait, so they make no crowd. A ping that is left out is sent a second later, unless the owner has answered again.
