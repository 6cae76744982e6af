# A test run that can fail, and says why

## The problem

A run had failed in one script of `tests/repro`, and another step's log buried which. That step also chose its scripts by the number of cores, left out all that wait for minutes, and accepted either verdict from the open ones.

## What we chose

Each step has a process and a log of its own, and the run ends with what failed and what was left out. Every script runs that the machine is large enough for. An open one must fail.
Earlier releases are built from the history, at `opt-level` 1, in about 70 s each. The steps that judge by time run last, side by side, on cores of their own.

`faults` and `history` at first ran only when named, since they had had too few runs to rule out a failure by chance. They are now in every whole run, after two more passing runs each on `05a408a2`, on a busy machine.
A cold whole run of `05a408a2` took 2,459 s, so the three slow builds are now made side by side.

A copy of `scripts/test` was tried with stand-in steps, on 4, 16 and 32 cores. All 21 ran, and one that failed, was killed or lost its supervisor failed the run.
Two holes were closed then: a script's `holds` could hide an earlier `FAILS`, and `scripts/breaks` passed on an empty list.

## What it found at once

| step | found |
|---|---|
| `promises` | [A fix](bugs/slow_pong_tells_another_task.md) had cost clients that ignore pings their transactions |
| `repro` | A slow script, which no run had included, [pinned a bug](bugs/import_over_damage_drops_history.md) |
| `history` | The checker did not follow the new step of a restore, and its tokens were refused there |

## What is left

- A skipped step says so, but also prints "passed" and exits 0. Without the git history that is `upgrade`, `history` and every script that needs an earlier release.
- Some things are left out in silence: the full form of `older_build_overwrites`, `shorter_retention_ignored --long`, `long_listing_stops_deletions --full-pages`, and the rare breaks.
- `stores` and `models` would pass if their filters matched no test.
- An open script counts as expected whatever its `FAILS` says, and three of the clients' expected failures accept any exception.
- Some open bugs have no test, among them `unexplained_stalls`, `hot_key_waited_26_s` and `temp_lost_near_a_move`, whose triggers are unknown. Where a bug has several symptoms, its test mostly shows one.
- The overload of many databases in the simulator's `cpu.rs` passed at 1.099 against a bound of 1.1, so an unrelated change can turn it red.
- The four cases of `fault_workload` need 24 cores, and the step has 16. Two of them are open, so two expected failures are still not run.
- `too_many_small` held 16 times of 16 on four cores, and failed twice of twice on one.
- A tester judged some scenarios weaker than before, since they had come to ask for quick reads, or to allow more requests. They have the default read and exact counts again. A default read is allowed one round trip more, also after a wake. [One case](bugs/witnessed_overload_ends_late.md) then failed.
- The list of promises follows three changes that narrow it: N6 and N21, since a default read waits for the bucket, and N68, since the LangGraph.js saver now wraps three of LangGraph's methods. D80 no longer says that a malformed file keeps its keys.
  Since `05a408a2`, N33 no longer spares a client that ignores pings, and N39 for a while let a fork take longer if its source may hold deleted data. It has its first words again, and counts as broken.
- `history` was taken out of the whole run again. It passed three times in about ten minutes each, but on `ca10a54b` it was still waiting, some six minutes after the last deletion, for the last layers to leave the bucket. That usually takes one. It was [a leak](bugs/deleted_fork_keeps_loan.md), and with that fixed the step is back in the whole run. Its fleet is an upgraded one, which expires nothing for 15 minutes, so it does not check expiry.
