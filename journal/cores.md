# A node's cores

## The problem

At `d96828e8` a node stopped near 10,000 commits a second however many cores it had, and one with many threads and little to do paid the most for a request.
[Three earlier rounds](cpu-per-request.md) had found no hot spot, and there still is none. In `steady` no function of ours takes over 1.1% by itself.
One that only reads a field of a database takes 0.16%, which is about 1 µs: what costs is the first touch of code and data that have left the processor's caches.

| % of the nodes' CPU in `steady`, with callees, by `perf` | |
|---|---|
| SQL and its reply; of that, reading pages; unpacking them; compiling | 26; 8; 4; 2 |
| the rest of a call at the owner; of that, parsing; publishing the commit | 15; 3; 3 |
| HTTP/2: connections; a request up to the router | 8; 6 |
| peer connections, nearly all of it in TCP and TLS | 10 |
| going to sleep and waking | 7 |
| the log's thread; the background; the disk's threads | 5; 5; 2 |
