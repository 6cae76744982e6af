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

## What was measured

All builds are of the `quick` profile. *The sieve* is `c3d2a604`, *our own* is that with the patch, and *`h2`* is the chosen design with all the steps below. It also has others' savings on the commit's path, so it is not a clean comparison.
These runs had four cores each, eight at a time, on a quiet machine of 32. The search for the small commits' capacity gave no result, so they were fitted to 1,900 a second.
The spike then showed that it is about 2,700. **So the overload was twice the capacity, and the spike barely over it.** The mark for 1.5 times was not tested.

| | the sieve | our own | `h2` |
|---|---|---|---|
| CPU for a request at 1,250 a second, µs | 412; 421; 405 | 393; 399 | 404; 413; 403 |
| `spike-small`, offered 2,850: commits a second | 2,780; 2,140 | 2,817; 2,406 | 2,724; 2,306 |
| its recovery, s | 0; 3 | 0; 2 | 0; 4 |
| `overload-small`, offered 5,700: commits a second | **1,662** | unfinished in 165 s | 1,252; 1,225 |
| unanswered | **47,743** | | 73,713; 80,504 |
| waiting at the most; a minute after the spike | 113,000; 10,000 | | 124,000; 13,000 |
| `overload-small` as it stands, offered 8,400: commits a second | | 1,085, on another machine | 836 |
| unanswered | | 236,544 | 236,387 |

None was back to normal waits within the run, none had a violation, and none sealed a node. At 8,400 the generator's two threads were full as well, and `h2` answered next to nothing for a minute.

**The sieve gets more done in a flood than what replaced it.** It skips a frame where the library decodes a head and keeps a stream. We gave that up because its refusals were wrong.
Our own server saves about 3% of an ordinary request, and did not end the overload either. We did not isolate what one refusal costs it.
From profiles and rates, an attempt on the library costs about 10 µs beside 370 for a request, and half of that is in `h2`, `http` and `bytes`. So 40 attempts for each request of capacity take the whole core, and three times the capacity for 20 s makes that many.

| with `h2`, one run each | cores | |
|---|---|---|
| `overload-all`, at its measured capacity of 530 | 4 | 0.97 of capacity in the worst 10 s; **recovery 68 s,** of 55 allowed. Commits ran at 1,527 a second and scans at 405: all scans of a database have one body, and so count as retries |
| `overload-one`, at half of that | 6 | goodput 1.11; the others' p99 1.1 times as long; **recovery 71 s** |
| `neighbours` | 8 | every mark met |
| `spike` | 8 | **1,459 unanswered;** recovery 47 s |
| `too-many` | 6, which were full | **p99 6.2 s, and 2,854 unanswered.** It fell behind late in its warm-up, and caught up |
| a fifth of `large-nodes`, whose 3.3 cores were cut to one for 20 s | 8 | 65,000 waiting, all worked off 35 s later; nothing unanswered |

## The steps

`overload-small` fitted to 1,800, one run each. The cores were shared with builds in some way: the same fleet did 5,600 requests a second at one time and 2,200 at another.

| step, added to those above | commits a second in the spike | afterwards |
|---|---|---|
| No task for a surplus request, and little room for its retries | 834 | nothing answered to the end |
| When memory is short a slow body loses its place, where each new head had got a task | 852 | the same |
| Abandoned requests count as retried too; no retry is taken 100 ms behind | 1,041 | the same |
| Nor, 300 ms behind, a new request of an account that has gone unanswered (the table above, at 1,900) | 1,252 | answers never stop, and the backlog is worked off |

We guessed that cheap refusals would be enough. They are not, because a node that reads a second late finds room for requests whose clients are just leaving.
A quarter of its CPU went on SQL that nobody waited for, which kept it a second late. We then guessed that this was the retries, but new requests alone sustain it.

We also expected that putting new requests first would shorten the recovery of `overload-all`. It did not change, and we have not found why.
One suspect is that a retry looks new at each node that has not yet seen it. In a large fleet most would.

## Its size

Counted as in [one-way-in](one-way-in.md#the-baseline), but only Rust files. The whole path includes others' changes.

| lines; constants | `d96828e8` | the sieve | our own | `h2` |
|---|---|---|---|---|
| `api` | 4,991; 75 | 5,801; 87 | 6,321; 62 | 6,099; 74 |
| the whole path | 13,795; 276 | 15,635; 298 | 16,081; 271 | 16,423; 289 |

So the path has not become smaller. The sieve's two queues are gone, and there are two new ones, for heads that wait and for refusals that tasks hand back.
The node no longer writes frames or reads HPACK's fields. It only follows where a client's frames end, to charge for them.
