# An attack on the sandbox, on revocation and on refusals

Someone who wrote none of the fixes attacked three claims at `001e154`, with throwaway scripts on a crowded machine.

| claim | found |
|---|---|
| SQL and imported files reach nothing shared, and nothing outside their database | Nothing |
| A revocation stops what has not taken effect, and a thief cannot put it off | [revocation_forestalled](bugs/revocation_forestalled.md), [operators_share_one_account](bugs/operators_share_one_account.md), [revocation_never_announced](bugs/revocation_never_announced.md), [revoked_token_recounts](bugs/revoked_token_recounts.md) |
| No copy applies after another's final answer | [late_import_misses_its_key](bugs/late_import_misses_its_key.md) |

## The sandbox

**Two processes, one script.** The build lists 156 functions, 9 modules, 66 pragmas and 3 collations. Each function was called directly, and in a view, a trigger, a default, a generated column, a check and an index.
Each pragma and module was used, the latter with every tokenizer. All of it ran with a read-only token too, and 1,530 imported files had calls forged into their schemas, of internal functions as well.
The 136,000 statements ran on two real nodes, one of which served another tenant in between, so an address or anything of that tenant's would have differed. Only the time and random values did.
That tenant's answers did not change, none of its text or the bucket's secret appeared, and no file was made in the nodes' working directory.

**Forged inner tables.** An import's full-text tables and R-trees are judged only by SQLite's check. A fuzzer that followed coverage changed their rows, or bytes of the file, in 183,000 files of 16 kinds.
The 95,000 that passed that check were searched, written to and merged by our SQLite under AddressSanitizer, which found nothing. That is eighty minutes of one core or less, and so a light search. `sqlite-vec` was left out.

## Revocation and refusals

Every route was read for a wait after its last check, and every final refusal of a fork, an import, a deletion, a restore, a batch or a socket for a copy that could still apply. No new run with kills or freezes was made.

A request that was stopped while it waited could still bind its own key to a refusal, or note its caller's setting of `foreign_keys`. Both [were mended later](bugs/revoked_token_binds_key.md).

**The request of 20.1 s** in [an earlier attack](attack-on-keys-tokens-and-clients.md) has a likely cause, though its log is gone. In the simulator, two copies of a write race, and a quota refuses the first.
The second has waited over a second for it, so its node counts that attempt as in doubt. It then passes on no quota's refusal while the owner's term lasts, and answers 504 after exactly 20 s.
A repeat begins with no such doubt. The answer is slow and not wrong, so it was left.
