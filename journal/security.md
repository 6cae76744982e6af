# Tokens, and traffic between nodes

## The problem

Anyone who could reach either port could read and write everything. The fix had to need no set-up between nodes, cost a request
little, and keep "a repeat applies nothing" true for clients whose tokens are renewed every few minutes.
[docs/security.md](../docs/security.md) says what was built.

## Whose baton, whose key

An idempotency record gives the first reply to whoever repeats a request's key and body, and that reply may hold the baton of an open transaction.
So a reader who guessed a key such as `1` could have committed a writer's work.

| batons and keys belong to | |
|---|---|
| the database, as before | the attack above |
| the token | A request repeated after a renewal would apply twice, and Python, which keeps a baton for ever, would break at each renewal. |
| the token's subject and access | chosen |

`roost token create` gives no random subject by default, since that would be the second row again.

## Read-only

It is enforced where SQLite asks for its reserved lock, which `BEGIN TRANSACTION READONLY` already used. Judging statements would have had
to know that a TEMP trigger, an FTS command or `PRAGMA optimize` can write.

A reader must not create a record. Reading the record before the wake would have cost a bucket read on every request that a home sends on to
another owner, so the wake itself stops at a missing record. Wakes are shared, which gave two races, both found by reasoning and neither by a test:
a reader that joins a wake late must not trust its "missing", and a writer behind a stream of readers might never get to begin a wake of its own.

## The cost of a token

60,000 tokens of 270 bytes, in a scattered order, on one thread of a busy 32-core VM: **47 µs** of CPU for the first use, and **1.2 µs** after that.
The cache held them in 20 MiB. An entry names its key, so a change of keys needs no flush, which at this size would cost each node 2.8 s of CPU.
A forged token is not cached, and costs a verification for each key unless it names one.

## Between nodes

| | |
|---|---|
| Noise with a shared key (`snow`) | Not tried. It brings a second crypto library, and leaves records and rekeying to us. |
| TLS with a certificate made from the secret | Not tried. It needs X.509 and dates, for no gain. |
| TLS 1.3 with one raw public key, pinned at both ends | Chosen. rustls was already there for the bucket. |

A TLS 1.3 caller has finished its handshake before the callee has judged it. Calls sent then, to a node that refuses or has frozen, would be
"may have arrived". So the hello stayed, inside the TLS, at the price of a round trip for each connection.

A time limit alone would let strangers fill the port's 4,096 places, 2 s at a time. Closing the oldest unproven connection instead
means that they must open 512 within one handshake to keep a peer out.

The frames' CRC went, as the cipher's tag does its work. The fuzzer of frames then reached only rustls, so it gained a second vandal that holds the key.

Four nodes, 1,500 writes and 500 reads a second in `smoke`'s mix, `cloud` latency, 8 + 25 s, no tokens. The two builds ran side by side on a 32-core
VM at a load of 90 to 130, which has no instruction counters. The later build also has WebSockets, which the lab does not use.

| seed | CPU a request, CRC | TLS | | commit p99, CRC | TLS |
|---|---|---|---|---|---|
| 1 | 341 µs | 373 µs | +9% | 172 ms | 180 ms |
| 2, under `perf` | 351 µs | 368 µs | +5% | 179 ms | 172 ms |
| 3 | 343 µs | 355 µs | +3% | 178 ms | 181 ms |

In the second run the symbols of rustls and AWS-LC had 3.5% of the samples, against 0.4% before: about 11 µs a request, of which AES-GCM itself is 3.
Not measured: `dense`, `peak`, and TLS for clients.
