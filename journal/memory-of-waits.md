# What a wait holds, and what a request holds while it waits

## The problem

Three scripts showed it on `aa27ec44`, two of them with no fault.

- `waits_block_writes`: with 6,000 waits on one database, every write to it got 429.
- `waits_starve_tenants`: with 3,500 waits on a node of 256 MiB, 70 of another tenant's 100 small writes got 429.
- `stall_outgrows_node`: a stall of 10 s took a node of 512 MiB to 591, and it still refused requests 20 s after the stall.

## Measurements

We put 3,000 of each on a node with memory to spare, over HTTP/1.1, and divided the growth of its anonymous memory. Each is one run, in KiB.
Two numbers are the node that took the request and the owner.

| | held | without the connection | charged in `aa27ec44` |
|---|---|---|---|
| an idle connection | 21.7 | | 0 |
| a wait, at the owner | 36.6 | 14.9 | 18 |
| a wait, forwarded | 29.6 and 8.8 | 7.9 and 8.8 | 12 and 6 |
| a small write in a stall | 34.3 | 12.6 | 19.2 |
| the same, forwarded | 28.0 and 7.5 | 6.3 and 7.5 | 12.1 and 8.9 |
| a read of 40 KB in a stall | 64.1 | 42.4 | 45.9 |

Our first guess was that the requests' tasks had outgrown their charges. They have not: a request is charged a little more than it holds.
All that was missing is the connection. By reading, 16 KiB of it are hyper's two buffers. A node takes 16 connections for each MiB, which is a third of its memory, while its margin is a quarter and 64 MiB.

A wait was charged enough too, but to the wrong place. It counted as a request of its database, with the weight of 24, and it filled the reserve for requests.

## Waits

**They share calls.** Waits on one node that name the same database, `txid` and kind of read have one call to the owner between them.

| now | held, without the connection | charged |
|---|---|---|
| a wait that shares a call | 6.4, and nothing at the owner | 6 |
| a wait with a call of its own | 10.7 and 9.4 | 10 and 9 |

So a wait that shares nothing holds about 3 KiB more than it did, for the box and the listing of its call.

A wait takes a description only from a call that began after the wait did. An earlier call may have read the database before a commit that the client has
had acknowledged, and its witness is older than the wait. The price is that a wait which joined a call learns of a change by the next call, which is one more witnessed read for the whole crowd.
After 8 s every call has been renewed, so only waits younger than that pay it. We did not time it on real nodes.
Two attempts to stage this race in the simulator, by a cut link and by held messages, failed: the first wait was told of both commits too, probably because its call was sent again. Holding up the first wait's task stages it with no fault.

**They have a tenant of their own in the ledger**, `.waits`, whose accounts are the real tenants. That needs no new books.

| where to charge them | |
|---|---|
| To the database's requests, but less | Enough waits still fill its share. |
| To an account of the node's, for requests | They still take the reserve that a write needs in order to arrive. |
| To nobody, with a count as their bound | The margin has no room: 32,768 places are up to 600 MiB. |
| **For the use `databases`, up to a quarter of the ledger** | Requests and writes keep their reserves, and idle databases sleep to make room. |

Only the last was built. A small node now holds fewer waits that share nothing: about 1,100 calls on 256 MiB. In `waits_starve_tenants` waits got about 11,000 refusals in 20 s, against 3,100 before, and the writes got none.

## Requests in a stall

The ledger filled when the process was already past its limit, since each request that was charged 12 KiB brought 22 more. Those that then found it full were owed memory, as
each database is a small tenant, and kept their connections for 8 s in that queue.

[This is still open](bugs/stall_outgrows_node.md). The commit "Count the connection that a waiting HTTP/1 request keeps" tried two changes together, which the product does not have:

- A request over HTTP/1 has its connection charged, to `read-buffers`. Its tenant is not charged for it, which by arithmetic would cut a tenant's crowd to a third where this cuts it to a half.
- Nobody joins the queue for owed memory while the process is within 3/16 of its limit.

The peaks of three runs were 465, 473 and 457 MiB, against 591. The first, on starved cores, still refused 25 requests over 20 s after the stall, and the others none. The 39 cases of `tests/repro` that we ran on it held.
But the second change undoes what `a_small_request_waits_while_the_process_is_at_its_limit` pins: a calm tenant would be refused whenever another had taken the process near its limit.
The next thing to try is to close the queue only once some hundreds of tenants are in it, which no one tenant can bring about. Neither change was measured alone.

## Left

- An idle connection's 22 KiB are still in the margin, and so are a wait's. With every connection in use for waits, that is a third of the node's memory.
- A wait keeps its database awake, which is charged to its tenant like any open database.
- A wait gives up its call's charge between two calls, so on a full node one that was let in can later get 429.
- A forwarded description that waits for no change is not charged at the owner.
- WebSockets have no waits for a change, and their requests were not measured again. Nor was HTTP/2.

The attempt to charge HTTP/1 connections is `19dfaf46`, which is in the history and not in the tree.
