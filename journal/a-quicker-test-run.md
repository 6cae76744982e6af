# A quicker test run

## The problem

A whole run took about 40 minutes on 32 cores, and the inner loop ran all 2,283 Rust tests. The README's first command built for 13 minutes.

## What was changed

| change | why it should gain |
|---|---|
| The scripts of `tests/repro` are three steps: plain ones, those that sleep for minutes, and those that need cores of their own | They used to begin after every build. The longest sleeps for 963 s, and now begins after the first build |
| The timed steps take their turns from one queue, eight cores each | Two fixed lines had up to four steps each |
| Nothing but `release` waits for the guided build | Most of that build is one thread |
| One earlier release is built, not three | |
| No debug information in tests | A build's folder is about 6 GB |
| Clippy has a folder of its own | It took turns with the tests' build for Cargo's lock |
| A scenario's story is boxed, and need not be `Send` | Checking that crate is one thread. It took 92 s, of which 73 were proofs and borrows, and then 66. Each is one run, on a machine with a load of about 100 |
| `quick` leaves out real fleets, models, the fuzzer and the slowest scenarios, and plays 20 seeds | All the Rust tests take 3,600 core-seconds, and the scenarios 2,000 of those |
| The README builds the `quick` profile | That took 3 min 11 s from nothing, beside another build |

No wait was moved into the simulator. `quick` has not been timed on a quiet machine.

## What went wrong

The earlier release was first built at the lowest priority, and the plain scripts waited five minutes for it.
A run beside other work filled the disk, which failed the three checkers whose records are largest.

## Leads

`listings::a_listing_settles_the_deletion_of_a_damaged_database` failed on two builds and passed on one between them. It was a real bug: a description whose first attempt met a dying owner
waited out its 20 s as a write in doubt must, and then got `RETRY` in place of `DAMAGED`. A description commits nothing, so it no longer waits.
Several scenarios pass or fail by a hair on their few seeds, so an unrelated change can turn them: `overload::new_commits_get_past_a_backlog_in_a_fleet_of_many_nodes` and `cpu::an_overload_of_many_databases_ends…` did.
