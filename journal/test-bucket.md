# The test bucket

## The problem

Every figure and every fault test runs against `testing/bucket`. If its conditional writes are not atomic, the
checker blames Roost for the bucket's bugs. If it is slow, the figures measure the bucket. It shares a machine
with 80 nodes, takes up to 400 MB/s of log segments that live ten seconds, and holds millions of small objects
on a small disk. `s3s-fs`, the ready-made backend, is known to let several racing conditional PUTs win, so
`s3s` only parses and prints S3 here.

## Storage: a slab file for each size class

| option | verdict |
|---|---|
| a file for each object | Not built. Three million inodes and a 4 KB block for each 200-byte record (12 GB), and a create and an unlink for each segment. |
| an append-only log | Not built. Short-lived segments lie between long-lived layers, so space comes back only by copying. |
| **slots of equal size, one sparse file for each class** | Chosen. A freed slot goes to the next object of its class, so a stream of segments rewrites the same cached pages. Slots left free for 3 s are punched out. |

Each slot has a header that is written last and cleared first, and a restart reads the headers: there is no
journal to compact. The price: up to a fifth of a slot is padding, slots under 16 KB are reused but never given
back, and the kernel writes short-lived segments to the disk when it flushes their file. Nothing is synced, so
objects survive a killed bucket but perhaps not a power cut.

A lock for the key is held from checking a condition until index and file agree. With that lock removed, all
three racing tests fail (creates and swaps over HTTP, and threads released from a barrier).

## Measurements

`cargo run --release -p roost-bucket --example put_rate -- --listen 127.0.0.1:0 --data DIR`, plus the flags below.
80 `object_store` callers send create-only PUTs in an open loop, with unsigned payloads. CPU is the bucket
process's alone. A 32-core virtual machine with ext4, with other builds running (load average 5 to 10); one run each.

| load | flags | wait p50, p99 | CPU | also |
|---|---|---|---|---|
| **10,000 PUTs/s of 4 KB** | `--seconds 15` | 1.5, 7.2 ms | **1.29 cores, 129 µs a PUT** | 76 MB of memory |
| the same, `cloud` | `--seconds 12 --latency cloud --stream-mb-s 80` | 103, 456 ms | 1.35 cores | 1,790 open files |
| 14,000/s, `harsh` | `--seconds 15 --rate 14000 --latency harsh` | 329, 598 ms | 1.85 cores | 5,502 open files, 301 MB |
| 400 MB/s, deleted after 10 s | `--seconds 40 --rate 800 --bytes 500000 --lifetime-s 10 --latency cloud --stream-mb-s 80` | 109, 462 ms | 0.59 cores; 0.42 in the second half | 4,220 MB of objects on 4,272 MB of disk |
| overload: 52,000/s of 200 bytes offered | `--seconds 60 --rate 52000 --bytes 200` | 8.6, 26.6 s | 3.5 cores | 36,000/s done; 18,743 open files |

The last run left 3.12 million objects on 998 MB of disk, with a peak of 1.16 GB of memory. After a kill the
bucket was ready in 5.9 s, and listed all their sizes in 1.2 s.

- **A wrong guess:** that threads waiting to write to one file sleep. The 400 MB/s run first cost 3.22 cores. While
  the slab grew, `perf` showed 40% of the time in `osq_lock` and `rwsem_spin_on_owner`: disk threads spinning on the
  inode's lock. A mutex of our own for each slab brought the run to 0.59 cores.
- Writing on the request threads, instead of handing over to a disk thread, halves the cost of a small PUT
  (73 µs against 141, `cloud`). Rejected: one write held up by the kernel would stall every connection on its
  thread, which is a fault nobody asked for. At the default limit of 3,500 writes a second it would save a quarter of a core.
- Two request threads instead of four cost 111 µs against 141. Four stay, as room for seeding.

## What the faults mean

- **A request outlives its connection.** It runs in a task of its own, so it takes effect although its caller hung
  up, while the socket is closed at once and abandoned requests hold no descriptors.
- **Stalls and cuts hold a request at every step:** on arrival, before its effect, before its reply and between the
  chunks of a download. After a stall all go on at once. After a cut each waits a random time up to as long as
  it was held (10 s at most), as TCP's back-off would have it, so old writes land behind newer ones.
- **A batch delete that meets the limit succeeds in part,** with a SlowDown for each key that is left. All or nothing
  would never pass a batch larger than one second of a throttled limit. Running into debt would let one batch
  exceed the limit at the cost of the next requests.
- **A lost reply and a late write are the same 500,** so a caller cannot tell them apart. Lost replies hit reads too.
  A late write checks its condition when it lands.
- **A 503 takes a request's usual latency,** and is not counted as a PUT or a GET.
- **Bandwidth is shared exactly,** by one odometer for all transfers. Taking turns by chunk was simpler, but a 1 KB
  PUT would have queued behind a chunk of every download.
- **The bucket's own troubles are counted** in `own_failures`: a full disk, no descriptors, more than 250,000 requests
  or 8 GiB of bodies waiting. A run in which that count is not zero met faults that its workload does not name.
- **A crowded bucket ends connections with their replies.** A node keeps up to 96 idle connections, so 160 nodes could hold
  15,360 of the 20,000 descriptors before a single request was in flight, and a restart's burst found none free. With more than half
  taken, a reply now says `Connection: close`. Closing idle connections instead would fail the request that is just being sent on one.

Left out: copying, metadata, versions, conditions on dates, virtual-hosted bucket names, HTTP/2, and checking
signatures or checksums. A restart forgets unfinished multipart uploads.
