# When to take over

## The problem

A seal is always safe, so this is only about time. A lease of 10 s made the baseline's failover take 12 to 16 s. But a rule that is quick
to seal will, on a bad day, seal everyone. Each rule below was changed by something that happened.

## The rules, and what shaped them

| evidence | wait | what shaped it |
|---|---|---|
| another term answers at its address | none | A node was listed before it listened, and later before it answered for its term. Both got healthy nodes sealed as they joined, about one in 400 on real processes. |
| its connections are refused | none, on the larger side of the fleet | At first a refusal was enough. To a node behind a rejecting firewall everyone is dead, and in the simulator it sealed the fleet. |
| no answer, and a silent log | 2 s | Silence counts only while the watcher's own writes land. No run with a stalled bucket has had a takeover. |
| it answers but has no read lease, and its log is silent | 3 s | On a narrow bucket, nodes with large segments looked like this. Empty segments now keep the read lease. |
| its log is alive, but nobody hears from it | 3.5 s | On an overloaded machine, pings came back after their probes had given up, and 112 terms were sealed. A late answer now counts, and an overloaded watcher does not judge. It was 5 s until an interactive transaction in `partitions` took 17.5 s, too near to 20. |

## A ring, not a ranking by hash

With rendezvous hashing each term has three watchers, but a node may have nobody to watch. If all but that node die, and no request
comes, nothing is ever sealed. On a ring every node watches the three before it, and looks further as those turn out dead.

## Where the time went

This was before [quick-seals.md](quick-seals.md). From the nodes' logs, one run each on 8-core virtual machines:

| | until *sealing* | the seal | longest wait |
|---|---|---|---|
| `deploy`: SIGTERM | under 0.6 s | 1.0 to 1.2 s | 3.3 s |
| `freeze`: SIGSTOP | 3.2 s | 1.4 s | 8.5 s |
| `zone`: 8 of 24 killed | about 1 s | 1.6 to 2.9 s | 11.7 s, in a later run |
| `storm`: killed, slow and narrow bucket | 1 to 2 s | 5.3 s | 11.0 s |

On 32 cores `zone`'s longest wait was 4.9 s. `peak-kill`'s was 6.9 s and, on a slower machine, 7.8 s; the seal took 1.7 s in an earlier run. For about five seconds
after that kill *everyone's* median wait rises from 150 to 400-600 ms, which is what brings the bystanders' p99 to its mark. The successors' burst of claims takes
budget from the logs and may draw 503s, and the one machine that runs all 80 nodes is nearly full just then. We have not separated the two.

After a kill the seal cannot take less than 2 s, the wait for the last read lease. The longest waits in `deploy` and `freeze` were those of the database with 800
commits a second, which comes back to thousands of queued requests and a cold database. A client's own 3 s timeout, spent on the frozen node, adds to it.
