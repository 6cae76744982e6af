# The security audit

An auditor who wrote none of the code read it, and attacked a one-node fleet that had keys: a release build on four cores of a busy VM, the default limits, a bucket with no latency.
The attacker had a read-write token for one database. A neighbour on the same node wrote a row every 50 ms. Each attack ran once on each build, for up to 10 s or until the node had 6 GB.

## Found and fixed, worst first

**Plain SQL crashed the node through `sqlite-vec`.** A search with `m > (SELECT NULL)` on a text column passes null to `strncmp`. A vector of the wrong type, in a table with
19 columns before it, is reported with a name from beyond an array. Reading showed more: an uninitialised message is freed when `vec_f32` lacks memory, which needs no `vec0` table and so gets no overdraft;
a blob is left open on several errors, which our `sqlite3_close` takes for a broken invariant; SQL texts are never freed; a forged length in a shadow table is believed.
Checking imports would have closed only the last. Patching 10,000 lines of C would have closed only those that we had seen. So `serve` now leaves it out unless given `--sqlite-vec`.

The rest were holes in the limits. Memory is the node's peak, in MiB; an idle node has about 40.

| attack | before | after | fix |
|---|---|---|---|
| 200 replies of 29 MB, never read | 5,797; 126 of the neighbour's 161 writes got 429 | 485; none | A database has a share of the room for bodies, and a reply with no room is dropped. |
| 12 connections of 130,000 HTTP/2 streams, **with no token** | 6,056 when stopped; waits of 6.0 s | 2,231; 4.5 s | A bound on streams across connections. It is still a flood. |
| 64 MB rewritten, and a reader left open on each version | 3,329; a 429 | 986; none | The oldest readers are ended. |
| 128 open transactions, each with a large last reply | 2,595 | 482 | The reply counts as the stream's memory. |
| writes with large replies, kept as idempotency records | 2,305; a 429 | 1,666; none | A database's writes are refused at half the node's limit. |
| short statements that compile to 30 MB, kept in the cache | 2,133 | 521 | The allocator weighs each connection. Only its pages had been counted. |
| savepoints with long names | 1,318 | 533 | The same. |
| 400,000 `store_sql`, which begin no statement | waits of 5.6 s | 0.05 s | Every request of a pipeline ticks. |
| `snippet` over 4,000 hits; the same hidden in `rank` (4 s) | 3.3 s; 2.3 s | 0.01 s; 0.04 s | Both words send a request aside. |
| eight bodies at a time of 1.9M `close` | 1,123; 0.75 s, and 429s | 1,062; 0.08 s, none | A body over 512 KiB is parsed aside. |

By reading alone: one database could take all 256 MiB of waiting requests at its owner, and all 32 turns at imports (with 4 GiB of disk each) or exports. Each now has a share.

The simulator then found a bug beside these (seed 235, with the runtime frozen for 10.6 s): a statement's wait for its first thread aside counted as running time, so good SQL
behind a slow request of its own database could be interrupted. It no longer counts.

## Tried, and held

Chains of views and of 20,000 CTEs, deep FTS4 and FTS5 queries, an FTS5 table that is its own content, JSON paths of 200,000 steps and a write to an R-tree's shadow table each gave an SQL error.

## Read, not attacked

Nothing was found in tokens, the guard on each route and socket, batons and idempotency keys across callers, the sharing of pooled connections, the peers' handshake, the console's
policy and its use of the DOM, the commands' escaping, or the `unsafe` in `fiber/mod.rs`. The project's own tests attack most of these. The audit's fleet had no TLS for clients,
and it sent no attack over a WebSocket or through a second node.

The peer tests that changed with encryption are as strict as before: the same assertions, with garbage sent both bare and inside TLS. The fuzzer of frames had lost cases,
since its first argument is a cost and not a count, but they had been given back.

## Left

[docs/security.md](../docs/security.md#neighbours) lists it. Two things deserve work next: shares for a prefix token, and a `vec0` that is safe.
Forged FTS and R-tree tables in an import were not fuzzed. The list of quadratic functions is made by hand, and had missed one; it may miss others.
