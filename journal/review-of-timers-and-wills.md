# A review of the tests, proofs and clocks beside timers and wills

This is a model's review, by a reviewer who wrote none of the changes. It compares `817c9584` with the code just after `da1c5075`.
It is all by reading: nothing was built or run, so no finding has been reproduced. Later commits may have mended what it finds.

**Since then** both losses below have been mended, and the old stories of `partitions.rs` and `cold_pages.rs` are played again. `gate.py`, `guards.test.ts` and the script of the unshown question are strict again. A non-author found that `partsOf` missed none of 82,805 random edits of nested collections, but did miss an error's message, which is mended.
The simulator's six weakened checks have their remedies, and none then found a fault. `scripts/breaks --common` has the five breaks.
A non-author compared the restored stories with `aa27ec44`. That of `cold_pages.rs` is the same, in both formats. That of `partitions.rs` has its old limits in format 4, but in format 5 a wake just after a join is held to 20 s, where it had 2 s and 0.6.
The other remedies have not been made.

## The code

| where | the loss or wrong answer | remedy |
|---|---|---|
| `partsOf`, in the JavaScript saver's `in-place.ts` | It lists keys and values with no mark of where an object ends. So `{todo: [x], done: []}` gives the same list after `done.push(todo.pop())`. That edit is lost with no error if its step then stops, or its field is a `DeltaChannel` | List each object's size too, as Python's `_Parts` does |
| `Copier::copy`, in the backup's `database.rs` | If a sleeper's listed version is that of its earlier copy, the run keeps that copy and ignores `job.vouched`. On S3 the same bytes have the same version. So back up a sleeper, write to it, let it sleep, and put back the record that was backed up. Every later run reports success without that write, though the catalogue has the later epoch. Only a run that checks everything notices. The shortcut is older than this round, and the new test makes only a first run | Keep the epoch with the copy, and take the shortcut only if the entry's is no later |

The survey's own use of entries is sound. An entry is read after the run began and before its record, so it cannot accuse a sound one. A name with no entry is looked up.

The clocks gave no loss under a single leap. Two small things remain:

- `Aging` takes a reply that is over 20 s late for a store's clock that went back, and the next reply earns those seconds again. Two leaps around such a reply can gain 40 s, where a key has 30 s of slack. Since mended: only a write that was sent after the latest date can show that.
- `timers_ms` follows the store's clock if the owner's wall clock is slow. That is sensible, but [the manual](../docs/timers.md#what-is-promised) says "never early by the wall clock of its database's owner".

## Checks that are weaker

A fault test's limits, timing, workload and seeds may not change to make it pass. One that is wrong must give way to one as strict. The first three break that rule.

| check | what changed | remedy |
|---|---|---|
| `partitions.rs`: `a_sleeper_does_not_wait_for_the_failover_of_a_node_that_is_only_guessed_to_have_it` | It passed, and now sleeps 20 s before its fault, since a wake just after a join waits for the earlier home. [The journal](earlier-homes.md#what-it-costs) admits the cost | Play the old timing too, held to P5's 20 s |
| `cold_pages.rs`: `databases_with_layers_are_back_in_time_after_a_restart_with_empty_disks` | An expected failure now passes, with 30 s more of writes before the crash, and only in format 5. Its new limit on writes is stricter. The bug is still open for databases in no will | Keep the old story as an expected failure, also in format 4 |
| `progress.rs`: `so_is_that_of_one_whose_owner_is_cut_off_from_the_bucket` | An expected failure at 20 s became a pass at 30 s. That guards against worse, but it no longer shows the open bug | Keep both, with enough seeds to fail at 20 s |
| The simulator's `fixed_content` | A sealed term with losses could not drop its packs. Now it can, if its will changes in the same swap | With losses, allow a change of the will only if the packs stay |
| `catalogue.rs`: `a_wake_reads_a_head_and_a_block_…` | It takes the least of three counts, so extra reads in the first look-up pass. The limit on time holds for all three | Count only that name's part, in each |
| `catalogue.rs`: `an_older_record_is_refused_though_its_entry_is_only_in_a_run` | The bound of four objects moved from the story's end to before its fault | Wait for it at the end too |
| `cold_pages.rs`: `layer_reads` | It excuses any read of a layer that follows another by 0.9 to 1 round trip, even of another range | Excuse only the same range, or a few reads |
| `lasting.rs` | Half of the seeds in which a node cannot dial now play a split instead | Give splits a draw of their own |
| `gate.py` | Two cases are gone: `rolled-back` by `p-plain-step` and by `p-or-rollback`. The script does not say why | Say why, or put them back |
| `subgraph_takes_answer_for_unshown_question.py` | It swallows every refusal, so a thread that is refused for good passes | Check the code, and that the thread then asks "Pay 9000?" |
| `guards.test.ts`: "a plain answer reaches its question after an edit" | It wanted `MemorySaver`'s exact log. Now any log with "edit" and "yes" passes, even with a step run twice | Assert the whole log |

Five new breaks, of wills and of earlier homes, are left out of `scripts/breaks --common`, so CI does not show that they are caught.

## The other changed checks

| verdict | checks |
|---|---|
| As strict | `cost.rs`. The revoked deletion in `salvage.rs`. `outcomes.rs` and `repeats.rs`, which only get an owner to replace. The simulator's checks of the catalogue, durability and garbage, and `leases.rs`. `test_bursts.py`, whose barrier needs no deadline. The run that has timed out, on a false clock. The tests of the READMEs, `errors.test.ts`, the specimens, the engine's harness, `tests/stores` and `tests/ceilings` |
| Stricter | Four expected failures in `partitions.rs` and `large.rs`, and six lines of `open.toml`, must now pass. The sealer's pauses have two longer ones. `tampering.rs` also asks a command. The check of P3 excuses only the machine whose clock stopped. `store_clock_sticks_in_stamps.py` checks the message. The savers' tests of changed questions |
| Put back, as [the last review](review-of-fewer-waits.md) asked | The expected failures of format 4, of the founder and of `overload.rs`. The question that holds a counter |
| Passing under a changed promise | An update no longer excuses a changed question. `test_an_update_is_there_after_an_edit` and the `updated` story of `earlier.test.ts` resume with no input before they answer. `fleet_record.rs` compares a backup's lineage, and not its bytes. `rate/tests.rs` pins a gap of 2 ms, where it had 3 |

## Proofs and guards

| row | does it show its claim? | left to try |
|---|---|---|
| `damaged_catalogue_vouches` | No. The proof says that only the damaged part knew of the later state. But the feed's batches have the name and its later `txid` until they expire. The alarm is real, but the client still gets 200 | Hold records against the feed while a part is damaged, and when it is made anew. Have a listing say that it may be short. Or narrow the proof to changes that the feed has dropped |
| `saves_reorder_parallel_calls` | For a loop, yes: both programs get the result, or neither. "Both" is a choice, made for programs that work today. The row names what is hidden | An option that refuses such calls |
| `answer_reaches_changed_question` | Half. Old answers cannot be compared, but the note weighs only asking again, and other old threads are refused. For a subgraph with another saver it has neither proof nor guard | Refuse an answer that goes to such a subgraph, or list that as open |
| `js_default_is_never_saved` | No. Both remedies of the last review are made, but they rest on `partsOf`, above | Mend that, and test a move between two lists |
| [What is left](earlier-homes.md#what-is-left) of `last_wake_is_forgotten` | The argument for two nodes that have not met holds as a cost, and is rightly listed as open. But the row says that a wake answers `DAMAGED` in every other case. The journal has two more: entries that hang while a home moves, and a record put back within its claim's round trip. The row's 2 to 30 s for a backup is also too short, as above | Put both cases in the row. Tools can list the terms and ask the same logs. The script of that name now passes, so add one for the backup |

## What was not read

- The code of wills, timers, the index and its feed, sides, `protocol::lineage` and full links. Their notes were taken at their word.
- Tests and checkers that are new, but for those in changed files.
- Unit tests inside source files. Three of `suspicion.rs` are gone, and only the names of their successors in `sides.rs` were read.
- The savers, but for `in-place.ts` and `_in_place.py`. Their guards were judged by their notes and tests.
- The backup's restore and pruning, and how a reply's date is used outside `clock.rs`.
