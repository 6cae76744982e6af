# Other stores, routed clients and old builds in the lab

**The problem.** The log's tail comes from sending each commit in several segments, and the lab's one realistic bucket, `cloud`, flatters that:
its tail is long, and every request draws its latency independently. It also had one limit for all keys, so it could not show what a layout of keys costs.
The next designs need to be compared on stores that differ in those respects, and against older builds.

## Correlation

A request's log-normal takes the normal deviate `√c · common + √(1 − c) · own`, so its distribution is the same at any `c`.

| the common part | verdict |
|---|---|
| drawn afresh every `correlation_s` | not built: two copies 20 ms apart would be alike or independent according to which side of an edge they fell |
| an Ornstein-Uhlenbeck process for each caller | chosen: it has an exact step for any gap, so it needs one number for each caller and no timer |

`correlation_s` is the time constant: after it the correlation is 1/e of what it was. Hangs stay independent, so copies still help against those at a correlation of 1.
`harsh` has no log-normal, and refuses a correlation in place of ignoring it.

## Ranges

The lab tells the bucket when the last fifth of warm-up begins and ends. The bucket keeps a reservoir sample of 131,072 keys in between, and cuts at its quantiles.
Counting every key would be exact, but its memory would have no bound. Refused requests count, or a range that was already throttled would look less busy than it is.
Reads and writes share the cuts, so a range that has only writes leaves its part of the reads unused. That is the effect which the field is there to show.

## Routed clients

They could have used the owner that every reply's rows name, or the fleet's own placement. Both know more than a real client does, so they follow `Roost-Route` by the Python client's rules.
Two things differ: retries go to the lab's balancer in place of the next URL, and there is no cap of 100,000 homes, since one thread stands for many clients.
In short, scaled-down runs on three nodes, peers exchanged 0.13 KB a request in `small`, which is routed, and 8.2 KB in `express`, which is not.

## Builds that lack a flag

The lab runs `roost serve --FLAG=VALUE --help` once for each optional flag. A table of versions would need upkeep, and a search of the help text would miss a hidden flag.

Flags were not enough. On `9353c57` every request got `DAMAGED`, since the lab had seeded in a later format. Using each build's whole lab would compare two generators and two buckets as well,
and an old lab refuses new fields. So `--seeder` has the old lab do only the seeding, from a file that holds nothing but the databases.
That works with the lab of `d96828e8`. `9353c57` then opened its databases, but has no `roost_owner()`, on which the check rests, so that build still needs its own lab.

## The disk for `steady`, shortened

At `--scale 0.1` on `d96828e8`, a few seconds before the load's end, the bucket held 1.3 GB and the nodes 0.95 GB. The 23 GB in the docs is ten times that, and was not measured at full scale.

## A limit of one write a second to a key

A variant of `smoke` with `key_writes_per_s = 1`, three ranges and a correlation of 1 kept every promise on `d96828e8`. Its nodes took 11.7 s to start, since their probe of the bucket was told to slow down,
and a tenth of all requests were refused. Which keys those were was not looked into.

## Three hundred nodes

`many-nodes` does not form within 90 s on `d96828e8`. Two starts were watched, each on 8 cores of a busy machine, where the workload asks for 32.

| | the bucket's CPU time | its descriptors | |
|---|---|---|---|
| all at one priority | 5 s in 75 | at most 8,561 | the bucket's four threads starved among the nodes' hundreds, and requests waited over 70 s |
| nodes under `nice -n 15`, by a wrapper given as `--roost` | 54 s in 75 | all 20,000, within 10 s | a node that was looked at had up to 200 requests outstanding. The machine had 290,000 sockets open |

So the descriptors do run out, but only under a burst that is far over the fleet's budget: every node reads every other's term, which is 90,000 reads against a limit of 22,000 a second.
At the workload's limits, 36,000 requests a second of 135 ms each, hangs included, are 4,900 in flight. Idle connections take at most half of the descriptors, so that fits.

Spreading the bucket over several processes was considered and not built. A relayed request holds three descriptors and takes 6 ms longer, so 60,000 at once would need ten members, and would change every figure.
The lab now says when a bucket failed requests during a start that did not finish. Whoever makes joins cheap should look at the bucket's share of the CPU as well.

## P5 when replies are lost

The check of the promises restarted P5's clock at any fault of the whole bucket, and ignored every attempt that failed during one. Now lost replies, late writes and harsh latency give no time,
and a stall gives only its own length. A throttle to a twentieth and a broken link still restart the clock.

| on `d96828e8` | old check | new check |
|---|---|---|
| a node cut from the bucket for 32 s, while three replies in ten are lost | held | broken for 6 databases, at 30.1 s |
| the usual run, `--seed 1` | not run | held; the latest failed attempt was at 8.4 s |

The lab's check was thought to have the same gap, and does not: no workload had combined the two faults. `tests/faults/lost-replies-cut.toml` does, and the unchanged rule found 9 slow failovers in it.

## Smaller bugs

- Arrivals are drawn at the highest rate and then thinned. That rate was the product of all spikes, so eight of factor 6 in a row drew 1.7 million arrivals for each one kept. It is now the highest product at any moment.
- `old_disk_s` was refused beside `owner_of`, since the victim is not known when its disk must be copied. Now all disks are copied, and the others' copies are dropped when the fault begins.
- The promise checker's relay read `/proc/net/tcp` and every node's descriptors to learn who had dialled. Each node now has a loopback address of its own, which says so.
