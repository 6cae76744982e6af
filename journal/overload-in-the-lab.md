# Overload, runaways and moves in the lab

The scheduler had to be judged by runs that the lab could not make: tenants that run away, a fleet offered three times what it can do,
and databases that are not where the hash puts them. [docs/internals/lab.md](../docs/internals/lab.md#overload) says how to use what was added.

## Three times what?

"Three times capacity" is no fixed rate, since capacity changes with the machine and with the very code under test. So the workload states the capacity that it assumes,
`tests/faults/capacity.py` measures it, and `--capacity` fits the rates to it. The same table is the licence to leave requests unanswered, and the lab refuses it unless
the spike really is three times that figure and is the only fault. A plain switch would have been shorter, and could have been copied into any workload that failed.

The clients' retries set the size of the run. Two thirds of the requests cannot be served, and each is tried for a minute: 20 times if the node holds it, about 85 if it refuses at once.
With the ordinary mix, at about 320 µs a request, two threads serve 6,000 a second, so three times that would be 240,000 to a million attempts a second, and 720,000 requests waiting.
No 8 cores can send that. We made the requests dearer instead, with scans of 2 MB, and left the clients as merciless as they were. The price is that these runs
say less about cheap requests, where the cost of turning one away is nearer to the cost of serving it.

## Before the scheduler

The node as it was before any of this work, on virtual machines of 8 cores, one run each. It had no `--memory-mb` and no `--rebalance`, so it ran without them and was free to shed.
No run had a violation or sealed a healthy node.

| | before | mark |
|---|---|---|
| `overload-all`: capacity, commits a second (and as many scans) | 473; at 490 the p99 was 26 s | |
| goodput over capacity; in its worst 10 s | 0.52; 0 | 0.8 |
| recovery | 84 s | 55 |
| unanswered; peak memory | 274,510; 1,301 MiB | |
| `overload-one`: capacity | 236; at 245 the p99 was 1.3 s, and at 254, 16 s | |
| the others' p99, before and during | 167 ms, 54 s | 1.5 times |
| goodput over capacity; in its worst 10 s | 0.80; 0.62 | 0.8 for the first |
| recovery | not within 90 s | 55 |
| unanswered; peak memory | 110,051; 1,054 MiB | |
| `too-many`: first failed attempts | at about 46,000 databases | |
| commits a second, of 5,200; unanswered | 1,186; 388,714 | 5,100; 0 |
| peak memory | 5,731 MiB | 3,072 |
| `creations`: a second, of 600; their p99 | 255; 57 s | 580; 1.2 s |

The mean hid the shape of `overload-all`. Goodput stayed near capacity for a minute, then fell to nothing, and stayed there until half a minute after the spike had ended. Hence the figure for the worst 10 s.

The load was not the limit. In the two overloads it used half a core on average, for 6.2 and 3.5 million failed attempts, and ran 3 ms late at p99. Once `too-many` had collapsed it sent 100,000 attempts a second on
2.1 cores, 57 ms late, and the machine was then nearly full.

## Runaways

They are a closed loop beside the open one, on threads and connections of their own, and only their endings are counted. An attack that misfires, on a bad token or a slip in its SQL, would look like perfect
isolation, so those endings fail the run. They wait for an answer rather than giving up at 3 s, because their rate is defined by how fast they are answered.

## Where the hash still was

Replies already named their owners, but two things went by the hash. Probes chose databases by their first home, so after a move they would have tested a node with databases that it did not own.
And a database with no owner at the moment of a fault was held to P5 only if the fault hit its home, so one that was on its way to another node was held to nothing.

The home is still a guess, since a node that dies before it claims leaves no trace in any reply. Treating every fault as one that hit the next owner would need no guess, but each fault restarts
P5's 20 s, so that would have excused slow failovers. Instead the guess stays as it was, and a fault that finds a database in transit is checked besides, without restarting anything.

Scripted histories pin each rule, but they show only what their author expects of a fleet. So `doctor_a_run` forges breaches in the record of a real run with moves, one database at a time.
Two runs of `moves.toml`, freezing the node that had taken databases in and then the node that had passed them on:

| the frozen node was | databases | counted as moved | forged `FencedWrite` caught | forged `SlowFailover` caught |
|---|---|---|---|---|
| the owner, and the home by hash | 97 | 97 | 97 | 97 |
| the owner, after a move | 6 | 6 | 6 | 6 |
| the home by hash, but the database had moved away | 14 | 0 | | |
| neither | 231 | 0 | | |
