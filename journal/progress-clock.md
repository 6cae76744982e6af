# Judging a node beside its peers while the whole bucket is in trouble too

## The problem

A node that was cut off from the bucket kept its databases for as long as the bucket also troubled everyone. In `stalls-cut` they waited 57 s in a cut of 55, and with three replies in ten lost,
40 to 42 s in a cut of 40. Two rules, each meant to keep a fault of the whole bucket from moving anything, hid the node:

- Silence counted only within one unbroken spell of the watcher's own landings. Each stall began the count again.
- A node whose trial failed was *excused* for 13 s if a peer's failed too, and on a slow or lossy bucket a peer's does.

## The options

| | |
|---|---|
| Ignore the excuse | Tried earlier. It seals healthy nodes on a lossy bucket, where any log is sometimes silent for 3 s. |
| Count the watcher's landings | Not built. A busy watcher lands fifty segments while an idle peer tries one, so the count says more of load than of health. |
| **Count time, but only between two consecutive segments of the watcher's that both landed** | Built, as `protocol::progress`. It stops in a stall and never goes back. If a share *s* of writes land it runs at *s*² of real time, so a peer that shares the loss gets enough attempts. |

It replaces the spell of health, the separate rule for a throttled peer, and two of the three lengths of silence. A peer that answers is judged by the position that it reports, since one whose writes land without its knowing can acknowledge nothing.
The excuse is left only for a log whose ring is full: that log may send nothing, and the watcher's segments prove nothing about the pack that it waits for.

**The trials stay.** A node that lands its segments and cannot read, or cannot write under one prefix, has a log that looks well, so only a comparison of like requests finds it. When both trials fail, the round is now decided by progress as well, in a race of tiny requests.
That adds a step where we had hoped to remove one. [Making every round a race](health-by-race.md) has since replaced them.

## Results

On real nodes, five on four cores, one run each:

| | before | after |
|---|---|---|
| `stalls-cut`: longest wait | 57 s | 12.3 s |
| `tests/faults/lost-replies-cut.toml` | 40 to 42 s | 13.5 s |

Neither run had a violation or a healthy takeover.

`partitions` on four cores, which are too few, broke P5 once: after a freeze the busy database's backlog took until 21.9 s, with all four cores full. The seal had ended after 7.8 s.
With [fewer steps in a takeover](takeover-steps.md), one run each had no violation and no healthy takeover: `partitions` on eight cores (longest wait 10.6 s), `brownout` at a tenth of its size beside it (16.0 s, and nothing moved), and `grey` on four (7.6 s).
Nor had a fleet of four nodes of `d96828e8` and four of this build with zones, through kills, power cuts, drains, cuts and a stall.

In the simulator, five nodes on a bucket of 150 ms, give or take a factor of three. The longest wait of 30 databases, in seconds, as the median and the worst of twelve seeds (`measure_how_soon_failed_nodes_are_replaced`):

| the node | calm | stalls 3 s in 7 | unreachable 2 s in 7 | 30% of replies lost | 1 s slower |
|---|---|---|---|---|---|
| is refused every connection | 6.3, 7.1 | 10.5, 12.5 | 8.8, 12.2 | 9.6, 12.7 | 12.9, 14.2 |
| hears no reply | 7.9, 8.4 | 10.8, 13.8 | 10.3, 13.2 | 12.7, 16.3 | 14.9, 15.8 |
| cannot write its log | 6.5, 7.2 | 10.3, 13.4 | 9.5, 12.6 | 10.7, 18.3 | 15.9, 18.9 |
| is frozen | 4.8, 5.3 | 9.7, 10.8 | 5.7, 8.2 | 8.7, 12.7 | 12.8, 15.0 |
| cannot read | 9.0, 9.7 | 14.3, 18.2 | 11.5, 14.7 | 12.2, 14.9 | 17.2, 18.6 |

## How often a healthy node is sealed

`measure_how_often_healthy_nodes_are_sealed` runs five nodes for an hour in each of twenty kinds of trouble that all share: stalls and outages of 2 to 12 s, 30 to 90% of replies lost, 30 and 70% of requests swallowed, throttling,
1 to 8 s more for each request, jitter from 30 ms to 3 s with one request in fifty taking up to 30 s, and pauses of up to 1.4 and 2.5 s, one node after another.
**In nineteen of them no node was sealed,** which is 95 node-hours. For each kind alone, five node-hours bound the rate only to about 0.6 for a node and hour, at 95% confidence.

Pauses of 1.25 to 2.5 s had **131 seals in about 900 pauses.** By the constants, a node that stops for a little over 2 s is sealed. That run had none while an idle watcher's clock moved in steps of 0.8 s,
so this is the price of [the quicker takeover](takeover-steps.md#what-was-taken-out) in an idle fleet.

### With a memory of pauses

A watcher that has seen a peer come back from a pause now allows up to twice the silence, for ten minutes. A node that really dies meanwhile is sealed up to 1.4 s later. The same measurement, just after `d5c6f027`:

| trouble | seals in five node-hours |
|---|---|
| each of the nineteen kinds: jitter, losses, stalls, throttling, pauses of up to 1.4 s | 0 |
| about 930 pauses of 1.25 to 2.5 s | 2, where it was 131 |
| about 780 pauses of 1.75 to 3.5 s | 10 |

On real nodes of `d5c6f027`, one run each had no violation and no healthy takeover: `grey` on four cores (longest wait 7.7 s), and `partitions` on eight (12.8 s).
