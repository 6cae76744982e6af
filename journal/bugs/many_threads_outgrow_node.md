# many_threads_outgrow_node: large commits take a small node with many threads past `--memory-mb`

**Status:** open. **Kind:** broken promise (D68, and P6 under a container's limit). **Found by** an independent tester of `0629eded`.

**How it shows.** One node has 150 databases that write 1 to 16 MB at a time, while the bucket stalls for 6 s in every 16. No cgroup was used, so no kill was seen. The tester's peaks, in MiB, on 8 cores:

| `--memory-mb` | threads | change | anonymous | resident |
|---|---|---|---|---|
| 256 | 2 | | 187 | 223 |
| 256 | 4 | | 253 | 291 |
| 256 | 8 | | 258 | 289 |
| 256 | 16 | | 326 | 359 |
| 256 | 16 | no stall | 236 | 267 |
| 256 | 16 | `f8073616` | 388 | 416 |
| 512 | 16 | commits of up to 32 MB | 562 | 592 |
| 1,024 | 16 | commits of up to 60 MB | 1,048 | 1,079 |

The threads are not the whole of it. On 4 busy cores a node with 2 threads also passed 256 MiB resident in three runs of three, after about a minute. About 35 MiB of that was the program's own file, which a container can reclaim.

**Cause.** By reading, and not proved: the margin in `ledger_bytes` is the same for any number of threads. But each thread has its own heap in the allocator, and its own spare blocks, and the purge empties neither.

**Attempt.** The allocator was told to keep no freed memory whenever the process was above three quarters of its limit, as it is during oversized work. With 64 threads on 2 cores, anonymous memory still passed 256 MiB in three runs of three, as it did without the change.
Not tried: a margin that grows with the threads, which would take most of a small node's ledger, and a default for `--threads` that goes by the memory.

**Test.** `tests/repro/many_threads_outgrow_node.py` is expected to fail. It ends as soon as the limit is passed, which took 26 to 30 s in twelve runs of twelve, and it allows 100 s.
