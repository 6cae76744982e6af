# Showing a fleet to its operator

**The problem.** One page should show 80 nodes, with history, through whichever node the browser can reach, and cost nothing while nobody looks.

| option | why not, or why |
|---|---|
| the browser asks each node | It often reaches only a load balancer. |
| load rides on the lease, in the term's record | Each look would cost 80 bucket reads, and history would need writes. |
| load rides on pings | Only three nodes ping each, so it would have to be gossiped, watched or not. |
| **the node that is asked asks the others** | Chosen. Each keeps ten minutes of 2 s tallies, and gets a second to answer. |

On 80 idle nodes (one busy machine, a debug build), four surveys with 12 s of history took 84, 54, 44 and 11 ms, and each reply was 53 KB.

Plain `/fleet` still asks nobody. The lab reads it from every node once a second, which would have been 6,400 calls a second.

Tallies hold histograms' counts and not percentiles, which cannot be added over nodes. They travel with their age and not a time, so a wrong clock shifts nothing.
The price of keeping them in the nodes is that a dead node's past leaves the charts of a page that is opened later.

**The reason for a seal** goes in the swap that begins it, so it costs no write, and the sealed node can read why. Two sealers used to write the same bytes and both
win that swap; now one loses and reads the record again. A new node knows only the terms that are still listed, so the survey also asks the eldest for those that it remembers.

**The library** is `prometheus`, whose histograms are atomics. Labels are resolved at the start, and each node has its own registry, since the simulator runs many in one process.
A request pays four readings of the clock, two histograms and a counter. That was not measured apart.

**Seen only in screenshots.** On a linear scale a takeover's seconds would flatten the waits, but whole decades left the median lying on the axis. A red line at zero looked like news.
While a fleet starts, its nodes' shares add up to several times the limit, which took over the budget's scale.
