# Holding at the door

## The problem

Three kinds of overload did not end, and [earlier work](own-http2.md) had taken them for one. `peak`, once short of CPU, fell to a quarter of its load. `overload-all` took 68 s to recover.
Small commits at three times capacity, with attempts of 1 s, got no answers for a minute. We profiled each before changing anything.

Runs marked *slice* had four cores of a machine whose other cores were compiling, with the `quick` profile and format 3, one run each. The same fleet there used between 365 and 510 µs for a request from one run to the next. So only large differences mean anything.

## Where the CPU goes

| kind | where it goes | how we know |
|---|---|---|
| many nodes, starved | Forwarding calls that the owner then sends back | SQLite's part of all samples fell from 5% to 2%, and HTTP's rose only from 8% to 13%. Narrower windows alone brought the answers back |
| the same, beside its generator | Replies that the generator takes too late | A node still answered 170 requests a second, as before the spike, and its profile had not changed. In a like run the generator was 2.2 s late, and took 30 a second from each node |
| few nodes, attempts of 1 s | Reading retries | With 106,000 waiting, `h2`, `http` and `bytes` had 36%, and the engine and SQLite 8% for three answers a second. With 200,000 they had 49% and 2% |
| `overload-all` | Nowhere: goodput was near capacity | New commits waited with the backlog whenever that was no flood |

So a cap on the share of CPU for reading would not have helped. What is not read grows stale in order, and its clients have left when its turn comes.
A limit on streams does the same: the `h2` client queues what is over the limit, oldest first, and still sends a head and a reset for each request that it has given up.

## What changed

**A floor for the fleet, and not for each node.** A window never went below four places, and gave a place back after 1 s whether or not its call had been answered.
So 80 nodes with two narrowed lanes sent an owner at least 640 calls a second, which is about all that one of `peak`'s can do. The floor is now 16 for the whole fleet, and one for each node.

**A call that is sent back stays behind those that are held.** Its long wait made its account busy, so it left again at once through the lane of busy accounts, which was open.
When it came back a second later the mark had lapsed, and the wait counted against the calm lane. So that lane never narrowed, and the call went round until its client left.
In a trace of `a_crowd_of_small_tenants_keeps_its_owner_at_useful_work` the owner ran nothing for 19 s. The fault was older than this work, and may be why that scenario had once failed by chance.
A lane now narrows whenever a calmer one holds calls. The same trace then had a gap of 5 s.

**A held request is bytes.** It had a task, three timers and two charges of 6 KB unless there was a flood, and a node of a large fleet never sees one: `peak`'s 400,000 clients make 1,700 attempts a second at each.
Now it waits in its connection with its packed head and its body, and a place in a window wakes that connection. One that is still there after 4 s gets a task, since only those need timers.
A request that must then wait for memory or for its rate gives its place back.

**Retries have a lane.** They had been told from new requests only in a flood, and only by how much room they were given. Their lane aims at half the wait, and shrinks while any other lane holds calls.
Only accounts that have been held back use it, or a calm tenant's retries after a failover would queue behind another's.

**A keyed retry is surplus from its head.** No step of a transaction is ever remembered as unanswered, so its body need not be seen. That needs a table with next to no false hits, and the Bloom filter had up to one in 200. It is now sets of eight 32-bit marks.
The library keeps the trailers of a stream that nobody reads, so a connection that has ever sent any loses this.

## Many nodes

A *slice* of `peak`: 24 nodes, 0.07 of its rates, and three times that for 15 s. It answers 3,900 requests a second before, with no CPU to spare, so it cannot catch up. The nodes ran under `nice -n 10`, so that the generator was not starved.

| | answers a second, 6 to 15 s after the spike |
|---|---|
| `74782726` | 290, 84, 0 |
| held as bytes, and the lane of retries | 1,250, 915, 724 |
| **and a floor of one place** | **4,452, 3,796, 2,776** |
| and a place that rests after a long wait, as in Swift, and is kept for 3 s | 2,721, 2,423, 2,216 |
| and a flood from 300 attempts a second, with room for 128 | 2,736, 2,166, 2,255 |
| and 10 ms of SQL in a round, in place of 2 | 1,955, 2,222, 1,978 |

None of these builds had the fix for calls that are sent back. The last three were dropped. A floor of one in a fleet of four failed two scenarios: a neighbour waited 307 ms, of 200 allowed, and a patient client was refused. Hence the floor that depends on the fleet's size.

## Few nodes

*Slices* of `overload-small`. The capacity of those cores was between 1,450 and 2,050 commits a second, and was not searched for. So the rows are not alike.

| build | commits offered; made, each second | answers a second, 5 to 25 s after the spike | the load then |
|---|---|---|---|
| `d5c6f027` | 8,400; 244 | 0 | 1,850 |
| held as bytes, and the lane of retries | 5,700; 865 | 0 to 176 | 1,260 |
| the same, with the floor and a memory that lasts | 4,800; about 1,300 | 1,250 to 1,650 | 1,060 |

An attempt still costs about 9 µs there. Half is in the library, mostly on cache misses in its table of streams. In the first two rows the generator's two threads were full as well.

## With all the changes

*Slices* in format 4, one run each, with no older build beside them.

| | |
|---|---|
| `overload-all --capacity 620`, with a spike of 60 s in place of 120 | Commits recovered in 0 s, and ran at 1,855 a second beside 419 scans. 64,205 requests went unanswered, and 4,300 still waited 72 s later |
| `spike-small --scale 0.75`: 3,150 commits a second, about twice what those cores could do | 1,520 a second. Waits were **not back to normal** 20 s later, at 60% of capacity |
| the 24 nodes of `peak` | **It collapsed: 188, 108 and 57 answers a second.** It had been behind before the spike, with 2,100 to 2,500 of 3,900 |

So the floor of one place is not shown to be enough. The cores were slower than in the run that held, and format 4 costs more. Probably 72 calls a second, one for each lane and node, were again more than an owner had time for.
We did not rule out the last two changes, which narrow a lane to four places and close that of retries. A place that is kept until its answer, or a window below one, would be the next thing to try.

## Wrong guesses

- We expected cheaper holding to mend `peak`. Alone it only slowed the collapse, and without `nice` it looked worse than before, since a fourth lane raised the floor.
- At first only the three older lanes kept a node's memory of an overload alive. Once new requests fitted, it lapsed after 10 s, and every retry came through an open lane at once. A *slice* of `overload-all` had a commit p99 of about 250 ms all through its spike,
  and then of 4.4 s, 50 s after it. Four scenarios failed too. A held request that goes unanswered now renews that memory.

## What was not built

[The design](one-way-in.md#the-design) had the owner grant places, and a retry take over the age of its earlier copy. The windows already give each node its part of the owner's queue without a new message, and only their floor was wrong.
A retry that kept its age would put the oldest first, and the time to recover asks for the opposite. A retry still joins a copy that has reached the owner, by its key.

## What is left

- **New requests go first, but not all are served at once.** We wrote a scenario of 4 s at three times capacity, and 8 s at half of it, which asked that no new commit then wait over 0.6 s. One waited 2 s, so it is not among the tests.
  In a *slice* of `spike-small` the median commit was back under 200 ms while the p99 was 9 to 15 s. A new request waits at the owner behind its own account's retries, which narrows its lane.
- **The first seconds of an overload are wasted.** Until a lane narrows, the owner takes calls faster than it runs them, SQL gets 2 ms of each long round, and all are sent back.
  A budget for SQL that grows with the round might mend that. It was not tried.
- A request with no key is known by its body. So a read that is sent again and again counts as a retry once one copy has gone unanswered, and waits with the backlog. Half of `overload-all`'s requests are such reads, which flatters its commits.
- In a large fleet most retries look new, since each node knows only the copies that it saw.
- **The path has grown,** counted as in [one-way-in](one-way-in.md#the-baseline): from 16,551 lines and 295 constants to 16,837 and 296, where `d96828e8` had 13,795 and 276. There are two more queues for each owner, and one for each connection.
