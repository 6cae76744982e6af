# An independent test of peeks, provisional steps, the catalogue and the savers

The tester read only the documents, and had four cores of a very busy machine. So it judged answers, and not speed.
Build *A* had peeks, the catalogue and young logs. *B* added provisional steps and the new settling of steps. *W* was `23c4db2b` with wills.

## Found

- [last_wake_is_forgotten](bugs/last_wake_is_forgotten.md), on A and B. The documents admitted the case, but not for as long as 30 s, and the known issues did not.
- **A lead with no script.** `check.py` broke `the_calm_are_not_refused` in both of its runs on B: 10 of 76,624 cases with seed 7122 and `--older --upgrade`, and 16 of 92,898 with seed 7123.
  The first case of each was a calm tenant's hot database, which got 429 "Too many slow requests on this node are being sent again" after about 2 s. The checker wants eight cores, and no earlier build was run as a control.

## Run

The scripts are in [tests/promises](../tests/promises/README.md#narrower-checks).

| what | build | how much | result |
|---|---|---|---|
| `check.py` | B | 2 seeds, 318,762 requests, 50 faults | all other checks held |
| `gate.py replaced`, with reads, writes or nothing passing, or replies held | A; B | 264 reads; 430 | none stale, while a quick read was |
| `gate.py undurable` | B | 628 reads, and 209 with `--kill` | none showed the commit |
| `steps.py`: 60 writes a second; the same with 6% each of lost replies and late writes; mixed with `aa27ec44` | A | 26,141 answers | held |
| `steps.py` with provisional steps, and with `--flood` | B | 31,572 answers | held |
| `steps.py` with wills, once with `--whole` | W | 38,653 answers | held |
| `damage.py`: plain, `--kill`, `--backup`, `--restored`, `--older --upgrade`; `--repair`; `--older --kill` | W; A; B | 7 runs of 240 databases | held |
| `damage.py --wills --kill` | W | 240 databases | 2 were served older, which led to the find |
| `crash_points.py --late` | W, B | 84 cases each | held |

Each of those four scripts caught its planted lie. These were run with scripts that were not kept, and that were told no lie:

| what | how much | result |
|---|---|---|
| Names in one part of the catalogue, among kills and slow requests, and then removed | 882 on W, 1,640 on A | held |
| WebSockets, leases, fences and settling beside a commit that cannot land; settling steps | 26 and 12 cases on B | held |
| The savers, just before they were merged: changed questions; random approvals, errors and retries; `no_side_effects` | Python 47, 175 and 92 cases; TypeScript 68, 300 and 54 | held. A plain answer that is sent twice goes to the changed question, as the manual warns |
| Python's saver: three workers on a thread, whose links die; runs on a replaced owner with a stopped clock | 60 threads; 30 cases on B | held |

## What did not work

- With over about 130 cases, `gate.py undurable` can stall the node so that it answers nothing, which proves nothing. It prints whether its probe was answered. Choose fewer with `--ways`. Three such runs are not counted above.
- `steps.py --proxy` cannot carry hundreds of databases. One such run was abandoned, as was a run of `check.py` on A.

## Not run

`past.py`, `generations.py`, `--sieges`, `--more-faults` and `roost-lab run`. Provisional steps through tokens, through the clients' `reads`, beside `aa27ec44` or with wills. Real kills of a saver's process, and two runners in TypeScript. Databases of over 2 MB in the new scripts, and sleeps by idleness.
