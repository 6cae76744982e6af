# retry_collapse: after a short overload, retries kept a busy fleet from getting anything done

**Status:** fixed in part. It is open for retries that alone fill the CPU, and recovery can take over 20 s. **Kind:** broken promise ("An overload ends when its work is done", and through it P5). **Found by** [a run of the lab's fault tests](../fault-tests-after-the-fixes.md).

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
Of a connection's requests that wait for their bodies only one has a timer, until memory is short (`api/src/base/body.rs`).

The small form is `peak-kill` with no victims and no kill, and a `load_spike`. All is on 8 cores of a machine whose other cores were building, one run each. Unless it says otherwise, the fix was in a build that also counted events. All were run before 5 and the two faults under **Attacked** were fixed.

| nodes, share of the rates, spike | `19f6f64` | with the fix |
|---|---|---|
| 24, 0.20, 3.5 times for 6 s | 9,000 to 16,000 answers a second, and behind after 46 s | about 20,000, and caught up in 12 s; the final build in 20 s |
| the same, without 2; without 1 and 2 | | caught up in 32 s; behind after 46 s |
| 60, 0.17, 3 times for 8 s, with no core to spare | 45 answers a second, of 9,000 | 7,400 to 14,500; the busiest databases stay behind |
| 24, 0.18, 4.5 times for 10 s | none | **3,400 to 8,600, of 9,400, and falling behind** |

`peak-kill` itself at `--scale 0.33`, for 60 + 90 s, had [left 396,340 unanswered](../fault-tests-after-the-fixes.md#peak-kill-on-too-few-cores) on another day. Now it had no violation and nothing unanswered, and missed two marks.
Overloads of a few hundred databases had their windows already, and gain nothing. `spike` left 4,248 unanswered, and `overload-all` at a capacity of 683 had a goodput of 0.76, and was only just catching up after 90 s.

They were run again at `001e154`, which has those fixes, and with the later two for starvation and stalls, in a build that had switches for experiments. The machine was busy, and its cores differed by up to half from minute to minute.
The small form had a spike of 3.5 times for 6 s. No `spike` had a violation, and every one failed.

| | `001e154` | with the later two |
|---|---|---|
| small, 18 nodes, 0.15, on 6 cores | caught up in 12 s, with a core to spare before | **collapsed,** 40 minutes later, with none to spare before |
| small, 9 nodes, 0.07, side by side on 3 cores each, with none to spare | 30,000 waiting after 25 s | 9,000, and falling |
| `spike`, on 6 cores, as far apart | 20,317 unanswered | 180,255 |
| `spike --scale 0.4`, side by side on 3 cores each; then with the cores swapped | 843; 66,056 | 19,089; 2,343 |

So the outcome followed the cores, and not the build. Two more small runs shared their cores with another fleet by mistake, and both builds collapsed.

**What is left.**

- An attempt must still be read and held, which costs a starved node about 50 µs and the generator 25. In the last row 200,000 requests were waiting, and their attempts took most of the cores. This is the limit of [overload_all](overload_all.md).
- *Clients that give an attempt about a second* are now held back by [three lanes](../one-way-in.md#three-lanes), which replaced the windows described here. That entry also has what real nodes do with them.
- The generator is starved too, since each of its threads gets the same share as a node's. In that row the nodes sent 14,000 answers a second, and it took 4,000 in time. That is not the whole cause: with priority over the nodes it sent more,
  they fell behind in reading, and nothing was answered.

**Test.** In the simulator's `cpu.rs`, `a_crowd_of_small_tenants_keeps_its_owner_at_useful_work` fails without 1, 2 or 5, `a_crowd_of_tenants_whose_requests_outlast_a_burst_keeps_its_owner_at_useful_work` without 5, and `an_owner_that_says_it_is_busy_is_not_pinged_for_each_call_that_is_overdue` without 3.
`bodies_that_have_yet_to_come_cost_no_time_while_memory_is_plentiful` is for 4. The fault test of [overload_all](overload_all.md), which is expected to fail, shows what is left.

**Cost.** While many tenants crowd an owner, and for 6 s more, a calm tenant's call waits for a place, ahead of those that have had more. Beside 20 greedy tenants the simulator's small commit took up to 0.6 s, in place of 0.1.
On a busy owner, a request of many slices now has its account throttled sooner. Among equals the oldest request is served last, so in an overload that lasts it may wait 6 s, or get 429 after 15 if the crowd's clients wait as long.

**Bugs that it brought.** A peer's garbled feedback could overflow a sum of durations, and end the node. The fuzzer of peers' messages found it. Nothing adds them now, and the charge is bounded: `garbled_feedback_overflows_nothing`.
That test fails with either half of the fix undone: the sum panics in any build, and the charge where overflows are checked.

That fix was attacked with 1,000 new cases of the same fuzzer, which all passed, and by reading what is done with each number in a peer's message, and with the durations and ages in the bucket. Every sum of those durations saturates or is bounded.
The fuzzer had never asked for a survey. In 7 of 1,000 cases that did, a garbled count of active databases overflowed, which in a release build gives only a wrong figure. It now saturates: `garbled_reports_harm_no_node_that_an_operator_asks`.
Two more were found by reading, and both need a garbling that passes the frames' checksums. A slot within 32 of the largest, in a pong, overflowed in a look at that peer's log. It is now bounded: `a_window_fits_after_whatever_slot_a_peer_reports`.
And a reading of a peer's clock that was far ahead stood for as long as that peer's term, so the deadlines of calls to it would not expire. The answer to any later call now replaces a reading that it refutes, which can only make deadlines earlier:
`a_reading_that_is_far_ahead_stands_only_until_a_later_call_is_answered` failed before. Calls that are made before that answer still bear the wrong deadline.

The windows also let *a calm tenant starve* in a crowd that lasted. With half as much again as the owner could do, and a stall of the bucket, 9 or 10 of its 12 writes got 429 after 15 s; without the stall, 3 to 8.
There were two causes. A request that missed its turn as a newcomer never had another. And one small write put its tenant behind every newcomer for a whole round of the crowd.
Now a request that is 6 s old also stands in a second fair queue, which gets one place in eight. All 12 succeed, within about 7 s, also at six times the owner's capacity.
A crowd whose clients give up sooner never reaches that queue. One whose clients wait for 7 or 10 s fills it, and is worked off up to 5% more slowly; the calm tenant is then one among too many, and most of its writes may still be refused.
The tests are `a_client_that_keeps_waiting_is_served_though_a_crowds_newcomers_never_stop_coming` and `the_patient_get_few_places_and_share_them_fairly`.

**What failed.** A smallest window of 1 in place of 4 gained no more than the noise. Reporting only a request's longest wait, and not their sum, left the dearer crowd unfinished on all three seeds, and the other on one: it is many short waits that add up.
Giving some places to the oldest in the one queue served only tenants that had had nothing: 2 to 5 of the calm tenant's writes still failed.

**Attacked.** In the simulator, and not on real nodes.

- *The crowd's test* had failed on one seed, and its SQL had then been made a tenth cheaper. It has its first cost again. Without 5 it failed on 6 of 24 seeds, and with it on none. But on a later build it failed on 5 of 16, for a second cause.
  A crowd was forgotten after 2 s, while an owner that works off calls whose clients give up is silent for 3. The whole backlog was then let through at once, and the collapse began again.
  It is now remembered for 6 s, and 20 s of work takes about 24 on each of 40 seeds, of the 40 allowed.
  Crowds whose requests are 2.5, 5 and 10 times as long took 19 to 20 s.
- *The second window slowed a calm tenant* beside one greedy tenant with 300 databases, whose slow calls held the places. Its commits took up to 0.8 s, where they had taken 0.11. Now a tenant that has had no long wait goes around
  that window, unless most such tenants' calls wait long too. Beside one or five greedy tenants the longest took 0.15 s. The test is `a_crowd_of_a_few_tenants_databases_holds_back_no_other_tenant`.
- *The body with the timer could keep the others asleep.* If its next piece had to wait for memory, it kept its post and looked no more. So a stalled body on the same connection kept the very memory that was wanted, and the calm one got 429.
  Now it leaves the post whenever it stops waiting for its client. The test is `a_body_that_waits_for_memory_gets_it_from_a_stalled_one_on_its_connection`.
- *A crowded owner was killed, frozen and cut off from the bucket, and the bucket was stalled for 4 s,* on two seeds each, while the crowd went on. It was half as much again as the owner could do.
  Through the three failovers a calm tenant's 36 writes all succeeded within 10.5 s, against 9.9 with no second window. The stall sealed nobody, but **6 of its 12 writes failed after 15 s.** All 12 had succeeded with no second window, or with the memory of 2 s.
  That is the starvation above.
  An interactive transaction took up to 1.1 s in the crowd, and 1.5 without that window.
- 200 new seeds with `--lasting` passed, and 200 without, before the crowd was remembered for longer.
- *A stall of the bucket that outlasted the 6 s* made every node forget the crowd, and let its whole backlog through. At three times its capacity the owner then lagged so far that it gave up its databases, on three seeds of three, and calm writes failed after 20 s.
  Now silence does not count while the crowd still waits and more keep coming. With stalls of 8, 12 and 20 s nobody is sealed, and the work ends about as much later as the stall lasted. The test is `a_crowd_is_not_let_loose_on_its_owner_by_a_stall_of_the_bucket`.
- Crowds whose clients give an attempt 2, 5, 7, 10 or 25 s were worked off at about the full rate, and so were those of 5 to 300 tenants on 200 databases. The body with the timer was read again, and nothing was found.
- *Only read:* calls that are slow for their wakes report no wait, so they make no crowd. A ping that is left out is sent a second later, unless the owner has answered again.

**Since then,** a node [catches up with a flooded connection first](../own-http2.md#the-steps). With attempts of 1 s it works off 20 s at twice its capacity. After three times it still answers next to nothing for a minute.

[Two more causes](../holding-at-the-door.md#what-changed) were then found in fleets of many nodes. Calls that were sent back went round the windows, which is fixed. The windows' floor is lower, but 24 nodes that were far short of CPU still collapsed.

[Ending an overload](../ending-an-overload.md) has the latest changes, their runs and their tests. What is left shows in `tests/faults/overload-small.toml`, which `tests/repro/small_fault_workload.py overload` plays, and that is expected to fail.

Since tickets, [`spike`, `overload-many` and `stall-busy` are much worse](../final-figures.md#faults-and-overloads) than at `aa27ec44`. The cause is not known.
