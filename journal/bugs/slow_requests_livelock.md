# slow_requests_livelock: too many slow requests at once all miss their deadlines, again and again

**Status:** open. **Kind:** hang, broken promise ("An overload ends when its work is done").

**How it showed.** `workloads/storm.toml` on 8 cores, where each node has one request thread. Its load passed, but the read-back called 897 of 8,000 databases `Unreadable`.
That asks for 1,536 databases at once, each with a scan and `PRAGMA integrity_check` of 1 to 50 MB of cold pages, and all the large ones have one home. For three minutes its thread was busy, and the attempts ended with 504.

It needs no fault. Twelve nodes of one thread, with only the group `victim` and a load of 9 s, do the same. There the thread spent its time unpacking pages and scanning them, and three attempts in four got 504.
With two threads, all 2,000 databases were read in 114 s and were sound. That was `6eb8f3a`; with one thread, `ea4c990` left 916 unread. No older build was tried.

**Cause.** CPU is shared equally among all accounts that have begun a request (processor sharing), and nothing but the 8,192 stacks limits how many do. So each of *n* gets an *n*th of the time until its deadline.
One that needs more is dropped, its work is lost, and its client sends it again. The small ones end and leave. Once all that are left need more than their share, none ever ends, though one after another they soon would.
The window does not help, since it goes by the wait for a request's first turn, which an idle account gets at once.

**Fix.** None has been tried. It needs admission control: once requests that had begun are dropped for want of CPU, only a few of those accounts' next ones should begin at a time, newest first, and the rest get 429 before they cost anything.
That must not hold up the same accounts' small requests or open transactions, nor let runaways keep the places. It must also cover the request threads, since a scan of cold pages does most of its work there.

**Test.** `slow_queries_that_are_too_many_to_end_together_end_in_turn` in the simulator's `cpu.rs` is expected to fail. Twelve queries of two seconds share one thread, and are not all answered in a minute.
