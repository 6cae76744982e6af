# Three round trips that took the time of three and a half

## The problem

A wake and a creation were three round trips each, which should be about 360 ms on `cloud`. They took 425 and 445.

| round trip | a wake | a creation |
|---|---|---|
| 1 | the record | the record, the marker and `fleet`: the slowest of three |
| 2 | the claim and each layer's head: the slowest of them | the claim |
| 3 | the first commit | the first commit and the marker: the slower of two |

No step can go. The claim needs the record's version, or proof that none was lost. The commit and the marker must follow the claim, or a late claim could make a lie of an earlier look.
But the slowest of several requests is much slower than one: on `cloud` a median of 100 ms becomes about 160 for three.

## Options

Drawn at random from `cloud`'s delays, with the usual late copy of a slow request and 21 segments a second. It gave 439 ms for the creation that was measured at 445 to 451.

| p50 / p99, ms | a wake, 1 layer | 4 layers | a creation |
|---|---|---|---|
| as it was | 394 / 709 | 451 / 759 | 439 / 780 |
| claim as soon as the marker and `fleet` are known | | | 382 / 721, if `fleet` is known already |
| read the record twice at once | 365 / 627 | 421 / 672 | |
| read each head twice | 372 / 680 | 391 / 685 | |
| both; for a creation, the marker and `fleet` twice | 345 / 597 | 363 / 601 | 368 / 667 |
| the record twice, and wait for no head | 333 / 594 | 334 / 592 | |
| the marker's write twice as well | | | 339 / 598, if `fleet` is known already |

**Chosen:** the record, the marker and `fleet` are read twice at once, and a creation does not wait for its record, since its conditional write finds that out anyway.
A head is left to the fetch of its layer's pages. A second read costs a twelfth of a write, and is sent only while reads and the link have room and the delays vary by enough to save 8 ms.
So a restart, a narrow route and a quick store get none. With delays that are wholly correlated it gains nothing.

To wait for no head would let a database serve before it knew its keys or that a layer was damaged. A second write of the marker costs the log's pace.

**What failed.** Looking for `fleet` in the background, every 750 ms while creations went on, took it out of the first round trip. But a look could then be up to a second older than the request, where
before only another creation's could, and `no_name_is_unused_while_the_fleets_record_has_expired` caught it creating a database over a lost one.

## Measured

In [a quarter of `steady`](checkpoints.md), with the look in the background still there, and with a log that had gone from 16.5 segments a second to 20.3, which accounts for about 11 ms:

| p50 / p99, ms | old, two runs | new, one run |
|---|---|---|
| wake | 429, 430 / 1,093, 976 | 385 / 700 |
| creation | 451, 453 / 905, 993 | 370 / 729 |
| reads of the bucket a second | 27 | 34 |

## In format 4

One run each of `74782726` with `ROOST_TEST_FORMAT=4` and seed 1, on four cores of a machine whose others were building. Neither had a violation. Nothing in a wake was changed for these.

| | wake p50; p99 (350; 700) | reads of the bucket a second; wakes and creations |
|---|---|---|
| `wake`, whole | 322; 634 | 65.5; 20 |
| `compact --scale 0.5 --stored agents=10000`, 100 + 200 s | 329; 645 | 70.0; 22 |

`wake` met all five of its marks. All reads together are 3.3 for a wake. That includes the raced copies of the record, which a node sends only while it has reads to spare.
The whole of `compact`, on `6b23fa79` and ten cores of another machine, had 318 and 631 ms, and creations of 328.
