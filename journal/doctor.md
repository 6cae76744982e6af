# A bucket that will lose data later

`roost doctor` called three kinds of unsafe bucket fit. Each answers every request correctly on the day that it is tested.

## Settings

A review gave a bucket an expiry rule. `doctor` passed it, and once the objects had gone every database answered 200, empty. It also passed versioning and Object Lock.

| where to look | sees | misses |
|---|---|---|
| the settings (`?lifecycle`, `?versioning`, `?object-lock`) | every rule, with its prefix and action | everything, if the request is denied or not implemented |
| the headers of a reply about the scratch object | what applies to that object, with no further permission | a rule for `log/` alone; archiving; rules for large objects |
| the same for one object under each of the fleet's prefixes | a rule for `log/` alone | archiving; rules for large objects or longer prefixes |

We use all three, the last only when the rules cannot be read, since in an empty bucket it means writing outside `probes/`. Nothing is written under `members/`,
because a node takes any key there as read lease that a fleet has run. Replies can show harm but cannot rule it out, so there is a third grade, `unknown`.

`object_store` shows neither headers nor settings. A connector of our own keeps the URL and headers of one reply, and the requests for settings are modelled on it,
which saves a second implementation of endpoints, proxies and credentials.

On SeaweedFS 4.48, with signatures checked, it found a rule for `log/` alone, versioning and Object Lock, and passed a fleet beside that rule's prefix. On Azurite 3.37 it read the
container's properties, with nothing to find. Google's form of the rules has met only our own examples.

**A node logs, and does not refuse.** Refusing would not stop a rule from deleting, and would turn the next deploy into an outage as well. It looks after it has begun
to serve, with four reads, so a restart is no slower.

## Rare races

48 races miss a flaw of one in a hundred with probability 0.99^48, or 62%. Now there are 1,000 creates and 1,000 swaps, with four writers in place of eight.
On the test bucket with no latency (`--broken-create-fraction`, `--broken-swap-fraction`), 60 runs each:

| races that every writer wins | caught before | caught now |
|---|---|---|
| 1% of creates and of swaps | 25 | 60 |
| 1% of creates | | 60 |
| 1% of swaps | | 60 |
| 0.1% of swaps | | 34, and 42 in a second round (38 expected) |

So a rarer flaw still passes, and the output says how rare. The test bucket's flaw does not depend on timing. A real one would, and four writers give it fewer chances in each race than eight.
A run on a sound bucket takes 9 s with no latency, 18 s with `cloud`, and 35 s if the store allows only 300 writes a second (with `--samples 10`).

**Two false alarms** came up on sound buckets. On one limited to 80 writes a second, the races used up its burst, and the latency test that followed took the 503s for a broken store;
it now runs first, and the clean-up halves a batch of deletes that fails. And 3 runs of 170 on a faulty bucket said that most requests failed. We suspected ports and pooled connections. In fact the test object is random bytes,
and the client takes an object that begins with `<` or `{` for a proxy's error page. It now begins with a zero.

## SeaweedFS

`weed server -s3` 4.48 under `strace`, during 100 conditional PUTs of 32 KiB, one after another:

| | `fsync` of the volume's data | of the filer's store |
|---|---|---|
| as it comes | 0 | 0 |
| `fs.configure -fsync` | 100 | 0 |
| and the filer on SQLite | 100 | 101, besides its journal |

We expected the first setting to be enough. But it leaves the object's name unsynced, and an empty object, which is nothing but a name, caused no sync at all.
The volume's index file was not synced in any of them. We did not cut the power, so we have not seen it recover that index.

## Sizes

Every conditional write of the doctor's had under 20 bytes, so it passed a store that ignored conditions above 1 KB, where nearly all of a fleet's writes are.
It now tries each condition at five sizes up to 6 MiB, which moves about 60 MB. Most races stay small, since 8,000 writes of a segment's size would move 32 GB.
[A few at each size](bugs/unsafe_store_passes_doctor.md) catch a store that checks large writes, but not atomically.
