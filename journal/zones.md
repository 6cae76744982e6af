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

They are not chosen by zone. A database's home is a function of the open terms alone, and every node must compute the same one, or requests are passed back and forth.
"The best node outside the dead owner's zone" needs a memory of the dead, which earlier builds do not have. [format-4.md](format-4.md#zones-and-large-fleets) has a design.

Little is lost meanwhile. A database whose next home died with it goes to the one after, at no further step. Only the layout of the dead log's packs suffers: that successor's share is in one piece, which several nodes then read parts of.
