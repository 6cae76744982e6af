# An audit of shares

The scheduler, the ledger of memory, quotas and placement by load were each tested by their authors. This audit was written apart from them, and asks two things
of a real fleet that is overloaded while its nodes fail: whether every answer is still true, and whether one tenant can get another refused.

## How it works

`tests/audit/shares.py` starts three nodes of one thread each, with 768 MB unless a scene says otherwise. Three kinds of client use them.

- A **calm tenant** has nine databases and sends about 100 requests a second: writes with and without keys, interactive transactions over HTTP and WebSocket, blobs of up
  to 1 MB, and each second a creation and an export, import or fork. It must get no 429, and without a fault no 503, 504 or lost transaction.
- A **greedy tenant** attacks, from processes of its own: with short queries, endless ones, batons, WebSockets, bursts of HTTP/2, large bodies, replies and values, open transactions,
  creations, or requests that it never finishes.
- The greedy tenant also has **recorded clients**, on databases that it attacks. They are the ones that get refused, sent back, cancelled and reclaimed. Their requests have a costly
  step between two writes, and they hang up at random, so that a refusal that is untrue or a write that is applied twice would show.

A scene is one load and one trouble: kills, freezes, cuts, drains, a stalled bucket, a route that fails in part, or two minutes of these at random. Others move hot databases and strike
as they move, try to evade a quota, or misuse weak tokens. At the end every node is killed and wiped, and the record is held against all the checks of [the first audit](audit.md) and those in `shares_checks.py`.

## What it found

No run broke P1 to P5, applied a write twice or after refusing it, or ended a node. One sealed a healthy node (12). Most findings were of P6, and had one shape:
**a limit that was left outside the ledger and the fair queues, and so went to whoever came first.**

| | scene | what happened |
|---|---|---|
| 1 | `quota-tricks` | A commit of `DELETE`s was exempt from the quota. A cached `DELETE` that gained a trigger, or one whose full-text index read a view, wrote any amount. |
| 2 | `imports-quiet`, `exports-quiet` | Turns at transfers were shared by database. One tenant's 40 stalled uploads got all other imports refused. |
| 3 | `hoarded-bodies-4` | Each of four tenants took four fifths of what the last had left, in bodies that never ended and could not be taken back. A calm database took no write for 21 s, and a node held 816 MiB. |
| 4 | `memory-quiet` | A fork of 30 KB was charged 42 MiB, and so was refused beside any greedy tenant. |
| 5 | `guest-*` | A second tenant of one database could take all its running requests, or leave its kept replies to be charged to the first. |
| 6 | `http2-quiet`, `heads-quiet` | Connections, and streams with no body yet, were charged to nobody. Four connections took a node of 512 MB to 908 MiB. |
| 7 | `waiters-quiet` | Writers that waited for their turn in 600 databases took all of a node's 8,192 stacks. Only nodes with plenty of memory showed it, since smaller ones refused the attacker first. |
| 8 | `blobs-kills` | A database was refused by a weighted sum, but gave memory back by its tenant's plain one. So a calm one was refused for commits that a checkpoint would have freed. |
| 9 | `used-connections-quiet`, `long-heads-quiet` | A connection's read buffer stayed large, and uncharged, after its request. 6,000 idle ones took a node of 512 MB to 904 MiB. |
| 10 | `bursts-quiet`, `bursts-kills` | A node must read a request to learn whose it is. Under 40,000 small ones a second for each thread, calm commits took 0.7 s at p50 in place of 0.11. With a node killed they took 1 to 3 s, and in two runs of three a few were refused. |
| 11 | `largest-requests` | One request holds several times its value. After the fix of 3, an idle node of 1 GB refused a value of 15 MiB each time that it was sent. |
| 12 | `bursts-kills` | In one run of three, a node that no fault had struck was sealed as cut off, while it was flooded as in 10. |

The scenes of 1 to 9 passed once their fixes were in, but 8 is not wholly gone: three later runs (`frames-quiet` and `long-replies-freezes` at 512 MB, `mixed-at-random` at 768) each refused one or two of a calm tenant's requests for memory.
10 and 12 were [mended later](bugs/small_request_flood.md), and 11 is a [known gap](../docs/internals/promises.md#known-gaps). The scenes of 6 and 9 need `--memory-mb 512` to tell.

## What it does not show

Its nodes are small and its attackers are written in Python, so a flood of requests is the lab's to measure. It has no TLS, no more than three nodes, and no run of over three minutes.
A fault is aimed at a move only to within a second. With 180 greedy tenants on a node of 768 MB the calm one was refused too, but it was then among the largest holders, so that scene was dropped.
With a smaller calm tenant it is now `many_tenants` in `greed.py`, and [found a bug](bugs/many_tenants.md).
