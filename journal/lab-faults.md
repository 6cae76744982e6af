# Inflicting faults without root

**Problem.** The lab must cut links, move one process's clock and clean up after itself on any Linux machine, in a
container, with other runs beside it, and with no `unsafe`. These choices were argued, not measured.

**Cuts.** Packet filters and network namespaces are the real thing, but need privileges. So a TCP proxy stands before
each peer port, and a node's own loopback address tells it who is dialling. The proxy could discard bytes or hold them.
Discarding from the middle of a stream that later goes on is something no network does: TCP would resend them. Holding is
what a real cut looks like, and is harsher, since stale messages arrive when it heals. A proxy cannot withhold the
handshake, so a dial into a cut succeeds and then hears nothing. It adds a hop to every forwarded request, so only workloads
that cut peers get one.

**Clocks.** Time namespaces move only the monotonic clocks, the opposite of what is wanted. A flag in the node would test
only the code that remembered to use it. libfaketime is one more thing to install. A preloaded library of some fifty lines
catches every caller, SQLite and request signing included. A static executable would ignore it and pass for the wrong
reason, so the lab looks for the library's mapping in the process before it moves the clock.

**Clearing up.** A signal handler misses SIGKILL. `PR_SET_PDEATHSIG` needs `unsafe` to set in a child, and removes no
data. A janitor that is told each pid leaves a gap between the spawn and the telling. So every child is born into one process
group, and a shell that reads a pipe from the lab kills that group and removes the data when the pipe closes.

**Infinite waits in JSON.** `null` compares as 0 in JavaScript and a string as greater or lesser by the reader's whim, so
either could pass a `max`. `1e999` is refused by some parsers. The largest finite number fails every `max` in every reader.

**A full disk.** A small file system needs root or user namespaces. `prlimit` can set a running child's file-size limit to
zero and back. Writes then fail with `EFBIG` and not `ENOSPC`, and raise a signal that a real full disk does not, so nodes are started
with that signal ignored. The limit covers the node's log as well. That loses some evidence, and it found [a crash](bugs.md).

**Random faults.** Independent draws would leave rare kinds out of a run of a hundred, so they are dealt from a deck. One fault
every 2.5 s would keep restarting P5's 20 s on a fleet of five; with twelve, each node is struck about once a minute.
A kill of a frozen node is left out, because the timeline would go on calling its next process frozen.

The first whole run (seed 1, 100 faults, 553,345 requests, on 2.6 cores of a shared machine) broke no promise and took over no healthy
node. Its longest wait was 19.97 s, in a stretch with several kills and a stall of the bucket.

Then five campaigns of 500 faults, with seeds 10 to 13 and 15, each run alone on an 8-core virtual machine. P1 to P4 held in all, and no request went unanswered.

| | P5 violations | healthy takeovers | cause |
|---|---|---|---|
| `3a3b63e` | 2 | 16 | a node whose cut had just healed ([bugs.md](bugs.md)) |
| after that fix | 2 | 0 | a node that restarted while cut off; and an attempt that a stalled bucket made time out, which the check no longer counts |
| `2a6d7c9`, `5ceb3da` and `906037e` | 1 each | 0 | a guess at a node that was cut off ([bugs.md](bugs.md)) |

The last was always the same request, in seed 11: a sleeper's wake, due 19 s after its home was frozen, that took 3.2 s and ended just as a third
node, cut off 0.3 s before it was due, began to be sealed. We guessed that this node was its home, and that the check blamed the wrong fault.
That was wrong. The entity's homes rank n7, n8; n7 had been back for 12 s; and the fleet was waiting on n8 for no good reason. The check is unchanged.
It sees this only if the first attempt goes to an unharmed node, which the seed does not fix: in two more runs it went to n8 itself, and was excused.
With the fix it went to n4 and took 1.4 s.

**A starved machine.** That run, and one without the fix beside it, had a load average of 70 to 100 on 32 cores, and the generator itself ran 0.4 s late.
Both collapsed for a time: 254 and 314 P5 violations, and 6 and 10,045 requests unanswered. The one without the fix also had 61 `FencedWrite`s, in eight entities, and
those are the check's mistake. It takes the home for the owner. But n8 had shed a quarter of its entities, seven of these among them; and the eighth kept one epoch, and
kept answering, while its home was dead (we do not know why another node had claimed it). So the check can cry wolf in an overloaded fleet. It needs a better witness of owners.
