# Opening format 1

**The problem.** Format 2 refused every bucket of format 1, and told its operator to export and import. That kept the rows, but 24 of 24 repeated keys then applied again,
epochs began anew although they are fencing tokens, and deletions, revocations and quotas were gone. Nothing in CI opened a bucket that another build had written.

## Where the conversion happens

| option | verdict |
|---|---|
| Nodes read format 1 | Not built. Two more layouts of every object would stay in the ordinary path for good, and an older node that met newer objects [overwrote them](../tests/repro/older_build_overwrites.py). |
| Convert in place | Not built. An interruption leaves a bucket that neither build serves, and there is no way back. |
| Translate object by object, logs included | Not built. Packs' offsets and terms' records would all change, and nothing would be checked until a node sealed them. |
| **Replay the logs, and copy each database asleep to a new prefix** | Chosen. It reuses the seal's `Tail`, `replay` and `Custody`, and the current reader checks the result. |

Every object in the target is written only if absent, with bytes that follow from the original. The first plan let a second run overwrite the first's objects.
Then a run that was frozen could wake after another had finished, and put an old record over one that the new fleet had written.

`9353c57` and `b536d18` both bear version 1, with different records. Decoding with each until one fits is not enough: a late record with serial 0, one wake and no pages
is also, byte for byte, an early record with one empty page. So a reading must use every byte, its pages and replies must unpack, and exactly one reading may succeed.

## The keys

The wrong guess was that copying the idempotency records would do. A record holds only hashes, and format 2 changed both of them:
a caller's subject now includes its tenant, and the request's hash is seeded by who pays. So a plain copy would tell a repeat without a subject that its key was reused,
and apply one with a subject again. No conversion can hash again what it does not have.

| option | verdict |
|---|---|
| Let a converted record match any request | Another request under that key would be told that it had applied. It also does nothing for subjects. |
| Mark each database as having lost its keys | Safe, but a repeat gets 409 in place of its reply, and so does every new key for up to twenty minutes. |
| Wait ten minutes before serving | It keeps the promise's letter, and a client that retries through the outage applies twice. |
| **Also look under format 1's hashes** | Chosen. Every keyed request pays one more hash of its key and of its body, up to 27 bytes between nodes, and one look-up in memory. That cost was not measured. |

Converted keys are hashed once more. Without that, the old subject `acme` is the same hash as today's tenant `acme`, and the second look could find another tenant's reply in any fleet.
With the second look taken out, both stored buckets of format 1 fail their test at the first repeat.

## Measurements

Three nodes of the real builds wrote to the test bucket from 24 threads, with keys, until they were stopped. A dev build converted each on 8 cores of a very busy machine.
Then three new nodes started on the old data directories, and every acknowledged request was repeated. No write was lost or doubled, and every repeat got its first reply.

| original | stopped by | databases | size | commits in logs | repeats | time | peak memory |
|---|---|---|---|---|---|---|---|
| `9353c57` | SIGTERM | 51 | 56 MiB | 4,456 | 4,405 | 2.8 s | 106 MB |
| `b536d18` | SIGKILL | 305, four of 191 MiB or more | 914 MiB | 6,848 | 9,231 | 13.5 s | 127 MB |
| `9353c57` | SIGKILL | the same | 901 MiB | 8,128 | 7,817 | 14.1 s | 345 MB |
| `b536d18`, with `--latency cloud` | SIGTERM | 10,001 | 102 MiB | 11,729 | 1,728 | 72 s | 61 MB |

After SIGKILL, 7 s go to watching the leases. Memory follows one node's log and the commits being replayed, and not the size or the number of the databases:
the second and third runs ended with a commit of 40 MB. Many small databases are bound by round trips, about six each with 128 at once.
