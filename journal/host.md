# The host: threads, peer connections and the bucket client

**Problem.** Nearly every request is forwarded once, CPU per request is a headline figure, and a
wrong guess about whether a message or a write took effect breaks a promise. Most choices below
were reasoned and then tested for behaviour; no alternative was built and timed.

## Peer calls

One TCP connection to each peer, with frames of our own, each with a header of 13 bytes. HTTP/2 was the obvious library,
but it hands every message to a connection task, and cannot say which messages never left. At first a
sender wrote to the socket itself when it was free. Now the connection's task writes what has gathered, which
[costs less](cpu-per-request.md#the-second-round).

- Large messages go in 64 KiB parts between small ones, with `TCP_NOTSENT_LOWAT` so that they do not
  queue in the kernel instead. A second connection for them would not help a large *reply* to a small call.
  Large messages still wait for each other.
- Nothing is sent before the peer's hello, because the kernel accepts connections for a frozen
  process. That keeps new calls to it "not sent", which a client may retry without a key.
- Silence is counted in ticks of one timer for all peers, not on a clock, so a node that thaws does
  not blame its peers.

Where the CPU goes: 8 nodes of 4 request threads, 6,000 point reads/s over HTTP/2 to random nodes,
the plain protocol, a bucket with no latency, on 32 cores shared with other work (load average 20 to
235, so read these as proportions). Six runs gave 230 to 263 µs a request. One `perf` sample, by
symbol name, so inlined code counts for its caller:

| kernel | HTTP libraries | tokio | `roost-host` | `roost-api` |
|---|---|---|---|---|
| 39% | 10% | 9% | 2% | 0.2% |

Two symbols that belong to sleeping and waking threads were 23% on their own. At 750 requests/s a
node, threads sleep between requests, so fewer threads a node is the next thing to try.

## The bucket client

`object_store`'s error kinds cannot be trusted for the four outcomes (a 409 is "already exists", a
missing bucket is "not found"), so outcomes come from the HTTP status and the store's error code.

- A 503 counts as "not applied" only if it carries the store's own code (`SlowDown`, `ServerBusy`).
  A proxy can send one after it has passed the request on.
- Wrong at first: looking for the code anywhere in the body. The body quotes the key, so a database
  named `NoSuchBucket` could never have been created.
- A runtime's requests enter that runtime's runtime while they are polled, instead of being spawned on it.
  Their connections belong to the runtime, at no cost in tasks or thread hops.
- TLS uses aws-lc. ring builds faster, but rustls has deprecated it.

The start-up probe is two races of three writers (create, then swap) and a delete: seven requests and
two round trips of waiting. Racers resend until they get a definite answer, so lost replies and late
writes change no verdict (400 seeds, up to 40% of writes troubled). By hand, a two-node fleet passed
the probe, a drain and a kill on SeaweedFS and on Azurite. `gs://` has only met canned replies and our own stand-in, and no
real cloud has been tried.

## A test that was wrong

The test that freezes an owner sent SIGSTOP and went straight on. The signal stops a process some
time after `kill` returns, so once the "frozen" owner answered the next write itself and no takeover
followed. It now waits for the stop, and also requires that the epoch rose.
