# A herd of wakes uses up the ports

**Status:** fixed, but not run again on many machines.

## The problem

After a whole restart of 24 machines, [reading back 127,000 databases](where-the-time-goes.md#peak-again-with-peeks-tickets-and-the-catalogue) took 182 s where it had taken 83, and 41 got only 429. Tickets were the suspect.

## The control

Two nodes with one core each, on a busy machine. A client asked for `integrity_check` on each of many sleepers of 1 MB, a fixed number at once. Both fleets ran side by side, once. `aa27ec44` is a less optimized build.

| sleepers; at once; checks in a request | lanes (`aa27ec44`) | tickets (`34eba81b`) |
|---|---|---|
| 2,500; 1,500; 2 | 20.8 s; 66 refused, 2 timed out | 22.6 s; none refused, 47 timed out |
| 1,800; 700; 10 | 47.7 s; 2,292 refused, 427 timed out | 43.3 s; 2,638 refused, 371 timed out |

So tickets are no worse. The refusals of the second row are nearly all of *reruns*: slow requests that had shared the offload threads until their time ran out. That is so with either build, and is not mended.

## The cause

The nodes' logs of the slow run had been kept. By their sampled requests, 21 nodes had finished after 90 s. The last one was nearly idle for 80 s, and woke almost nothing.
Nine of the 24, with all three that were late, had logged `Cannot assign requested address` for requests to the bucket.

A node kept 32 idle connections to the bucket for each runtime. A herd's reads come and end in bursts of hundreds, so most connections were closed after one request. Each then keeps its port for 60 s, and Linux has about 28,000 for one address.
That allows 470 new connections a second. On loopback Linux reuses such ports at once, which is why no run on one machine showed it.

The run's length was then the client's patience of 180 s, and said nothing about the fleet's speed.

## The fix

A node keeps up to 1,024 idle connections, for the same 15 s. It never has more than it lately needed at once.

**What is left.** A request that is given up, such as the loser of a race, still closes its connection. Closing with a reset would free its port at once, but the HTTP client does not offer that.
