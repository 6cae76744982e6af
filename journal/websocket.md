# Hrana over WebSocket

**The problem.** A socket is a long-lived thing on one node, and a database moves between nodes. Each promise made over
HTTP (the gate, one application across retries, no silent autocommit) must hold here too, without being proved twice.

## Where a socket's state lives

| option | |
|---|---|
| Tunnel the socket to the owner | Not built. The owner's death would close it, with every request in flight unknown, and there would be a second way to the gate. |
| **Be a client of the pipeline path** | Chosen. A stream is a baton that the accepting node keeps. The engine, the router and the peer messages did not change. |

The price is that a request is parsed twice, and its reply is scanned once more. Stored SQL stays with the socket and is written out
as each request arrives: a baton holds only 256 KiB of it and for one stream, whereas the JavaScript client stores up to 100 texts for all.

## What reading the clients changed

- **A failed call ends its stream.** The obvious reading of "not executed" lets the stream go on. But a client may have sent
  `INSERT` behind the `BEGIN` that was refused, and that would commit by itself.
- **`close_stream` never fails,** even if the owner cannot be told. The JavaScript client would never use that stream's id again.
- **Closing usually makes no call.** That client opens and closes a stream for each statement. The node looks inside the baton,
  and tells the owner only if a connection is held there.
- **A node sends a close frame only once all that it began is answered.** Otherwise a drain would turn requests into unknown ones.
  The client opens a new socket by itself, so a drain waits up to 3 s for a quiet moment, at which it loses nothing.

## Pipelining

Requests that are waiting on a stream go as one pipeline. 100 inserts on one stream, from `@libsql/hrana-client`, against
`roost dev --latency cloud` (a debug build, on a busy machine), three times:

| | ms |
|---|---|
| each awaited | 10,613; 10,551; 10,985 |
| all sent at once | 200; 240; 204 |

A request that arrives while its stream has a call under way still waits for that call, so for the bucket twice. To avoid that,
a baton would have to be known before its reply had passed the gate. It was not tried.

## Framing

`tungstenite` was the plan. A library's reader hands over a message only when it is whole, so up to 32 MiB for each socket would
go uncounted by the node's memory limit, even before the client had shown a token. The server's half of the framing is 200
lines with no I/O, counts bytes as they arrive, and allows a stranger 16 KiB. It is fuzzed, and tested against `tungstenite` and npm's `ws`.

## Bounds, as seen once on the same fleet

- 5,000 idle sockets took the node from 46 to 168 MiB: 25 KiB each, of which 16 are the buffer for reading.
- A client sent 200,000 requests for 100 kB each and read nothing. The node stopped reading, grew by 70 MiB, and had dropped it by 94 s.
- A client with no `hello` was closed at 30 s, and one that answered no pings at 90 s. One that only answered pings stayed. No test waits for these.

As over HTTP, a reply is counted only once it exists. Many streams that each ask for 32 MiB at one moment are not held back.
