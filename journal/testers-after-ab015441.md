# An independent test of `ab015441`

The tester read the documents and none of the product's source. The build was `quick`, and every run had four cores of a busy machine, so no time here is a benchmark.
No run lost an acknowledged write or gave a stale read, apart from the first find, where acknowledged commits answer `DAMAGED`.

## Finds, worst first

| bug | |
|---|---|
| [adopted_spare_has_holes](bugs/adopted_spare_has_holes.md) | An adopted copy trusts the original's spare rings, and takes the same terms |
| [second_restart_fills_rings](bugs/second_restart_fills_rings.md) | On a small budget a second restart takes 30 to 44 s, where `aa27ec44` took under 9 |
| [pruned_under_its_reader](bugs/pruned_under_its_reader.md) | A pruned generation is called damaged, and its restore can never finish |
| [killed_start_leaves_placeholders](bugs/killed_start_leaves_placeholders.md) | A node that dies as it starts leaves its ring in the bucket |

## The promises, and the runs

The list is [PROMISES.md](../tests/promises/PROMISES.md). The aim was P1 to P5, D52, D60, D64, D106, D116, D117, N22, N79, N81, N82, N93 to N96, and [settling a key](../docs/errors.md#settling-a-key).

`tests/promises/generations.py` is new. Each of its 14 checks caught its lie in every run.

| seed | nodes | writes a second | `--keep` | writes | waits | faults | backup runs | result |
|---|---|---|---|---|---|---|---|---|
| 9101 | 3 | 3,500 | 3 | 7,796 | 36,434 | 15 | 18 | held |
| 9102 | 7 | 1,500 | 1 | 7,343 | 33,705 | 32 | 17 | held |
| 9105 | 3 | 300 | 2 | 6,563 | 32,950 | 11 | 17 | two cases broken, see below |
| 9105 | 3 | 300 | 2 | 5,599 | 26,904 | 12 | 17 | held |

In the third run a frozen backup died of SIGHUP as the shell behind the run ended, and a node that was frozen at that moment never logged again. The harness now ignores that signal, as `check.py` does, and the fourth run followed.

| other runs | result |
|---|---|
| `check.py --seed 9103 --older aa27ec44 --upgrade`: 133,026 requests, 26 faults | All checks held but `the_calm_are_not_refused`: 32 of 58,974 cases, on the two hot databases. It had half the cores that it asks for, and shared those. Its `--self-test` was not run |
| `peak-kill` at scale 0.025, seed 9104: 318,945 requests, and ten backup runs of which five were killed | No violation. It missed both marks on waits: 12.2 s for the moved, and a p99 of 1.7 s for bystanders |
| Its two kept generations, of about 4,000 databases | Both verified and were restored. Each had all 3,785 names, and 124 sampled ledgers had the head that a client had read before the run. So did 20 single databases of each, after an export and an import |
| 7,200 waits at once on 600 databases, through a kill, a freeze, a drain and a tenant's suspension; again beside two nodes of `aa27ec44` | All 57,600 ended rightly, at most 3.1 s after the write's reply |
| 140 keys of six kinds of token, written by `aa27ec44`, a mixed fleet and format 4 | All settled as executed after the upgrade, a restore, an import with a kill, and in two restored fleets |
| 300 races of a settlement with a deletion, an import, a restore, a fork or a grant | Each reply and each state agreed with the settlement |
| Fences, grants and keys in restored fleets, adopted copies and their backups; 25 adoptions in a row | As documented |
| A backup run held at each write up to its first deletes, while one to three others ran and pruned; a restore held at each write while another finished and served | Every kept generation verified, and the straggler undid nothing |
| 127 kills, drains and freezes at random moments of three nodes' lives, with lost replies, late writes, or one write a second to a key | All 3,589 acknowledged writes stayed |
| A spare ring in a copy whose objects have new versions | Served, through two kills |

Apart from `generations.py` and the finds' scripts, these were throwaway scripts, with no planted lies but one for the sampled ledgers.

## Leads with no script

- Most of the calm tenant's refusals above came while nodes of `aa27ec44` drained, which took 15 to 25.5 s each. Too little CPU is the likely cause, but no run on eight cores has shown that.
- Right after `roost upgrade`, a lease on a database with an open transaction gets 503 after 19 s, and is granted at 22. That follows from the manual. It also happened once with no transaction open, after many forks and exports of that database.
- With a limit of 512 open files or fewer, a starting node logs that it cannot accept connections. It still starts.

## Not run

`check.py` with `--more-faults` or `--sieges`, `past.py`, the audit, fleets of over eight nodes, the client libraries, WebSockets, stopped clocks, a key's expiry, other stores, and any build after `ab015441`.
