# Fuzzing

**Problem.** Damage must give an error, never a panic, a huge allocation or a wrong answer. Flipping bits shows only that
the checksums work, and the code behind them had never seen a bad value.

**Choice.** `cargo fuzz` follows coverage, but needs a nightly compiler and would not be part of every test run. So `testing/fuzz`
mutates blindly on stable, and makes up for it with structure. The two were not compared.

- Originals come from a real node, which fills a bucket and dies.
- Bytes are changed at varints and length fields. Fields are changed through a structure's JSON, which reaches private ones.
- Checksums, index hashes and signatures are then made to fit, and compressed parts are changed inside their compression.
- Each input goes to its decoder alone, and objects, bodies, batons and messages also go to a running node. Only there do an age
  or a peer's clock get added to.
- A counting allocator bounds each case: 4 MiB for a decoder, 64 MiB for a fleet. It does not see `malloc`, and so not zstd's own memory.

Take a number from a failure and `ROOST_FUZZ_CASES=1 ROOST_FUZZ_FIRST=N` repeats it, except for frames, where the socket decides
how bytes are grouped. `ROOST_FUZZ_CASES` is 20,000 unless it is set, and slow targets run a fixed fraction of that.

**Found.** Three kinds of bug in the first run, and reading for the targets found two more: see [bugs.md](bugs.md).

**The longest runs**, after the fixes, in a test build. None failed.

| target | cases |
|---|---|
| Hrana bodies, parsed | 1,000,000 |
| the same through a node; batons, each damaged twice and forged once | 50,000 each |
| fleet and term records, compressed commits, changes, keys | 1,000,000 each |
| database records, bundles, layers, compressed idempotency records and pages | 250,000 each |
| connections with a damaged frame | 250,000 |
| a node on a bucket with a damaged object; with a forged one | 10,000; 10,500 |
| three nodes with 30% of their messages and answers garbled | 2,500 |

**Slow, not hung.** Two campaigns on frames did not finish 50,000 cases. Each case left a closed socket that kept its port for a minute, and with
17,000 of those on one address the rate fell from 1,500 cases a second to 150, most of it in the kernel. With ports of its own that run took 85 s.
Each case now has its own loopback address (36 s; then 200,000 more in 120 s, all on a busy machine), and fails if it takes 30 s.

**Frames that expand.** A frame may state no more than its place ever holds: 104 MiB for a commit, 40 MiB for a block of idempotency records, a page for a page;
and a window of 8 MiB. Finding those figures showed that a reply had no bound at all ([bugs.md](bugs.md)).

**Not covered.** HTTP itself is left to `hyper`.
