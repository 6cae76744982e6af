# Transfers are limited by their progress

**The problem.** Fixed limits were wrong in both directions. On a link of 200 KB/s, [a fork of 12 MB](bugs/long_fork_given_up.md) was thrown away every time.
On a node that was cut off, [an export of under 1 MB](bugs/small_transfer_hangs.md) waited 180 s.

| option | why, or why not |
|---|---|
| Scale each limit by the size | It must assume a speed. A low one hangs when the route is dead, and a high one fails when it is narrow. Not built. |
| Wait while the bucket answers the node at all | Heartbeats would keep a transfer alive for ever, if only its own keys hung. Not built. |
| Watch the requests of the transfer's account | Chosen. The store already sees each answer, and each piece of a download. |

`storage/store/headway.rs` keeps the times, and `transfers/stalls.rs` has the rules.

**Reads** must first move within 20 s of the request's arrival. After that they may stand still for 20 s, and 2 s more for each MiB of the database, up to a minute.

**Uploads show nothing until a part has landed,** so a crawl and a black hole look alike, and some speed has to be assumed. Each part that lands restarts the clock.
While the node's log still lands and no upload is being refused, a layer has a minute for each MiB. Otherwise it has 2 s, as before.
The cost: where a route silently swallows only large writes, a large import or fork gets its 503 many minutes later than it did.

**What failed.** At first the layers in flight shared one base of 20 s. A scenario that stalls layers for 16 s of every 19 then gave up. So each layer in flight still adds its own.
