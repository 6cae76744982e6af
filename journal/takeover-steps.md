# A takeover, step by step

## A silent death

Times are for `cloud`, by the constants: one request takes about 0.1 s, and the slowest of a wave of 32 about 0.3. They are not measured.

| | step | waits for | ends at | |
|---|---|---|---|---|
| 1 | the next ping is sent, and is late | 0.13 + 0.3 s | 0.4 | |
| 2 | the first look finds the newest segment | one read | 0.5 | It was the slowest of 33. |
| 3 | silence | 1.4 s | 1.9 | An idle watcher's clock added up to 0.8 s. |
| 4 | the second look, beside a read of the record | a wave | 2.2 | |
| 5 | the swap to *sealing*, which is announced | one write | 2.3 | Successors now read the database's record, its layers' heads and the frozen packs. |
| 6 | the tail is read, beside the seals | a wave | 2.6 | |
| 7 | the last pack is written, and announced | one write | 2.7 | The read lease ran out during step 3, so *fenced* is left out. |
| 8 | the swap to *sealed*, which is announced | one write | 2.8 | Successors read the last pack's index. |
| 9 | they read the term's record, beside their piece of the last pack | one read | 2.9 | [An attempt to drop the first](#the-sealers-word) failed. |
| 10 | the claim | one write | 3.0 | |
| 11 | the first segment | one write, and the pace | 3.2 | Cold pages and a backlog come on top. |

After a kill, a refused connection replaces steps 1 to 4, and the wait for the read lease, 1 or 2 s from the first look, hides steps 6, 7 and 9.
A drain has neither the detection nor that wait.

## What was taken out

| | gains |
|---|---|
| Silence runs from the read that found the segment | The spread of a wave: about 0.2 s on `cloud`, on paper. |
| A watcher sends segments while silence may decide | Up to 0.8 s in an idle fleet. With [the sealer's word](#the-sealers-word), a third of 20 idle nodes that lost power were back after 3.5 s in the simulator, where it was 4.6. |
| A drain reads every slot that it is unsure of | One round trip, when a segment has been overtaken: its slots took 4.7 s and not 6.3, with 2 s added to each request. |
| A seal of an isolated node looks where its watcher last did | Up to two round trips. |
| A swap that loses to the holder's renewal uses the record that its loss has read | One of three round trips for each loss. With 1 s added, three were as long as renewals are apart, and four sealers lost for 5.7 s. |
| A request that is in doubt tries to the end | Its last 1.5 s, which were kept so that it could be called not executed. |

**What failed.** At first a watcher sent segments for the whole of any inquiry. A node that could not hear then kept its own log busy, which lengthened its seal by 0.2 s, and `large.rs` missed P5.
That showed how little slack the test had: a database that was back after 18.5 s was served only after 20, hence the last row.

## The sealer's word

[failover.md](failover.md#eighty-nodes-restart) left this read in, as it "would be the first time that safety rested on a peer's word". Since then it has come to rest on one: a node that gives up its term says that it has shut its gate, and its sealer waits for no read lease.

A roster holds only records that the bucket has confirmed, since a swap is learnt after it has won. An announcement is a roster's record, it travels under TLS, and its envelope proves that both nodes have one bucket.
So it is as true as the receiver's own read would be, and like that read it can only be old. Earlier builds announce the same records, and go on reading for themselves.

That was the argument, and it was built (`49419080`). It saved a round trip after a kill, and took the reads of terms' records, when 20 of 60 nodes lose power, from 1,006 to under 300.
**It was taken out again.** The fuzzer that garbles messages then left a fleet that did not serve again: a claim rested on a record that the bucket had never held. A read of the bucket has a checksum, and a mistake in one node's memory stays in that node.
So such news is now [only a hint](large-fleets.md#the-second-round) that the term is no longer open, and the record is read when a claim or a sweep needs it.

## What is next

- **Steps 6, 7 and 9 could be done during step 3.** The watcher could read the tail and write the pack while it waits, and tell successors, who could warm pages too. It costs a pack for each false suspicion.
- **Step 4 could overlap step 5.** The verdict needs only the first few slots, and the rest are read for their versions.
- **Step 9** goes if a small pack is read whole, with its index.
- **Step 3 is nearly half.** It was left at 1.4 s, so that a node may stop for 2 s without being sealed.
- Claiming at *fenced* would hide step 10 in the wait for the read lease, but the record would have to pass that wait on to the next claimant, which needs a new format.
