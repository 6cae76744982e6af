# Bugs

Each bug that a test found after its code was written: how it was found, why earlier tests missed it, and its fix.
A seed is that of the simulator at the time; any change to the node changes what a seed does, so most also have a scenario
in `testing/sim/tests/scenarios`.

## One firewalled node sealed the whole fleet

- **Found** by the scenarios for an isolated node and an even split, with links that refuse connections and do not drop them.
  One isolated node of five caused 5 seals where 1 was due; an even split of six caused 13 where 3 were.
- **Cause.** A refused connection was read lease of death, and sealed at once. To a node behind a rejecting firewall everyone is dead.
- **Missed** because every earlier cut was silent.
- **Fix.** A refusal seals at once only on the larger side of the fleet, with refusers counted against it. Otherwise it takes 2 s
  of silence in the log. It costs those 2 s when half of the fleet or more is gone and nothing answers at its addresses.

## A node that could not write its log was sealed over and over

- **Found** by the scenario `whatever_lasting_trouble_an_owner_has_its_databases_are_back_within_twenty_seconds`, with only the
  keys under `log/` stalled for one node: 9 seals in 40 s, each of which stopped that node's share of the databases again.
- **Cause.** A node joined as soon as it could write a term's record.
- **Missed** because earlier cuts took the whole bucket away, and whole runs do not bound the number of seals.
- **Fix.** Before it joins again, a node writes one more seal into the log that it lost.

## A scan never ended with a small cache and no disk

- **Found** by seeds 4, 56, 65 and 119: the final read-back ran out of time on every attempt, for an hour.
- **Cause.** A layer's chunk (1 MiB) did not fit in a shard of the block cache when `--cache-mb` was under about 33. With a full or
  small disk as well, each page cost a fetch of its whole chunk.
- **Missed** because no test had both a tiny cache and a layer larger than the disk.
- **Fix.** The block cache has a watermark of 5 MiB. Scenario: `a_scan_with_no_disk_and_a_tiny_cache_fetches_each_chunk_about_once`.

## Retries of clients that had gone kept a database from being written to

- **Found** by seeds 597 and 1004, and 18 of the next 6,000: no write was served within 20 s of the healing. (Two were traced; the
  others failed the same check.)
- **Cause.** A forwarded request runs on after its client hangs up. Copies of one `BEGIN IMMEDIATE` waited behind each other's key,
  then each waited 10 s for the writer's turn, and each transaction that one opened held the turn for 5 s.
- **Missed** because no test abandoned and retried interactive transactions on a busy database.
- **Fix.** A repeat waits 1 s for its first copy, and then goes back to its router, which sends it again only if its client is
  still there. Scenario: `retries_of_clients_that_have_gone_do_not_keep_a_writer_waiting`.
- **Later.** A *first* copy whose client had gone still opened its transaction (the audit's A4). Now a hang-up crosses the peer link,
  and so does the end of a connection. It drops only a request that could leave a new transaction open, before anything is published.
  Dropping all would undo a slow write each time that its impatient client repeated it, and lose a transaction in its `COMMIT`.
  Scenario: `transactions_whose_clients_hung_up_while_they_waited_never_begin`.

## One open transaction made a node refuse all work

- **Found** by seed 15848, one in 6,000: 20 s after the healing a node still said that its checkpoints had fallen behind.
- **Cause.** An idle database was planned to sleep and so not to be checkpointed, but its open transaction put the sleep off in
  every round. Its debt stayed, and was over the node's limit. A busy database that was due to move could starve in the same way.
- **Missed** because it takes a transaction that is idle for longer than `sleep_after`, on a database with a large debt.
- **Fix.** A database with an open transaction is a debtor like any other, and one with a large debt pays it before it moves.
  Scenario: `a_database_that_cannot_sleep_for_an_open_transaction_is_still_checkpointed`.

## Segments piled up on a very short budget

- **Found** by seed 51, a long run whose fleet grew to nine nodes on a budget for one: dead terms were still being swept 450 s
  after the healing.
- **Cause.** The log may always write two segments a second, but below 8 writes/s a node its deletes were sure of only one key a second.
- **Missed** because it takes both that budget and many minutes.
- **Fix.** A batch of deletes has room for at least four keys. Its scenario went with the deleting of segments ([ring-of-slots.md](ring-of-slots.md)).

## A healthy node was sealed as it joined

- **Found** by seed 817, one in 1,500, with no fault at all.
- **Cause.** A term was listed under `members/` before its node would answer pings for it. A peer that listed and pinged between
  that write's landing and its reply took the term for gone.
- **Missed** because the window is part of one round trip, and the node starts afresh by itself.
- **Fix.** The node answers for the term first. Every seed now checks that its fleet forms with no seal.

## An intact layer was called damaged

- **Found** by reading `claim::wake`, and confirmed by the scenario
  `a_claimant_that_is_replaced_while_it_opens_a_layer_does_not_call_the_layer_damaged`.
- **Cause.** A claim won, its read of a layer's head was slow, the node was replaced, and the successor merged the layer away. The 404
  reached the client as "restore that object from a backup", against rule 6.
- **Missed** by 8,000 seeds, because no fault yet held some of a node's bucket requests and let others pass. Two now do.
- **Fix.** The record is read again, and the layer is damaged only if the record is unchanged.

## A node's memory outlived its tasks

- **Found** because 200 seeds took 1.7 GB.
- **Cause.** A term and its node held each other. A real process exits instead, so nothing else could see it.
- **Fix.** The task that holds terms lets go of the last one when it is dropped. 2,000 seeds then took 0.5 GB.

## A node whose cut had just healed sealed half the fleet

- **Found** by the first 500 random faults on real processes: 2 of 5 runs broke P5, and 3 had healthy takeovers, 16 in all. Those that we
  traced were this.
- **Cause.** To a node that is cut off, everyone has been unreachable for long. Only its lack of a majority held it back, and that was
  checked once. Real connections come back one by one, so it found a majority and sealed the rest.
- **Missed** because the simulator's network heals all at once, and in `partitions` the cut node is itself sealed first.
- **Fix.** Three counts in a row must find the peer outnumbered. Test: `a_node_whose_own_cut_has_just_healed_calls_nobody_isolated`.

## A node that rejoined a large fleet was buried

- **Found** by the first full `peak-kill`. The failover was fine. When the node came back a minute later, 590 requests went unanswered and P5 broke.
- **Cause.** Moves were paced by each sender, at 24 a second. With 79 senders all 2,750 databases left at once, for a node whose budget
  lets it claim 130 a second. And as their home it had to read every one of their records just to say who had them.
- **Missed** because `deploy` and the simulator have few nodes, where a node's budget is ten times as large and there are a tenth as many senders.
- **Fix.** Moves to one home are paced by that home's budget, divided among the senders. A new home guesses that a database is at its last home, which costs no read.

## A full disk under its log killed a node

- **Found** by the lab's first run of random faults: three nodes aborted, each under a `full_disk`.
- **Cause.** The logger reported its own failed write with `eprintln!`, to the same file, and that panics.
- **Missed** because the simulator's full disk holds only the cache.
- **Fix.** Lines that cannot be written are dropped.

## A flipped bit between two nodes was delivered

- **Found** by the fuzzer of frames: a caller got a reply that its peer had not sent.
- **Cause.** Frames relied on TCP's checksum. A damaged request would have been committed, under good checksums from then on.
- **Missed** because the simulator's network loses and delays messages but never alters one.
- **Fix.** Each frame was given a CRC-32, which [TLS](security.md#between-nodes) has since replaced. Damage ends the connection.

## Numbers that were read could overflow

- **Found** by the fuzzers, under forged checksums: an epoch, a transaction number, a watermark, a revision, an age and a page count in
  the bucket; a peer's clock; a baton's sequence.
- **Cause.** Each was added to without a bound. An age or a clock panicked in any build, and the age would have killed every node
  that took the database. The others panicked in tests and would wrap in a release build, which for an epoch means using one again.
- **Missed** because earlier damage always stopped at a checksum.
- **Fix.** A counter over 2^62, or a database over 64 GiB, does not decode. Times saturate.

## A layer's index could be out of order

- **Found** by the fuzzer of layers: a page that was in a forged index could not be found in it. An older version would show instead.
- **Missed** because only the writer checked the order.
- **Fix.** So does the reader.

## A pack's word was taken for the length of a run

- **Found** by reading, and confirmed by `a_run_that_claims_gigabytes_takes_no_memory`: 3.8 GB of futures for a run that claimed 128 GiB.
- **Missed** by the fuzzer too: it takes one field of one run, in a narrow range of values.
- **Fix.** A run is read 32 MiB at a time, and only until the pack ends.

## One term's record could pass for another's

- **Found** by reading, and confirmed by `another_terms_record_is_called_damage_and_not_read_over_and_over`.
- **Cause.** A term's record names its term, and nobody compared that with its key. A claim read it again and again, and the client was told to retry.
- **Missed** by the fuzzer too, which takes any failure for a fair answer to damage.
- **Fix.** It is called misplaced, as a database's record or a pack already was.

## A range at the very end of an object failed on Azurite

- **Found** by the first run of `any_store.rs` on Azurite, which answers it with no bytes where the others say 416.
- **Cause.** `object_store` rejects that answer, and we took the error for one that is worth trying again.
- **Missed** because only our own bucket had been tried.
- **Fix.** It counts as past the end. The error has no public type, so it is known by its text, and that test guards it.

## A node that restarted while cut off took databases that nobody could reach

- **Found** by the second 500 random faults, as one create that took 4 s, 21 s after its home had been cut off.
- **Cause.** Only a node that had been sealed asked whether it could be reached. A new process joined at once, and was a home until it was sealed again.
- **Missed** because it only costs a second failover, which no other check held against it.
- **Fix.** Every join waits until most of the living fleet can reach the node.

## A home that had missed a seal kept sending callers to the dead

- **Found** by seed 1802545, one in 30,000: two databases were not served within 20 s of the healing.
- **Cause.** The home joined while the seal was being announced, and was not among the dead term's watchers. Its callers knew of the seal, so
  nobody called the dead term, and nothing gave the home a reason to read its record again but a random refresh.
- **Missed** because it takes a missed announcement, and callers that come only through other nodes.
- **Fix.** A home that is told that the owner it named does not have the database looks into that owner.

## A scan of a database larger than the disk ran out of time

- **Found** by seeds 2032270 and 2090279, in a campaign of 100,800, and by the audit with a database of 60 MB.
- **Cause.** With no room on the disk there is no prefetch, so a scan paid a round trip for each chunk. Chunks had just been made a quarter of the size.
- **Missed** because it takes a database many times the size of both caches.
- **Fix.** The third miss in a row, in either direction, fetches eight chunks. Both seeds pass. A large enough scan will still run out of time.

## Idempotency records filled a tiny cache's allowance, and the node refused everything

- **Found** by seed 2047535, in the same campaign.
- **Cause.** Idempotency records shared a limit of twice the cache with commits that are not checkpointed, but only ten minutes can shrink them.
- **Fix.** They have a limit of their own, of at least 256 MB.

## A database whose record had been removed was served empty

- **Found** by reading the promise about damage against the code; it stood among the known gaps.
- **Cause.** No record meant a name that was never used. Every other object has a parent that names it, and a record had none.
- **Missed** because the scenario for records flipped bits and cut them short, but did not remove one.
- **Fix.** A creation marker for each database ([garbage.md](garbage.md#a-witness-for-each-record)). Looking at the other parentless objects
  showed three more faults: nodes that remembered a term went on calling it after its record was lost, so that its databases timed out
  with no error; an older copy of a sealed term's record made the sweep panic; and a lost `fleet` was quietly made anew with another secret.

## A statement compiled without its constraints ran for another database

- **Found** by listing what a connection keeps, and confirmed by `a_statement_that_was_compiled_without_its_checks_is_not_run_for_another_database`.
- **Cause.** A pragma such as `foreign_keys` or `ignore_check_constraints` takes effect when it is compiled, and retires compiled statements only when it
  runs. A stream that *described* it off, wrote, and described it on again left an unchecked write in the cache of a pooled connection.
- **Missed** because the tests asked the next stream what its flags were, and those were right.
- **Fix.** Compiling such a pragma empties the cache.

## `data_version`, the TEMP header, and `READONLY`

- **Found** by the audit's reading, and by the same list.
- **Cause.** SQLite's `data_version` counts a connection's cache resets, whichever database caused them. `PRAGMA temp.user_version = N` was not seen
  as a use of TEMP, so its stream lost it. And to SQLite, the `READONLY` in `BEGIN TRANSACTION READONLY` is just the transaction's name.
- **Missed** because the differential test had one stream and one database, and asked for none of these.
- **Fix.** `data_version` is the header's change counter less the stream's own commits, which its baton carries. A read-only transaction is refused the write lock.

## A reply had no bound, and a commit could outgrow what a successor would read

- **Found** by asking what the largest real commit is, to bound forged zstd frames by that.
- **Cause.** Rows stopped at 32 MiB, but errors were still added: 6 KB for a request of 30 bytes. The reply goes into the commit's record, and a
  reader gave up at 1 GiB. So one request could have made its database unrecoverable. We did not run one that large.
- **Missed** because the tests of the limit used rows.
- **Fix.** A request whose reply passes 40 MiB fails whole. The format states its bounds (64 MiB of pages, 40 MiB of reply), asserts them before
  it writes, and expands no frame beyond them: `a_request_whose_errors_overflow_the_reply_commits_nothing`.

## Orphan layers, late packs and late segments piled up

- **Found** by the model of layers, and counted by the simulator: 170 layers and 793 segments or packs in 6,000 seeds.
- **Cause.** What was to be deleted was known only to one process's memory, and a sweep looked once, after 30 s.
- **Missed** because the simulator counted them and did not fail.
- **Fix.** See [garbage.md](garbage.md). Any such object now fails its seed.

## Writes left in doubt came back a round later, and a healthy node was sealed

- **Found** by the simulator's check of garbage, once it waited six minutes for a sweep: a term was sealed in calm weather, 227 s after the last fault.
- **Cause.** A cell whose write had been left in doubt was known by the wrong version, so its next segment failed. After a stall that was many cells in a row, and an idle node had no read lease for 4 s.
- **Missed** because few runs lasted for a whole round of the ring after their faults.
- **Fix.** A write that finds an earlier round's segment is sent again at once. In the same place, a slot that was resent just after it had landed no longer writes over itself.

## A scan of a database larger than the caches never ended

- **Found** by the audit (A7 to A9): P5 broke at 22.5 s, and a database of 60 MB could not be read back.
- **Cause.** A round trip for each chunk. The first fix read ahead, but only in straight lines, and into a cache that keeps little of
  what has not been used yet. With it, all 30 cold scans of [a test](scans.md) still ran out of time.
- **Missed** because that fix's only scenario counted requests, on 4 MB that the cache could hold.
- **Fix.** A request reads ahead into memory of its own. Scenarios: `scans.rs`, which count round trips and fail without it.

## A sleeper waited for the failover of a node that did not have it

- **Found** by the random faults of seed 11, in three campaigns: a wake of 3.2 s, 19 s after its home had been frozen.
- **Cause.** That home, n7, had rejoined, and for ten minutes a newcomer sends callers first to the node that would be the home without it. That was n8,
  just cut off, and the call waited for n8's seal like a call to an owner. A guessed node that was cut off only from the bucket held the call for 3 s before it looked for the database.
- **Missed** because it costs only time, and less than P5's 20 s from the cut. We also took it for the checker's mistake ([lab-faults.md](lab-faults.md)).
- **Fix.** A guessed node first says whether it has the database, and a guess that is found unreachable is given up. In
  `a_sleeper_does_not_wait_for_the_failover_of_a_node_that_is_only_guessed_to_have_it` the wake took 5.4 s, and must now take under 2 s.

## Damage to a needless segment stopped every database of its node

- **Found** by reading the ring's code for what it does with a cell that it cannot read, and shown by the simulator's `ring.rs`.
- **Cause.** Segments now stay for a round after they are packed. An owner that came round to a damaged one took it for a seal and gave
  up its term. The sealer could not tell which round the object was from, and recorded a loss that might be anybody's.
- **Missed** because the scenarios damaged only what was needed: needless segments used to be deleted.
- **Fix.** The owner reads its term's record. If that is open the object is no seal, and it is replaced. A node that dies within 32 slots
  of such an object still leaves the loss.

## Retries for one busy database kept its owner down, and its neighbours with it

- **Found** on 80 machines, after ten were lost at once: 87 breaches of P5 and 57,533 unanswered requests ([real-machines.md](real-machines.md)).
- **Cause.** Every retry was forwarded to the overloaded owner, which spent its CPU on taking them from the network and refusing them.
- **Missed** because on loopback a forward costs little, and a node borrows the cores of its peers.
- **Fix.** A node that has been refused limits each database's calls to that peer. `tests/faults/hot-spike.toml` shows it on machines of one core.

## An imported database could not be scanned on a node with a small cache

- **Found** by [the audit](audit.md), which could not read back 64 MB that it had imported: every scan got a 504.
- **Cause.** An import's slices were a 32nd of the cache, and reading ahead starts afresh in each layer. Slices of three chunks never started it.
- **Missed** because the tests of scans filled their databases with SQL, which makes at most four layers.
- **Fix.** Slices are 16 MB whatever the cache. Every run of the audit scans such a database.

## A node that came back during its own seal made the whole failover alone

- **Found** by `partitions`, whose last fault freezes a node for 4 s: 145 to 255 breaches of P5 and waits of 36 to 45 s, in three runs of four.
- **Cause.** The node was sealed, and rejoined just before the seal ended. Two recent changes then worked together. Successors gave up their claims because the
  home had moved, a rule meant for a fleet that is starting. And a successor that was guessed to have a database said no while its claim was under way. So one node made 620 claims
  that seven had all but finished, which took 7 s more, and the backlog of a busy database then overloaded it.
- **Missed** because each change was tested for its own case, and no scenario had a node return in mid-seal beside peers of long standing.
- **Fix.** Only a term that is under 10 s old gives up an inheritance, and a guess waits for a claim that is under way. With that freeze alone, three runs each, the longest waits
  were 20 to 26 s before, 17 to 36 s with the first half of the fix, and 13 to 17 s with both. `successors_finish_their_claims_although_the_node_is_back_before_its_seal_ends` needs both.

## Waiting counted against a statement's time

- **Found** by the simulator. In seed 1815 good SQL was stopped "after running for 10s", and in 7136 a good file was refused as too slow to check.
- **Cause.** A statement's clock stopped only while it waited for a page or a lock. It ran on while a request stood in line for a thread aside, and while an import waited for its disk.
- **Missed** because it takes a pause of seconds at just that moment: two seeds in 20,000.
- **Fix.** The fiber counts every pause itself. A process that is frozen in the middle of a step still has that time counted.

## A large database could not be checked within a request's time

- **Found** by the audit's seed 1, whose read-back of 64 MB got three 504s, and by a `storm` on a slow machine, which could not read back 57 databases. Both count as breaches of P1, though neither saw wrong data.
- **Cause.** Long SQL runs on a thread aside. For every page that was not in the page cache it went back to a request thread and returned, even if the page's chunk had come.
- **Missed** because the hops are cheap on a fast, busy machine, and no test timed a long scan aside.
- **Fix.** Aside, a read is first tried on the spot. On the same machines seed 1 then read back in 9.5 s, and `storm` in 86 s and not 210. The audit's quickest scans went from 6 s to under 4.
  Its other two read-backs hardly changed, at 8 to 9 s, so the hops may not be all that went wrong in seed 1.

## A write got into a pack although no segment had landed for over a lease

- **Found** by the simulator's check of P3, in seed 3,098,421 on `2909ef5`. An owner was frozen for 9.6 s with its clock stopped, woke unsealed, ran a write on
  its old read lease, and published it in a pack. It sent no segment in the 2 s before it was sealed, and its successor answered from the idempotency record. Nothing was lost or applied twice.
- **Cause.** A pack took every record that had been appended, so it was a second way into the bucket that needed no read lease. We first thought the check wrong,
  since the owner had won a renewal. But the system can keep the stricter promise for nothing, so the check is as it was.
- **Missed** because it takes a stopped clock, and a log that is silent while the lease is not: one seed in 100,000.
- **Fix.** A pack takes only the records from before the newest landed segment was sent. The others can only be in slots above its watermark.
  Scenario: `a_write_that_ran_after_the_last_segment_stays_out_of_the_packs`.

## Dead terms stayed listed for minutes too long

- **Found** by the simulator's check of garbage, in four seeds of 141,000. No data was at stake.
- **Causes.** In seed 3,052,105 a node died as it joined, and its mark landed 108 s later. The term was then sealed, and kept for six more minutes in case of late writes that it could not have made.
  In seed 7,484 some 200 terms were due for their last sweep at once, on a budget that gives clean-up one turn a second. Each of a sweep's four requests stood in line behind all the other sweeps.
- **Missed** because the first needs a death within one round trip of joining and a very late write, and the second a long storm on a fleet that has outgrown its budget ninefold.
- **Fix.** A term that never landed a segment is swept once. A sweep's listings and its last deletion first went on the turn of its swap. Seed 7,484 then failed once more, with a third of its dead terms on one node, so sweeps are shared out by a hash.
  That was not enough for seed 49,524, with over 400 dead terms whose
  six minutes began anew with each process. So a sweep that finds nothing now makes no swap, and only its work for databases and its deletes wait for turns. With the check forced on,
  that seed's garbage then went in 396 s of the 450 allowed. Seed 5,059,121 showed one more cause: a node went on with sweeps that had since fallen to
  others, and spent its budget on keys that were gone. It now gives those up. Scenarios: `sweeps.rs`.

## A node took a sealed term for open for 105 s, and so swept it late

- **Found** by the simulator's check of garbage, in seed 4,106,877 on `0b2160d`, one of 15,600 run after the fixes above. No data was at stake.
- **Cause.** The node was itself sealed when the news went round, and no request led it to that term. It read one open term's record every 5 s, drawn at random, and took 105 s to draw that one. It was also the one to sweep it.
- **Missed** because any call to such a term, or a turn as its watcher, ends the mistake at once.
- **Fix.** The records are read in turn, so the wait is at most 5 s for each node in the fleet. Scenario: in `sweeps.rs`.

## A black hole of two seconds kept a database down for twenty

- **Found** by three seeds, as soon as the simulator had [requests that are never answered](lasting-faults.md).
- **Cause.** All three hedged copies of a request were lost, and none was given up for 20 s, which is all that P5 allows.
- **Missed** because a stalled request used to be answered when its stall ended.
- **Fix.** A request that makes no progress is given up after 10 s. Scenario: in `partitions.rs`.

## A node was sealed just after a fault of the whole bucket had ended

- **Found** by lasting seed 1,434.
- **Cause.** A node whose peer fails too was excused for 6 s, but the renewal of its lease, which the fault had swallowed, was sent again only after 10.
- **Fix.** The excuse outlasts that. Scenario: in `health.rs`.

## A seal on a narrow link read its segments three times

- **Found** by lasting seed 486: about 26 MB of segments, and 4 MB/s. Small databases waited for over 20 s.
- **Cause.** Each of 128 reads got 31 KB/s, and so gained too little in one round trip to count as moving. 157 of 211 cells were read three times.
- **Missed** because the scenarios of narrow links had few, large transfers.
- **Fix.** A download that has begun is judged over a second. That seed's seal then took 14.7 s. Scenario: in `large.rs`.

## A replaced owner reported a layer that its successor had merged away

- **Found** by seed 3,000, once a report of damage failed a run. No data was at stake.
- **Cause.** A checkpoint that could not read a layer to merge said so at once, although its term had been sealed.
- **Fix.** It first waits for a log write of its own to land, as a request does. Scenario: in `damage.rs`.
