# Large transfers

## The problem

On `cloud`, a commit of 1 MB and the scan, export and import of 50 MB were each said to take about four times their limit. Restores and forks of earlier states were new, and had never been timed.

`tests/ceilings/transfers.py BINARIES FORMAT 0.1 50` times them all, with the node, the bucket and the client on four cores. These are milliseconds, as the median of five new databases and their range.
*Before* is `aa097b6a`, and shared its cores with two small soaks. *After* has the first three changes below. They were not run alternately, and the rows for 0.1 MB show how much of a difference can be chance or others' work.

| | format | before | after |
|---|---|---|---|
| export, 50 MB | 3 | 1,997 (1,881 to 2,612) | 904 (780 to 1,165) |
| | 4 | 2,072 (1,628 to 2,454) | 991 (815 to 1,525) |
| import, 50 MB | 3 | 4,077 (3,483 to 5,590) | 3,173 (2,123 to 3,913) |
| | 4 | 4,159 (3,705 to 4,560) | 2,423 (2,098 to 3,031) |
| cold scan, 50 MB | 3 | 531 (465 to 712) | 614 (436 to 813) |
| | 4 | 511 (398 to 574) | 532 (448 to 703) |
| commit of 1 MB, 30 times | 3 | 221 (152 to 577) | 233 (153 to 447) |
| | 4 | 232 (156 to 460) | 225 (164 to 516) |
| restore, 50 MB | 4 | 2,991 (2,784 to 4,129) | 880 (768 to 1,148) |
| fork at a transaction, 50 MB | 4 | 4,094 (3,382 to 4,572) | 1,348 (877 to 1,757) |
| export at a transaction, 50 MB | 4 | 2,390 (1,870 to 2,579) | 1,343 (1,130 to 1,836) |
| the same three, 0.1 MB | 4 | 714; 1,180; 501 | 444; 537; 599 |
| export; import, 0.1 MB | 4 | 343; 1,331 | 202; 733 |

## What changed

1. **An export reads further ahead.** It had four reads of 2 MB in flight, and waited for the slowest of each four. It now has up to 19, if its tenant can spare the memory and single transfers have lately moved 16 MB/s.
   A fixed window of 40 MB would fill a narrow link for longer than a stretch may stall. A stretch also reads its layers together. This is all of the gain in the rows for exports.
2. **An import writes up to four slices at once,** on the same two conditions, and packs the next meanwhile. This is the gain in the rows for imports.
3. **A restore and a fork of an earlier state [share layers](history.md#a-restore-that-shares).**
4. **The spool moves a quarter of its blocks at a time.** It had waited for the disk once for each 64 KB, in each of three passes.

Two fault scenarios then failed, and their fixes came after these times were taken. A route that had just narrowed still counted as wide, so an export now widens only after its own first read, which should cost it a round trip.
And layers that were written together each had only the time of one, so they now have their sum, and a transfer goes back to one at a time once it has repeated a write.

## What is left

- The cold scan had been mended by [loads](cold-pages.md). It is a wake's round trips and the slowest of its reads.
- A commit of 1 MB is two writes in a row, of 100 ms each at the median. One would need [a successor to act on absence](large-commits.md#where-do-a-large-commits-bytes-go), so we left it.
- Before the fourth change, an import of 2.4 s spent 0.5 on the upload, 0.6 on SQLite's check, 0.4 on claiming the name, 0.8 on its layers and 0.2 on the swap. The claim and the layers could run beside the check,
  but a file that is then refused would have cost a claim and all those writes.
- A request for an earlier state first waits for a checkpoint, even if the record has that state already.
