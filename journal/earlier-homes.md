# Holding a record against its earlier homes

**The problem.** [The catalogue](catalogue.md) hears of a wake 2 to 30 s late, and after a death only from the sweep. A tester [set records back in that time](bugs/last_wake_is_forgotten.md), and 17 of 45 were served as they had been.
A failover that was short of reads did not consult the catalogue at all.

**Our wrong proof.** We had argued that a waker must either read every log, or find an object that the last waker wrote for that name. It overlooked that a name says who can have woken it.
Homes follow a fixed ranking, so the logs that matter are few, and in a settled fleet there is none but the waker's own.

## The options

Only the last was built. The figures are arithmetic.

| | cost | why not |
|---|---|---|
| An object for each wake, found from the name | A write and a read for each wake. In `steady` that is 17.5 of 175 writes a second, all taken from the logs. | It slows every commit. A successor's claim needs one too, which would put a whole restart past 20 s again. |
| Hurry each entry, and wait for it | About 15 writes a second in `steady`, and up to a second for each wake | The same, and slower. |
| The sealer enters the log's epochs | 64 writes and up to a second for each death | Every wake must wait for that, or know which need not. It does nothing for homes that move between living nodes. |
| Look in every dead term's indexes | None after one death | After a restart of 80 nodes it is 64,000 reads, or 12 s of S3's limit. It too misses a dead term that still looks open. |
| A list of unvouched epochs in each sealed record | One read for each pair of nodes | A sealer cannot tell which of a tail's epochs are new, so the list has every busy database. |
| **Ask the terms that the ranking says may have been home** | No request to the bucket in a settled fleet. A call to a peer for each wake in the 15 to 70 s after a join. | |

## The design

`protocol::lineage` goes down a name's ranking over all listed terms, and passes over each that a better one has kept from being home since its entries were due. [The design](../docs/internals/damage.md#the-catalogue) has the cases.

**The rule holds from both sides.** A claimant works out the same list. If it is not on it, nobody would ask it, so it hurries its entry and serves only once that has landed. That is the write, taken only where the cheap rule does not reach.

**A whole restart** would put every dead term on the list, since each might have taken the place of those above it before it died too. So a seal notes the oldest term that its sealer knew to be alive. Older ones are passed over, and by the rule above wait for their entries if they are alive after all.

**A living term that is asked remembers who asked.** The asker may be the home by news that it has yet to hear, so it asks back if it is told to wake that database itself.

That wait showed up a needless claim. A node that had just joined claimed databases whose homes it had met meanwhile, and on a slow bucket the wait and the handovers took 23 s. It now passes them on.

**A contradiction is entered in the catalogue at once.** Repairs, sweeps and tools then need no rule of their own. So a peer's answer has a digest: the fuzzer garbled one, and its database stopped for good.

**A sweep asks too.** Its release raises the epoch, which would otherwise have hidden a dead successor's commits behind a record of the right epoch.

**The exception for a failover is gone.** An heir needs no look-up: its record was the latest when the term was sealed, and only the heir may swap it. The other claims share each read of a head among all that began before it.
They still read a block of each run, so a database that is in no will costs up to two more reads in a large fleet.

## What it costs

- A sleeper whose home has just died waits for that seal, as the databases that were awake do. It used to wake as soon as the seal began.
  At first that held for every seal, and on a bucket that is a second slower a creation then waited 26 s for a node that had given up. So a holder that is still alive is asked too, and answers from memory.
- Just after a join, a wake waits for the earlier home's answer, or for its seal if it is silent.

## Commands that read the bucket

A backup and `export --bucket` at first asked only the catalogue. They now read the tail and the packs' indexes of every listed term, once for a run, and hold each record against those epochs by the rule that nodes use for an entry.
The order is logs, catalogue, record, since a log drops an epoch only once the catalogue has it.

Going down the ranking, as a node does, would let an export read one or two logs. But the ranking passes over a term by how long a better one has lived, and a command finds dead terms that look open and waits for no seal. It also knows no earlier placement.
So an export from a fleet of 80 busy nodes reads 80 logs, eight at a time. By arithmetic that is some 15,000 reads, or 15 s at the default pace. Nobody has measured it. A backup already read each log once, and now reads it twice.

A log that is damaged shows nothing, as on a node. One whose packs outrun the reader twenty times in a row is reported, and counts as far as it was read.

## Two races that were closed later

**Entries that hang while a home moves.** The new home stopped asking after two turns and 10 s, whether or not the old one's entry had landed. Now a term whose entry has waited for a turn asks the present home about that database, in every turn.
That makes it a rival there, so the home goes on asking back. It takes no new message, and none at all while entries land in time.

**A rival that was not in the roster** counted as a term with an empty log. So it was not enough that one of two nodes had heard of the other, though we had thought so. Its record is now read, in that case alone.

A holder's answer from memory left a gap, which [a reviewer found](review-of-the-last-fixes.md#the-code). A joiner that still saw the seal under way stopped there, and never asked the node that had seen it end and stood in.
After such an answer a wake now goes on down the open terms. It does not do so sooner, since in a whole restart the dead look open, and each node would read all their indexes. Only the ranking has a test for this: the race itself was not staged.

## What is left

Each needs something else to change a record before its wake's entry has landed. The first four have scenarios in `earlier_homes.rs` that are expected to fail.

**Two living nodes, neither of which has heard of the other.** Both take themselves for a name's home, and the record is put back between their wakes.
The record and the catalogue are then as if the first wake had never been, and the second node has had no message from the first. Only the first one's log and its mark under `members/` differ.
So the second must learn of that mark before it claims, or the first must write before it answers. A joiner lists the members once more after its own mark has landed, so the later of the two sees the other within two round trips.
Its claims could wait for that listing, and that would close the race. But it puts a listing, and the reads of all new terms, in front of the first claims of every restart.

**A claim that is on its way.** One node asks the other while that one's claim has yet to land, hears of no commit, and sends its own. The other's claim lands, and it commits. The record is put back, and since the same bytes have the same version, the asker's claim then wins too.
Everything that the asker read was true when it read it, and its swap is answered as any winner's is. So it must ask again after its swap, which is one more round trip for every wake after a join.
Or else a node must not answer while it has a claim on its way, and then a wake waits for as long as a rival's write hangs.

**A listing** lacks a name whose record is removed before its first entry. The name's marker or its owner's log shows it, and only those. A listing would have to list the markers too, which doubles it and fails if they are removed as well, or ask every node and so wait for a frozen one.
The name itself answers `DAMAGED`, a backup reports it, and it is listed again once the entry or the sweep has landed.

**An old home whose entries hang, and which cannot reach the new one either,** is passed over after two turns and 10 s. Nothing that it sends then arrives, so it cannot be told from one that owes nothing, unless wakes ask every former home for good. Its sweep enters what it owes.
In the simulator that took a cut in both directions, and the record was believed even after the old home had been sealed for it. An old home that only could not dial gave up its databases in time.

**A part of the catalogue that is damaged or set back with the record** takes two changes. [The feed stands in](catalogue.md#a-damaged-part) for a damaged one.
