# two_workers: of two workers' acknowledged turns on one LangGraph thread, one dropped out of its state

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** A slow worker's save became the latest checkpoint, on a branch that lacked the other worker's turn.

**Cause.** A save did not check that the thread was still as its run had read it.

**Fix.** A run's save is a compare-and-swap on the latest checkpoint, and raises `Conflict`. A later save expects its parent. The first expects whatever was latest when the run read: the id that a read returns is a `str` that remembers this, and LangGraph hands it back as the parent. A run that found the thread empty expects it empty. A checkpoint whose id sorts before the latest, as from a slow clock, is refused too, since no read would find it.

**Test.** `test_a_run_that_another_has_overtaken_is_refused`, for each durability, and the same for `update_state`. They fail without the fix. Another test replays, edits and copies every checkpoint of a graph with a subgraph, and the conformance suite still passes.

**Cost.** A run raises where LangGraph's own savers let it through. The beta `DeltaChannel` needed more: see [delta_channel_race](delta_channel_race.md).

**What failed.** Checking only checkpoints whose source is `loop` misses a run that is overtaken between its read and its first save, and an edit. It also refuses time travel under `durability="exit"`, whose only save has that source and an old parent. Both come from reading LangGraph's loop.

**Attacked.** A run that ends in an interrupt escaped the check: see [overtaken_interrupt](overtaken_interrupt.md). One worker then played 234 random histories of ten steps here and on LangGraph's `InMemorySaver`: nested subgraphs, the functional API, interrupts, retries, edits and time travel, under each durability. They differ only by a `Conflict` in two cases. One is a `Command` to an earlier checkpoint beside a `DeltaChannel`. The other is parallel calls of one subgraph that has `checkpointer=True`, which are two runs on one namespace, so that one would hide the other.

A later attack, with a second worker let in between any two requests, found [pending_writes_lost](pending_writes_lost.md), [subgraph_memory_hidden](subgraph_memory_hidden.md) and [prune_after_restore](prune_after_restore.md).
