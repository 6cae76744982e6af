# A test run that can fail, and says why

## The problem

A run had failed in one script of `tests/repro`, and another step's log buried which. That step also chose its scripts by the number of cores, left out all that wait for minutes, and accepted either verdict from the open ones.

## What we chose

Each step has a process and a log of its own, and the run ends with what failed and what was left out. Every script runs that the machine is large enough for. An open one must fail.
Earlier releases are built from the history, at `opt-level` 1, in about 70 s each. The steps that judge by time run last, side by side, on cores of their own.

## What it found at once

| step | found |
|---|---|
| `promises` | [A fix](bugs/slow_pong_tells_another_task.md) had cost clients that ignore pings their transactions |
| `repro` | A slow script, which no run had included, [pinned a bug](bugs/import_over_damage_drops_history.md) |
| `history` | The checker did not follow the new step of a restore, and its tokens were refused there |

## What is left

- `faults` and `history` run only when named. A failure by chance costs all the work that waits on a run, and each has had too few runs to rule that out. `faults` passed its one run, on `56692669`, in 642 s. On that commit all of `history`'s checks held but the one above.
- The four cases of `fault_workload` need 24 cores, and the step has 16. Two of them are open, so two expected failures are still not run.
- `too_many_small` held 16 times of 16 on four cores, and failed twice of twice on one.
- A tester judged some scenarios weaker than before, since they had come to ask for quick reads, or to allow more requests. They have the default read and exact counts again. A default read is allowed one round trip more, also after a wake. [One case](bugs/witnessed_overload_ends_late.md) then failed.
- The list of promises follows three changes that narrow it: N6 and N21, since a default read waits for the bucket, and N68, since the LangGraph.js saver now wraps three of LangGraph's methods. D80 no longer says that a malformed file keeps its keys.
