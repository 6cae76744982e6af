# A drain on a slow bucket, and several at once

## The problem

With 2 s added to every request, SIGTERM and a restart cost a node's databases 31 to 33 s, and SIGKILL only 21. And when several nodes drained together, a few requests hung for 8 to 10 s.

## A slow bucket

| cause | fix |
|---|---|
| The drain's first swap lost to the term's own renewal, which was still in flight. Finding that out and beginning again is three round trips. | The drain stops the renewals and waits for the last. |
| Its seals lost to its own segments in flight, two round trips each time. | It reads those slots first. Reading them beside the first swap was tried: a read could overtake the segment that it looked for. |
| It gave up after `--lease`, 10 s, with the seal unfinished. | It has 14 s, which is what the host can spare of the 25 s in which a node exits. |
| Peers stepped in after 3 s and every few seconds more, so five sealers worked on one term. | A rescuer waits five of its own round trips if that is longer. |

## Several at once

Seals are announced only to open terms. A node that had sealed itself went on forwarding requests, and never learnt that their next hop had left too. It now reads the record of any peer that fails its calls.

## Results

Real nodes, with `cloud` latency and databases of 48 KB, one run each, side by side on four cores. The longest wait:

| | before | after |
|---|---|---|
| one of five nodes drains and restarts, with 2 s added | 37.5 s | 23.9 s |
| the same node is killed | | 29.7 s |
| three of eight drain at once, three times | 3.2 s | 1.4 s |

With the [steps that were later taken out](takeover-steps.md) the first row is 20.8 s, so **it still misses P5**, for two requests of that run. The databases were claimed 14.4 s after the signal, and a commit then takes over 2 s.
The clients of those two were backing off from the node that had stopped.

The run before did not meet the hang of 8 to 10 s. The simulator's `drains.rs` has both cases.
