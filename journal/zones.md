# Zones

## The problem

Each term is watched by the three that follow it on a ring of random ids. When a zone loses power, some of its nodes have only dead watchers ahead of the first living one.
That one must find them unreachable before its own turn comes, and it has not made the early look from which silence is counted.

## Watchers

| | |
|---|---|
| Put all other zones before one's own | A node at the end of a run of its own zone then watches nobody, and as the last survivor would find nobody. |
| Search the whole ring for another zone | A node that is alone in its zone would ping the whole fleet. |
| **Move the nearest node of another zone to the head of the line, if it is among the next eight** | Built. Every node still watches the one before it. |

The zone is appended to the term's record, where earlier builds pass over it. A node without one writes the same bytes as before.
An earlier build goes by the ring alone, so if the others did not, each might wait for another to go first. Hence zones count only where the subject and the next eight all name one.

In the simulator, twelve idle nodes in two zones lost one zone, with six seeds. The last seal began after **2.0 to 2.1 s**. With zones on only eight of the nodes, which leaves the ring to decide, it was 2.5 to 3.8 s.

## Successors

A database's home must be the same for every node, or requests are passed back and forth. "The best node outside the dead owner's zone" needs a memory of the dead, which the open terms do not give.

| | |
|---|---|
| Each node remembers the zones of sealed terms | A node that started later remembers others, and the two disagree. |
| **`placement` lists every node's name and zone, and keeps them for ten minutes after it has gone** | Built, as *seats*. Each choice for a range is the best node outside the zones of the choices before it. So a successor is the same whether one node dies or its whole zone. |

An earlier build would pass over the seats and find other homes, so only a fleet of format 4 writes them. Little is lost in format 3: a database whose next home died with it goes to the one after, at no further step.

Seats also carry a *handicap*, found by an auction, which takes the fullest of 320 nodes from over 1.3 times the mean of the ranges to under 1.12. A unit test holds both figures.
