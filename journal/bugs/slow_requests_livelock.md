# slow_requests_livelock: too many slow requests at once all miss their deadlines, again and again

**Status:** fixed for retries with the same body; open for others, and for places that runaways have filled (P6). **Kind:** hang, broken promise ("An overload ends when its work is done").

**How it showed.** `workloads/storm.toml` on 8 cores, where each node has one request thread. Its load passed, but the read-back called 897 of 8,000 databases `Unreadable`.
That asks for 1,536 databases at once, each with a scan and `PRAGMA integrity_check` of 1 to 50 MB of cold pages, and all the large ones have one home. For three minutes its thread was busy, and the attempts ended with 504.

It needs no fault. Twelve nodes of one thread, with only the group `victim` and a load of 9 s, do the same. There the thread spent its time unpacking pages and scanning them, and three attempts in four got 504.
With two threads, all 2,000 databases were read in 114 s and were sound. That was `6eb8f3a`; with one thread, `ea4c990` left 916 unread. No older build was tried.

**Cause.** CPU is shared equally among all accounts that have begun a request (processor sharing), and nothing but the 8,192 stacks limits how many do. So each of *n* gets an *n*th of the time until its deadline.
One that needs more is dropped, its work is lost, and its client sends it again. The small ones end and leave. Once all that are left need more than their share, none ever ends, though one after another they soon would.
The window does not help, since it goes by the wait for a request's first turn, which an idle account gets at once.

**Fix.** Admission control for [reruns](../../docs/scheduler.md#cpu), in `runtime/scheduler/reruns.rs`. The owner remembers the account and the body's hash of a slow request that it dropped.
When that comes again it needs one of four places for each thread, and if it is dropped even then, one of a set with one for each thread. The rest get 429 after a second, and have run nothing.
A place is taken before the request begins, so it covers the request threads too, and no rerun waits while it holds the writer's turn. Other requests of the same account have other bodies, and pass.

**Test.** In the simulator's `cpu.rs`: `slow_queries_that_are_too_many_to_end_together_end_in_turn`, `queries_that_each_need_a_whole_thread_end_in_turn`
and `slow_queries_whose_clients_give_up_early_end_in_turn_and_hold_up_no_small_commit`. The twelve nodes of one thread, on 4 cores, now read all 2,000 databases in 65 s, where a build without the fix left 822 unread. `storm.toml` itself was not run again.
Two are expected to fail: `slow_queries_whose_retries_have_other_bodies_end_in_turn` and `the_reruns_of_two_tenants_runaways_get_no_other_tenants_rerun_refused`.

**Cost.** A lock and a reading of the clock for each request. The first attempts are still lost. A slow request that was dropped for another reason, such as a stall of the bucket, is a rerun too,
and a rerun keeps its place while it waits for a page or the writer's turn. Two tenants' runaways can fill the first set of places and one tenant's the second, and others' reruns get 429 until a place is free.

**What failed.** Nothing else was built. Serving slow work in order of arrival would put one tenant's query behind others' runaways, since without tokens each database is a tenant.
A request whose body differs each time, as with a new baton or a timestamp among its arguments, is not known again, and still gets only an equal share.

**Attacked.** By reading only, and nothing was found. The 429 comes after the look for the key and before any SQL, binds no key, and is not passed on while an earlier attempt is in doubt.
A place is given back on every way out, also from a wait that is cut short. No step of a transaction waits for one.
