# Sides, stated in the bucket

## The problem

A side with no majority could not tell whether the others had one. So it waited, and took turns, under rules for two nodes, for up to seven, and for up to 25. Beyond those [nobody carried on](bugs/three_nodes_all_cut.md).
A joiner had three ways to find its peers dead. One of them, records that stood still, was fooled by a stall of the bucket, and a node that got in alone could [keep the whole fleet out](bugs/cut_off_node_locks_out_fleet.md).

## The options

| | |
|---|---|
| Every renewal lists whom its node cannot reach, and one function of all records decides | Not built as it stands. Every node would read every record in a split, and the dead and `aa27ec44` list nothing, so a count by pings would stay for crashes and for a rolling upgrade. |
| One object, for which the sides bid by compare-and-swap | Not built. A bid has to lapse, a majority has to defend it in time or be sealed by one node, and some stores allow a key one write a second. |
| **Pings find a majority. Only a node that has none states its side in its own record** | Built. One record accounts for a whole side, the statement ends with its term, and a majority need not answer: whoever has stated nothing counts as one. |

All nodes count the same 64 terms, so sizes from different sides can be compared, and a count needs no test of significance. In ordinary times nothing is added to any record, and nothing is read.
The turns, which lost, are in `34eba81b`.

## Side by side

`measure_how_splits_end`, in the simulator, on a bucket of 100 ms, with eight seeds, or two for over 20 nodes. Clients try again every 3 s. Each cell is the median and the longest wait in seconds, of the side that is served first. *Never* is over 40.

| sides | clients reach | silent cut: turns | statements | refusing cut: turns | statements |
|---|---|---|---|---|---|
| 4, 1 | the four | 6.5, 6.7 | 6.5, 6.7 | 2.8, 3.3 | 2.7, 2.8 |
| 20, 10 | the twenty | 9.5 | 9.5 | 3.5 | 3.4 |
| 1, 1 | one | 12.7, 12.9 | 9.9, 10.3 | 9.1, 9.8 | 9.1, 9.4 |
| 1, 1 | both | 9.2, 9.8 | **10.0, 10.7** | 4.8, 4.8 | **9.5, 9.8** |
| 3, 3 | one half | 7.4, never | 10.6, 10.9 | 3.1, never | 8.1, 9.6 |
| 3, 3 | both | 7.2, 7.4 | **10.0, 10.6** | 2.7, 3.4 | **5.9, 8.3** |
| 1, 1, 1 | one | 16.8, 17.0 | 10.6, 10.7 | 13.0, 13.2 | 9.6, 9.6 |
| 1, 2, 2 | the one | 17.0, 17.1 | 15.3, 15.6 | 13.2, 13.4 | 14.1, 14.4 |
| 3, 3, 3 | all | 14.4, 29.9 | 10.4, 10.6 | 10.0, 11.8 | 9.3, 9.7 |
| 8, 8, 8 | one | 17.7 | 10.5 | 13.7 | 9.7 |
| 12, 12, 12 | one | never | 12.7 | not run | 10.3 |
| eight of 1 | one | never | 15.1, 16.1 | never | 14.3, 14.4 |

With statements no run had a needless seal. With turns, three zones that all had clients had nine in one run.
**Even splits are 1 to 5 s slower** if the half with the lowest term has clients, since it now waits to learn that. It used to carry on regardless, and if it had none, nobody was served.

**The code is no smaller:** the files that changed have 1,576 lines without their tests, and had 1,585. We had expected to save 600. The turns and the joiner's special cases went, and the statements cost as much.
Most of detection is about silence, full links and large messages, which statements do not touch.

## On real nodes

Four nodes on the `harsh` bucket had 60 commits a second, and four cuts of 24 to 30 s: one node, another, two from each other and from the rest, and all from all. Both builds ran once, at the same time, on two cores.
Neither broke a promise. With turns the longest wait was 18.2 s and two sound nodes lost their terms; with statements it was 16.0 s, and none did.

Earlier, three fleets ran at once on those cores, while the machine was three times oversubscribed. One had two nodes of `aa27ec44` and two of this build, in format 4. It got out of the first three cuts in time, and was late in the last, where one node sealed the others.
The other two, of this build alone, were late in some cuts too, one of them a cut of a single node in `partitions` at a twelfth of its size. Nothing was lost. Their seals took 5 to 19 s, where they take 4 to 5 on quieter cores.
**A seal of a living log is the slow part,** since it races that node's renewals and segments. A node that knows that it has lost could seal itself from memory, as in a drain. That was not built.

## What we had wrong

- A sealed node hears of no seals across the cut. The rest of its side still passed its pings on, under terms that were over, and let it in. A juror of such a node must now show that it holds its term.
- For the same reason such a node judged terms that others had sealed, found their logs silent, and joined.
- A record that was already being sealed was taken to state nothing. So the winning side's first seals made its later ones start again, and two of 48 began 7 s late.

Two more ideas were dropped on paper. A node that was sealed as cut off could pass over an idle winner if it has clients itself, but two sides with sparse clients would then seal each other for ever.
And every new term could count as unreached, but then a node with a wrong address would join a new fleet, where now it stays out and says why.

## What is left

- A side with under a quarter of the fleet takes all of its load after about 12 s. If the whole network fails for that long, one node seals all the others, where a fleet of eight or more used to wait.
- With nodes of `aa27ec44` in it, a fleet with no majority gets out of a split only as that release does, or if the nodes that state their sides are half of it.
