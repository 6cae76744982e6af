# A hot database's failover on a troubled bucket

**The problem.** No scenario joined the customer's own conditions. `measure_how_long_a_hot_database_waits`, in the simulator, does: a database of 48 MB takes 800 commits a second, on three nodes whose CPU costs nothing.
A request to the bucket takes 150 to 600 ms, and clients give an attempt 3 s. The owner is killed, or is frozen or cut from the bucket for 15 s, before it has checkpointed most of those megabytes.

The longest wait in seconds, as the worst of three seeds, for killed, frozen and cut off:

| | no more trouble | one stall of 5 s | stalls of 3 s in every 7 | half of all requests get 503 |
|---|---|---|---|---|
| before stalls narrowed lanes | 4.3, 8.7, 13.8 | 13.9, 17.8, 19.9 | 19.3, **20.8, 32.6** | 18.0, **22.1, 35.7** |
| the same, with attempts of 25 s | 4.2, 6.2, 8.6 | 9.5, 11.5, 14.2 | 7.4, 11.2, 17.2 | 11.2, 17.1, **31.4** |
| once stalls narrowed lanes | 5.6, 7.9, 13.8 | 15.9, 17.7, 18.9 | **36.7, 42.3, 76.7** | 13.0, **29.4, 30.2** |
| with quick growth | 5.6, 7.9, 12.2 | 13.8, 16.7, 17.0 | 14.3, **27.1, 43.1** | 13.0, **29.4, 30.8** |
| and with windows kept through a stall | 5.6, 7.9, 12.2 | 13.8, 16.7, 17.0 | 13.7, **26.9**, **41.9** | 13.0, **29.4**, **30.8** |

**The cause.** We expected the failover's round trips. But in the run that we traced the database was back after 13 s, and its backlog took 8 s more beside an idle owner. The second row shows why.
Hang-ups and stalls narrow the lanes to a few places. A place is held until its commit has landed, so the window doubled only once in half a second or more, and each stall set it back.

**What was built.** While no answer has told of a long wait for CPU in ten seconds, a short wait adds up to 15 places, until the fleet's windows hold about a second of the owner's work. Such a window also keeps its width through a stall.
In an overload answers do tell of long waits, and nothing changes.

**Not kept.** Ignoring the hang-ups of calls that have a place gained 3 to 4 s more in the worst seeds of a frozen owner. But they are the only sign of an overload whose clients leave within a second.

**What was left,** before [retries grew quickly too](windows-and-round-trips.md). A silent owner among repeated stalls, or under lasting throttling, is still late. Under throttling the seal and the claim themselves are slow, since each of their steps waits for its unluckiest request.
An owner that really is short of CPU for a moment gets no quick growth. None of this was timed on real processes.
