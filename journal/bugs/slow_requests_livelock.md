# slow_requests_livelock: too many slow requests at once all miss their deadlines, again and again

**Status:** fixed. **Kind:** hang, broken promise ("An overload ends when its work is done", P6). **Found by** [a run of the lab's fault tests](../fault-tests-after-the-fixes.md).

**How it showed.** `workloads/storm.toml` on 8 cores, where each node has one request thread. Its load passed, but the read-back called 897 of 8,000 databases `Unreadable`.
That asks for 1,536 databases at once, each with a scan and `PRAGMA integrity_check` of 1 to 50 MB of cold pages, and all the large ones have one home. For three minutes its thread was busy, and the attempts ended with 504.

It needs no fault. Twelve nodes of one thread, with only the group `victim` and a load of 9 s, do the same. There the thread spent its time unpacking pages and scanning them, and three attempts in four got 504.
With two threads, all 2,000 databases were read in 114 s and were sound. That was `6eb8f3a`; with one thread, `ea4c990` left 916 unread. No older build was tried.

**Cause.** CPU is shared equally among all accounts that have begun a request (processor sharing), and nothing but the 8,192 stacks limits how many do. So each of *n* gets an *n*th of the time until its deadline.
One that needs more is dropped, its work is lost, and its client sends it again. The small ones end and leave. Once all that are left need more than their share, none ever ends, though one after another they soon would.
The window does not help, since it goes by the wait for a request's first turn, which an idle account gets at once.

**Fix.** Admission control for [reruns](../../docs/internals/scheduler.md#cpu), in `protocol::scheduler::cpu::reruns`. The owner remembers the account and the body's hash of a slow request that it dropped.
When that comes again it needs one of four places for each thread, and if it is dropped even then, one of a set with one for each thread. The rest get 429 after a second, and have run nothing.

That left two cases, which were mended later.

- **Retries with other bodies,** as with a new baton or a timestamp in each, were not known again. Once an account's new requests have been dropped twice in a row, its next now needs a place when it has had a quarter of the offloaded time
  that the last one had. If there is none it is undone at once, so it never waits while it holds the writer's turn. Its 429 is held back in proportion to the crowd, since each such attempt costs 10 ms or more. A success ends this, unless it took over a second and the account has more like it.
- **The runaways of two tenants could take all the places.** The CPU is shared by tenant, so a tenant that has no place now gets one unless there are as many *tenants* as places.
  From then on they take turns: one that has had a place gets no other before those that it kept waiting.

**Test.** In the simulator's `cpu.rs`: `slow_queries_that_are_too_many_to_end_together_end_in_turn`, `queries_that_each_need_a_whole_thread_end_in_turn`
and `slow_queries_whose_clients_give_up_early_end_in_turn_and_hold_up_no_small_commit`. The twelve nodes of one thread, on 4 cores, read all 2,000 databases in 65 s with the first fix, where a build without it left 822 unread.
For the two later cases, `slow_queries_whose_retries_have_other_bodies_end_in_turn` with the three after it, `the_reruns_of_two_tenants_runaways_get_no_other_tenants_rerun_refused`, and the tests in `places.rs`.
On a real node of two threads, on crowded cores, 100 clients sent a query of 0.2 s with another body each time, and gave each attempt 4 s. All were answered in 33 s, in one run. In runs where the query took 0.4 s, a build without the fix answered none in a minute.

**Cost.** A lock for each request, and one for each offloaded slice. The first attempts are still lost, and with other bodies the second too. Those still cost 10 ms each, so a crowd whose clients come back 100 times a second for each thread leaves no time for the rest. A slow request that was dropped for another reason, such as a stall of the bucket, is a rerun too,
and a rerun keeps its place while it waits for a page or the writer's turn. An account whose new requests keep being dropped can get 429 for another slow request of its own.
A request that has been dropped twice waits for its tenant's turn at a whole thread, which may be 10 s for each tenant ahead of it. A place can stay empty for 10 s, for a tenant that does not come back.

**What failed.** At first a rerun with another body ran an offloaded slice before it was known. On that node, with the query of 0.4 s, only 10 were answered in one run and 65 in another, probably because those slices took most of the time. Holding the refusals back four times as long did not help.
Nothing else was built. Finishing each tenant's oldest slow request first would not do, since without tokens each database is a tenant, and a thousand tenants' oldest are still too many.
Finishing the node's oldest first gives each its turn just as its client leaves, and puts every slow query behind others' runaways.

**Attacked,** in its first form, by reading. The 429 comes after the look for the key and before any SQL, binds no key, and is not passed on while an earlier attempt is in doubt.
A place is given back on every way out, also from a wait that is cut short. No step of a transaction waits for one.

**The later cases were attacked** by reading, and with the audits `shares.py`, `hostile.py` and `greed.py everything`, in which no calm request was refused. No two tenants can yield to each other, since the one that has waited longest yields to none.
A request that is never offloaded needs no place unless its own body was dropped. Each refusal lowers the time at which an account's requests are taken for reruns, so after a few, any that is offloaded needs a place. The first success of under a second ends that.
