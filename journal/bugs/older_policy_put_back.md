# older_policy_put_back: an older `policy` that was put back brought back revoked tokens

**Status:** fixed. **Kind:** security.

**How it showed.** With no node running, or only one that had been frozen through the edit, the next node believed the older object, and admitted whoever had been stopped since.

**Cause.** The rules had one key, so a restore overwrote the only evidence of later ones.

**Fix.** An edit also writes the rules to `rules/<revision>` before it is acknowledged, and then deletes the older copies. A restore cannot overwrite a key that its backup never had.
A node lists that prefix when it starts, before an edit, and when it has had no news for 7 s. It takes the later rules, and mends `policy`. A starting node waits if that copy is damaged.

**Test.** The simulator's `an_older_policy_that_is_put_back_while_no_node_runs_undoes_no_edit` and `a_node_that_was_frozen_through_an_edit_is_not_misled_by_an_older_policy`. Both failed before. Its checker also forbids deleting the latest copy.

**Cost.** Format: a new prefix, in which a node must be allowed to delete. A start makes one more listing, beside its other reads. An edit makes two listings, a write and a deletion more, and waits for two more round trips.
Rules can no longer be rolled back by restoring `policy` alone.

**What failed.** The new listing gave every seed another run, and two tests had passed by luck. One read through a machine that it had crashed. In the other, the checker of P3 took a term for fenced
while a slot was unreadable and so unsealed, though the scenario itself has that owner commit there. The checker now counts such a seal once the loss is taken back, before which nobody can claim.

**What is left.** If `rules/` is rolled back too, the bucket is byte for byte as it once rightly was. Nodes share nothing else, so a new one cannot tell, and no fix is possible.
A running node that missed an edit's message also stays ignorant, until the next edit or start, if `policy` is put back and all who knew die within the 5 s before it reads.
