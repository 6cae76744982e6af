# An independent tester of tails, timers, the feed and wills

The tester wrote none of the product, and judged it by README.md and docs/. The builds were lightly optimized, on four cores of a loaded machine.
The runs are those of [the check of inheritance](../tests/promises/README.md#inheritance-timers-tails-and-the-feed), and of short probes that are not kept.
Some runs used builds of a branch, before it was merged.

## Finds

| what | state |
|---|---|
| [An heir's commits were lost](bugs/older_term_forgets_heirs.md) when two objects were changed behind Roost's back | a node now answers `DAMAGED`; a backup and `export --bucket` still give the older state |
| [The feed missed deletions and imports](bugs/feed_misses_change_at_upgrade.md), and imported timers never came due, at a node that had not yet learnt of an upgrade | fixed |
| [A lease that was granted as its node's clocks leapt](bugs/leaping_clock_hides_dead_run.md) never came due | fixed |
| [A deleted database could be read from a sheet](bugs/sheet_keeps_deleted_data.md) | fixed |

## What was run

Eighteen runs had 121 faults, and 19,198 databases were inherited in them. They acknowledged 246,374 writes, 1,250 deletions, 1,256 imports, 1,213 restores and 1,299 forks.
They judged 100,718 reads, 94,688 replies to hot tails, 14,446 fenced writes, 253,929 entries of the feed, 10,993 timers and 36 restored backups. Four began on `aa27ec44`, and were rolled and upgraded.
Only the last two ran on `da1c5075`, which has the new path of a request. There the scripts of all four finds held, and so did `gate.py` in both states and `steps.py` for 50 s.
On one record 30 lies were told, each for another check, and all were caught.

One check broke, on the lease above. Two runs also reported faults of the check itself: it sent tails to `aa27ec44`, and a paused node got a SIGHUP when the shell that had started it ended.

| probe | result |
|---|---|
| Tails across a creation, a deletion, an import, a fork and a restore, and with bad headers | as documented |
| About 90 ways to write `roost_timers` or to end a fence, and fences in interactive transactions | as documented |
| The feed and `/due` under five kinds of token, a quota and a suspension; pages of one entry; 2,500 timers that nobody asks for | as documented |
| The index's writes refused for 80 s and for 400 s, with kills and drains; its head, batches or runs removed | nothing missed, or `DAMAGED` |
| Steady clocks, wall clocks or both leap or race ahead, also while frozen or stalled; the store's clock jumps either way | no key ended, nothing was idle or expired, and every time was right or refused |
| A record is set back or removed just after a death, in 13 orders of deaths and joins, and is then used in eight ways | `DAMAGED` or right, but for a listing |
| Records, sheets, terms' records or `heirs/` are changed around an inheritance, in ten ways | `DAMAGED` or right, but for the first find, and for `export --bucket` of a record that was set back before its sweep |
| 245 new timers and leases, then one to three whole restarts, a backup or an adopted copy | all that should came due within 47 s, and the feed had them all |
| 23 splits of two to four nodes, five of them with `aa27ec44` | served again within 17 s, but for three below |

Four more were later reproduced in the simulator's `feed.rs` and `timers.rs`, and fixed:

- Timers that were imported into a fleet of format 4 [did not come due](index.md#timers-from-format-4) after the upgrade.
- If `index/head` [was set back](index.md#a-head-that-is-set-back) in an idle fleet, the feed showed half of the changes, and no error.
- A cursor with a batch number that had not been reached got 500.
- After an upgrade, a write that set a timer in a database that was awake waited for seconds, and once for 22 s. Its epoch had to end, which waited for an ordinary renewal, and for up to 20 s beside a transfer. A request that waits now gets an early renewal, and cuts those 20 s to 3.

## Leads with no script

- A listing leaves out a database that is seconds old, if its node dies and its record and marker are removed. Every other request gets `DAMAGED`.
- Databases wait while a split lasts if clients reach only one node that is cut off from two others. So they do once clients turn from the side that carried on to one that it sealed. Both lie outside what P5 assumes.
- When all nodes get SIGTERM at once, nothing is acknowledged for about 15 s. With SIGKILL that is 2 to 6 s.
- `tests/repro/stopped_clock.c` does not move the deadlines of timed waits, so after a leap they are longer by the leap. `tests/promises/heirs/clock.c` does, and the probes above held with it.

## Not run

Fleets of over five nodes, databases of over 6 MB, HTTP/2, WebSockets, the clients and the savers. No run outlasted a cursor or a key.
The check does not judge the 20 s, since its clients also wait at nodes that are paused or cut off.
