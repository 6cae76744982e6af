# Fuzzing

**Problem.** Damage must give an error, never a panic, a huge allocation or a wrong answer. Flipping bits shows only that
the checksums work, and the code behind them had never seen a bad value.

**Choice.** `cargo fuzz` follows coverage, but needs a nightly compiler and would not be part of every test run. So `crates/fuzz`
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
| entity records, bundles, layers, compressed receipts and pages | 250,000 each |
| connections with a damaged frame | 5,000 |
| a node on a bucket with a damaged object; with a forged one | 10,000; 10,500 |
| three nodes with 30% of their messages and answers garbled | 2,500 |

**Not covered.** A forged zstd frame that really does expand is stopped only at 1 GiB. A stray key under `log/` with a huge slot
number would make a sealer list every slot below it. HTTP itself is left to `hyper`.
