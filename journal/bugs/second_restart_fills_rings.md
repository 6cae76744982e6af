# second_restart_fills_rings: on a small budget, a second restart keeps the fleet down for over 20 s

**Status:** fixed. **Kind:** broken promise (P5, D106). **Found by** an independent tester of `ab015441`.

**How it shows.** Every node is killed and started, and again 3 s after the fleet has served. The bucket has `cloud` latency, and the same limit as `--bucket-writes-per-s`. These are the seconds until all of 12 small databases took a write, in two such restarts of each fleet:

| nodes | writes a second | `aa27ec44` | `ab015441`, with full spares | `ab015441`, soon after another restart |
|---|---|---|---|---|
| 3 | 50 | 8.5, 6.9 | 8.0 | 44.1, 42.4 |
| 5 | 100 | 7.1, 8.0 | 6.7 | 36.5, 35.9 |
| 8 | 200 | 5.5, 6.9 | 5.2 | 30.3, 30.1 |

A first start of those fleets takes 26 to 36 s, where it took 2 to 3.

One node that is restarted every 4 s harms the others too. With three nodes and 50 writes a second, databases' median commits took 1.0 to 1.5 s and the longest 17.2 s, against 0.13 to 0.21 s and 3.7 s under `aa27ec44` (one run each).

**Cause,** from outside. A joiner with no spare writes 512 placeholders at once, whatever its share, and serves only when all have landed. A restart uses up the spares, so the next waits for 512 writes a node. By that arithmetic, 40 nodes on Google's default of 1,000 would be late too; that was not run.

**Fix.** A joiner [fills only a second's share of its ring](../placeholders.md) before it serves.

**Test.** `tests/repro/second_restart_fills_rings.py`. The bucket's limit, and not the machine's speed, made it late.
