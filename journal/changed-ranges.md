# What a commit puts in the log

## The problem

A 400-byte row dirties three or four 4 KiB pages. At 40,000 commits a second, each carried in more than
one segment, whole pages would be most of the fleet's traffic and most of what a failover must move.
Byte ranges are far smaller, but replaying one needs the page that it changed, and so a fetch from a layer.

## Measured

`cargo run --release -p roost-engine --example commit_cost -- bytes`: the same 5,000 commits encoded in
each way, one run, on a 32-core Xeon VM that had other work. A commit writes a 400-byte JSON-like body
in a table of 2,000 rows or more, and advances a counter. An append also adds to an index; an update
replaces a random old body with one of the same length. Figures are means for one commit. zstd is level 1
on each commit alone. Encoding was timed afterwards, on stored pages.

| append | bytes | µs to encode | bytes after zstd | µs in zstd |
|---|---|---|---|---|
| whole pages | 17,263 | 2.8 | 3,565 | 27.4 |
| first change whole, a cut every 10 commits | 5,200 | 3.3 | 1,891 | 18.1 |
| **first change whole, a cut every 100** | **1,857** | 3.4 | **864** | 9.7 |
| only ranges | 935 | 3.4 | 700 | 8.1 |

| update | bytes | µs to encode | bytes after zstd | µs in zstd |
|---|---|---|---|---|
| whole pages | 12,310 | 2.0 | 1,611 | 18.6 |
| first change whole, a cut every 10 commits | 4,876 | 2.2 | 1,351 | 17.0 |
| **first change whole, a cut every 100** | **3,523** | 2.2 | **1,145** | 15.0 |
| only ranges | 436 | 2.3 | 253 | 6.3 |

## The choice

The first change of a page after a cut is logged whole, and later ones as ranges. The log after a cut
then replays with no page from before it: a successor rebuilds every changed page from the log alone, and
the commit path never needs a base page to compare with.

For appends that costs a quarter more than only ranges, after zstd. For updates scattered over old rows
it costs 4.5 times as much, since most of them are a page's first change. If such updates come to
dominate the log, this is the rule to revisit. Frequent cuts also erode the gain.

Comparing pages costs little more than copying them. Compression costs two to ten times as much as
either, so the CPU that ranges save is in zstd.
