# The load generator

It must send 60,000 requests a second on the same 32 cores as 80 nodes, with 20,000 file descriptors, and go on
recording when the fleet answers nothing.

## What was chosen

- **Cleartext HTTP/2, one connection from each thread to each node.** A stalled bucket leaves hundreds of thousands of
  requests outstanding, and HTTP/1.1 needs a socket for each. That is arithmetic; HTTP/1.1 was not tried.
- **Lanes.** Each thread owns some databases and has its own runtime, arrivals, connections and history, so a request
  crosses no thread. A lane is added for every 10,000 requests a second.
- **Nothing is kept that can be worked out again.** A body follows from the seed, the database and the request's number,
  and is rebuilt for each attempt. A reply is reduced to four numbers.
- **At most 400,000 requests are tried at once.** Without a cap, a fleet that answers nothing would face every
  request of the last minute again every 3 s. The rest queue, and their waits run on.

## What it costs

    cargo run --release -p roost-lab --example generator_cost -- answer 60

sends `peak`'s mix, raised to 60,000 a second, to 80 ports of a second process with canned replies of realistic size. An
interactive transaction counts as one request although it is three. CPU is the generator's alone, user and kernel,
over 6 lanes. The machine (32 cores) was shared with builds and other runs throughout, which the lag shows.

| responder | timed | due/s | answered/s | lag p99 | cores | CPU a request | peak memory |
|---|---|---|---|---|---|---|---|
| answers | 60 s | 60,628 | 60,628 | 7.2 ms | 3.2 | 52 µs | 0.5 GB |
| answers | 20 s | 60,650 | 60,650 | 7.2 ms | 3.4 | 56 µs | 0.3 GB |
| answers, under `perf` | 8 s | 60,822 | 60,822 | 1.5 ms | 3.0 | 49 µs | 0.2 GB |
| never answers | 40 s | 35,307 | 0 | 49 s | 2.7 | 163 µs | 6.0 GB |
| refuses everything | 40 s | 35,308 | 0 | 50 s | 3.6 | 222 µs | 3.1 GB |

In the last two, bursts end at their first write, so fewer requests come due, and the lag is time in the queue. Their
memory is mostly that of the requests being tried, which is capped. The history still grows, by every request and
failed attempt (12 and 20 million of those here).

About three tenths of the CPU is the kernel's TCP, and about a fifth is parsing the JSON of reads, whose bodies are
verified. Three cores is a tenth of the machine. If that must shrink, try fewer lanes first: over 480 connections hardly any two
requests share a system call.

Seeding `soak` at a quarter of its scale (750,001 databases, 18 GB of databases, 3.0 GB in the bucket) took 60 s and
460 s of CPU, and 205 s of the bucket's, on the same shared machine. At that rate three million take four minutes.

## What went wrong

The first lane wrapped its set of running jobs in `ready_chunks`, to reap them in batches. That adapter fuses its stream,
and an empty set ends a stream, so a lane that was once idle spun for ever. No test ran a lane then; now three do.
