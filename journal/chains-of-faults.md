# A chain of faults

## The problem

`scripts/test faults` failed in two runs of three, each time at the same place: a database took no write for 20.6 and 25.4 s. Before [wills](wills.md) its longest wait had been 11.9 s.
Four of five nodes fail there within nine seconds. The owner freezes. Its successor freezes as it seals itself in a drain. The next freezes too, and the fourth gets 413 for its large writes.

We played only that minute of the plan on real nodes, with debug logs, three times. The longest waits in it were 17.3, 19.7 and 17.8 s. No step was stuck. Four were each slower than they had to be:

| step | took | why |
|---|---|---|
| The frozen drainer's seal | 4.6 to 5.7 s | A sealer was left alone for 3 s, although it answered no ping. Its rescuer only then looked at the log, and so waited out a whole read lease. Since [earlier homes](earlier-homes.md), every wake that would have gone to that node waits for this too. |
| The fourth node's giving up | 7.2 to 9.4 s | Its failed writes made a backlog, so it counted as [strained](full-links.md), and its races had 3 s in place of 1. |
| From the claim to the first reply | 2.0 s | The claim began while the fourth node was being sealed. Until a seal ends nobody can tell who stands in, so the claimant waited for its entry in the catalogue. That takes up to two rests of the part's keeper. The seal had ended a tenth of that later. |
| The first write | 0 or 5 s | A `BEGIN` that had waited with the writes got the turn first, and its client's next step went to a frozen node. |

Our first guess was that a wake waits for the earlier homes' seals one after another. It does not.

## What was changed

Each has a story in the simulator's `overlaps.rs`, which fails without it.

| change | in its story: before | after |
|---|---|---|
| Two seconds before its turn, a rescuer pings the sealer, and looks at the log while the answer is late. It steps in if none comes. | 5.7 s | under 4 |
| A claimant stops waiting for its entry once the seal's end shows that it is a home. That is the state in which a wake that began a moment later would have served at once. | as long as the catalogue stalls | under 3 s |
| Writes of one request that have waited for a wake go before a transaction, for up to 1 s. | 8.4 s | under 4 |

The second step is mended with [the rule for strained nodes](full-links.md).

With these three, and the second step as it was, that minute's longest waits were 9.3, 12.5 and 10.7 s. Most databases are now served between the second fault and the third.
The whole step then passed with 17.0 s, at the same place: a database that is not served in between still waits for the fourth node. These are single runs beside other work, not in turn with the old build, and leave out a bulk writer whose own tries went through faulty nodes.

## Not done

- **Going on down the ranking past a term that is being sealed.** A claimant could then count itself a home at once. But only the seal says which terms may have stood in, so a later asker might leave it out.
- **A fixed pause for transactions after a failover.** It is simpler, but adds to every failover's longest wait, and does not cover a write that has to fetch pages.
- **A shorter limit for an idle transaction.** The 5 s are a promise.
