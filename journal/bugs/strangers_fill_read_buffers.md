# strangers_fill_read_buffers: a stranger got every tenant's HTTP/1 requests of over 8 KiB cut

**Status:** fixed. **Kind:** security, one client harms all. **Found by** [an attack on keys, tokens and clients](../attack-on-keys-tokens-and-clients.md).

**How it showed.** Beside 4,096 idle HTTP/2 connections with no token, a node of 512 MB closed four of five connections that brought a request of 20 KB, with no answer. Unfinished heads and refused bodies did the same.

**Cause.** A connection was closed if its read buffer grew during a head while their one account was full. The first read of a request often has some of its body too. And all else that connections hold is in that account, up to more than its threshold.

**Fix.** A read buffer is charged to its connection like the rest, so it is the [largest holder](streams_cut.md) that is cut. While connections hold over half of what they may, one whose buffer has grown is closed after its reply.

**Test.** `strangers_who_hold_all_that_connections_may_get_no_tenants_long_request_cut`, on a real node. It fails without the fix.

**Cost.** A tenant with so many long HTTP/1 requests under way that their buffers take a quarter of the ledger has connections cut, with those requests in doubt. That is nine buffers of the largest size for each 4 MiB of the ledger.
With 1,000 connections each sending 200 KB to a node of 512 MB, none were cut for one tenant, and 1 to 2% of requests for two or four.

**What failed.** The old cutting had shed load, and so hidden [a collapse](unfinished_bodies_collapse.md) when heads came with their bodies. That is mended: 7,139 such requests are answered in 6 s, against 4,584 before either fix.

**Attacked.** By those floods, and the same over WebSockets. Eleven of the audit's `long-heads` scenes, two of `used-connections` and seven of `greed.py` hold. In `long-heads-quiet` a node now peaks at about 210 MiB, where it took 150.
