# small_request_flood: one tenant's flood of small requests delayed the others, and got a healthy node sealed

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** 200 HTTP/2 connections each sent 20,000 of `SELECT 1` to a node with one core, and hung up every two seconds. Another tenant waited 4 to 13 s, and sometimes the node was sealed.

**Cause.** Every request that was read became a task at once, in the runtime's own queue. That is served in order, and pings pass through it. Each connection read only so much at a time, but nothing bounded them together.
A connection that closed woke all its requests at once, too.

**Fix.** What a client can cause at will takes turns from a second `CpuQueue`, with a budget of 10 ms for each thread, fair by tenant and then by connection (`api/src/accept/turns.rs`). A request that the node itself wakes
goes round it, or it would hold a turn at SQL while it waited behind its own tenant's flood. The calm tenant then waited 0.2 and 1.0 s, in two runs beside other work.

Pings still share the request threads. Answering them elsewhere would hide a node whose request threads are stuck, which only that silence shows.
WebSockets take turns too, which no script floods. Not paced: the body of an HTTP/1 request that has begun, and peers' calls, which have their senders' windows. A tenant that shares a proxy's connection with a flood is read no faster than that.

A flood's surplus is [shed](overload_all.md).

**Test.** The three in `api/src/accept/turns.rs`, which count tasks and read no clock. Each fails with its part switched off, as the script does without the fix.

**Cost.** Two more allocations for each HTTP/2 request, and a lock and two readings of the clock for each turn. That was not measured.

**What failed.** Turns alone made [a long overload](overload_all.md) worse. Its backlog then stood in the socket, and the node read only requests whose clients had left.
GOAWAY did not cure that, since the library reads all that came before it.

**Attacked.** The fix had made a long overload last longer than it did at `b536d18`, which [is mended](overload_all.md). By reading, a silent or slow client holds no turn: one lasts for a single poll, and is given back if its task is dropped.
A thread that is reading never waits for SQL's queue or a lock, so the two queues cannot wait for each other.
