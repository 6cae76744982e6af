# repeats_hold_the_threads: 1,500 small repeats stopped a healthy node, and got it sealed

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** Other tenants' requests and the peers' pings waited behind them.

**Cause.** Each unpacked 20 MB on a request thread, under the database's lock and with no turn.

**Fix.** The index only hands out the block. A large one is unpacked on the offload threads, in its account's turn, and for one copy of a request at a time. A large reply gets a block of its own, so its neighbours' repeats stay cheap.

**Test.** The script, since the simulator gives unpacking no cost. The test of [waiting_repeats](waiting_repeats.md) takes the same path.

**Cost.** Two hops between threads for a repeat of a large reply.
