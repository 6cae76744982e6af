# HTTP/2: a library's, or our own

## The problem

Four files parsed HTTP/2's frames beside the `h2` library. One guessed what the library held, one took its refusals out of what it wrote, one hid a flood from it, and one served those three.
A fifth gathered its writes. Together they had about 1,050 lines without their tests, and each fix had added to them.

A review of the newest, [the sieve](one-way-in.md#the-sieve), found faults that follow from deciding before the library has read a stream:

- A head was skipped before its body was seen. Clients that are behind send bodies long after heads, so a step of an open transaction could be refused, though all who waited were waiting for it.
- It went by a score of past waste, and not by whether the owner had room. It could so refuse 31 requests in 32 of a sender whose owner was idle.
- It did nothing for a client that keeps a table of headers, and it copied every byte that any connection read.

[Tiny frames](bugs/waiting_bodies_fill_the_window.md) could also get a shared connection cut, because the meter did not know which stream held what.

## Options

| | why not |
|---|---|
| Mend the sieve, by holding a head until its body comes | The library takes streams only in the order of their ids, so one held head would hold all. |
| Limit concurrent streams, so that a fixed reservation covers the library | The backlog moves into the client, which serves it oldest first. |
| A library for HPACK alone | `h2` does not export its own. We did not try the others. |
| The server's side of the protocol, written here | Built, and not taken. It is [a patch](own-http2.patch) on `c3d2a604`. |
| **`h2` without hyper, in the connection's task** | Chosen. |

A server of our own would have put a new parser of HTTP/2, HPACK and Huffman codes on the public port. Nobody else would test that against the world's clients, or mend it when the next attack on the protocol is published.
`api/src/accept/http2/mod.rs` states what the chosen design keeps true. HTTP/1.1 is still hyper's.
