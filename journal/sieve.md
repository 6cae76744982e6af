# The sieve: refusing a flood before it is decoded

**Status:** a trial that is in the history, and not in the product. With it `overload-small` did not collapse, and still missed its mark.
It is the commit "Refuse a flood over HTTP/2 before it is decoded". Its rules for the door are in the commit before, with [changes that slowed the end of a stall](hot-databases.md#why-it-is-not-in-the-product), and it was never run without those.

## The problem

In `overload-small` a backlog of 100,000 requests is tried once a second. The `h2` library takes about 6 µs to refuse an attempt, and a door several times that to hold one, so the attempts alone fill the nodes.
[An earlier sieve](own-http2.md) was taken out because it refused steps of transactions, and went by a score and not by the owner's room.

## Why not HTTP/2's own limits

This was read in `h2` 0.4.21, which the lab's clients use, and was not run.

| limit | why not |
|---|---|
| Concurrent streams | An attempt's clock starts before it has a stream, and one that is given up still sends its head and a reset. The client's queue is served in order, so every attempt would arrive as it expired |
| A stream's or the connection's window | It holds back only bodies. The head is most of the cost, and only the body shows a step |
| `GOAWAY`, or closing the connection unread | It is blind, so one tenant's flood would fail all the others on a proxy's connection |

So no limit keeps such a client from sending. What is left is to make reading cheap.

## The design

The node already allows no table of headers, so a head can be dropped undecoded. The sieve hashes the encoded method, path and token, and learns from the door which account that is. For each later request with that hash it asks the door what the door would have ruled.
It waits for the body, so it never refuses a step. It writes its own resets, and credits the connection's window for what it drops.

The door needed two rules to go with it.

- **A deluge.** A hall had room for 32,000 attempts of 1 s, and holding them was most of the cost. Once six are wasted for each answer, it holds only what keeps its owner at work. A ratio fits any machine, where our first guess of 12,000 a second did not.
- **A door that sheds goes on asking for tickets.** The owner sees only what is held, catches up with that, and would tell the door to let everything through.

## What was measured

`overload-small` with `--capacity 1500`, since other work left the nodes' one core about half of its usual speed. The load had three threads. One run each, of different lengths, and the later rows are `dev` builds.

| | commits a second in the spike | afterwards | unanswered | largest node, MiB |
|---|---|---|---|---|
| no sieve: `34eba81b`, `quick` | 916, and 360 in the worst 10 s | nothing | 105,216 in 80 s | 726 |
| a sieve that leaves bodies where they are | 895 | nothing | 94,686 in 45 s | 722 |
| it sends a body on with its head, and looks 4 MB ahead | 874 | 100 to 350 | 41,476 in 40 s | 738 |
| it drops bodies as they come; a head waits until 100 ms after the socket runs dry | 717 | nothing | 111,192 in 80 s | 929 |
| **a head waits for 4 s, unless it holds up a request that is let through** | **928**, and 930 in the worst 10 s | 1,100 to 1,600 | 32,369 in 80 s | 670 |

**Every failure was the same one.** A client whose socket is full sends all its heads before any body. If the node gives up waiting and hands those to the library, it falls further behind, and the client's socket stays full.
Counters showed it: with 30,000 attempts a second on each node, all was well until the first few thousand heads went through without bodies, and within seconds all did.

## What is left

- The mark is recovery within 60 s, with the full goodput. At its worst the flood takes half of the core, much of it in the kernel's copy of bodies that are dropped.
- In a deluge, which attempt is held is a matter of luck. So some requests wait for a minute while later ones are served.
- A tenant's only waiting request is always held. So the sieve does nothing for a flood that is spread over tens of thousands of tenants.
- HTTP/1.1 and WebSockets have no sieve.
- It adds about 400 lines to a path that was meant to shrink. The library's side still has its own wait for bodies and its own held refusals, for clients that keep a table of headers.
