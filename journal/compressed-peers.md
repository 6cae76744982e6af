# Compressing what nodes send each other

## The problem

At a quarter of the target a node sent 219 MB/s over a link that gave out at about 250, while its cores had room. A request moved 10.9 KB between peers, against a mark of 5. Nothing on that link was compressed.

## What is on the link

We saved all messages of three nodes under a thirtieth of `quarter`. Replies are 84% of the bytes, and messages of over 64 KiB a fifth. Each cell has the bytes that are left for one forwarded request, and the µs to compress and decompress them, on one core with warm caches.

| frames of | in a request | plain | LZ4 | LZ4 with the words of replies | zstd -1 | zstd 1 |
|---|---|---|---|---|---|---|
| under 256 bytes | 0.37 | **15** | 14; 0.1 | 10; 0.1 | 14; 0.2 | 13; 0.4 |
| up to 4 KiB | 1.68 | 1,955 | 1,145; 2.8 | **899; 4.7** | 1,103; 7.0 | 973; 19.0 |
| up to 64 KiB | 0.34 | 10,069 | 4,395; 24.5 | 4,338; 35.9 | 3,678; 38.4 | **3,043; 42.9** |

The bold cells were built. LZ4 alone would take 29 µs for their 48, and leave 5.0 KB on 18 nodes for their 3.7. It also gains nothing on a blob's base64.

**It does not pay for itself everywhere.** It costs 6 ns for each byte that it saves. TLS and a loopback socket take less than that. The tunnels between the test machines took about 11 ns, counting both ends, by the figures in [where-the-time-goes](where-the-time-goes.md#two-runs-at-a-quarter).

## When to compress

| | |
|---|---|
| Always | On a fast network, a node that is full would carry about a tenth less. |
| Only while the socket is backed up | The link is shared with the bucket and the clients, whose queues fill first. By then the log is slow already. |
| Never between addresses of one machine | The lab and the tests would then measure and check something other than what users run. |
| **While the thread has time to spare** | Built (`host/src/spare.rs`). A request thread compresses until it is three quarters busy, and not at all while it waits for a core. |

Only the last was built. A node whose cores and link are both full is thus no better off than before, and no worse.

## Where

Each frame is compressed by itself, in `host`. So nothing unpacks to more than 64 KiB at a time, a large message blocks no thread, and a connection has no state. One stream for a whole connection would gain more on small messages, but a tenant could then learn another's text from sizes.

The two ends agree in TLS's choice of protocol, which is known before the first message. `aa27ec44` offers only the old one. `tests/upgrade/run.py` passed against it.

**A trap.** A ping that tests a path for large packets was padded with zeros, which would have crossed as 30 bytes and vouched for a path that drops every large call. The padding is now noise.

`roost_peer_bytes_total` now counts what crosses the link, with 13 bytes of header for each frame. It used to count the messages.

## Measured

Three nodes of one thread on four cores of a busy machine, with 2,960 requests a second of `quarter`'s mix, and the `quick` profile. Three seeds, alternately, for 25 + 40 s. No run had a violation. Two thirds of the requests are forwarded here, and 17 in 18 at full size.

| | `21bbe988` | compressed |
|---|---|---|
| KB between peers for a request | 7.42, 7.41, 7.49 | **2.66, 2.56, 2.64** |
| the same for 18 nodes, by arithmetic | 10.5 | **3.7** |
| µs of CPU for a request | 419, 437, 373 | 478, 417, 483 |
| commit p50, ms | 114.5, 112.7, 114.9 | 115.1, 113.5, 114.3 |
| commit p99 | 337, 317, 329 | 344, 318, 328 |
| read p99 | 147, 144, 150 | 149, 145, 146 |

So a request takes about 12% more CPU while there is time to spare. The commits' p99 is high in both builds, because this slice had its transactions on too few databases.
