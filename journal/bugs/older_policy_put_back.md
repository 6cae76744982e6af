# older_policy_put_back: an older `policy` that was put back brought back revoked tokens

**Status:** fixed in part. **Kind:** security. **Found by** an attack on the fix of [older_policy_undoes_edit](older_policy_undoes_edit.md).

**How it showed.** With no node running, or only one that had been frozen through the edit, the next node believed the older object, and admitted whoever had been stopped since.

**Cause.** The rules had one key, so a restore overwrote the only evidence of later ones.

**Fix.** An edit also writes the rules to `rules/<revision>` before it is acknowledged, and then deletes the older copies. A restore cannot overwrite a key that its backup never had.
A node lists that prefix when it starts, before an edit, when a term ends, and when it has had no news for 7 s. It takes the later rules, and mends `policy`. A starting node waits if that copy is damaged.

**Test.** The simulator's `an_older_policy_that_is_put_back_while_no_node_runs_undoes_no_edit` and `a_node_that_was_frozen_through_an_edit_is_not_misled_by_an_older_policy`. Both failed before. Its checker also forbids deleting the latest copy.

**Cost.** Format: a new prefix, in which a node must be allowed to delete. A start makes one more listing, beside its other reads. An edit makes two listings, a write and a deletion more, and waits for two more round trips.
Rules can no longer be rolled back by restoring `policy` alone.

**What failed.** The new listing gave every seed another run, and two tests had passed by luck. One read through a machine that it had crashed. In the other, the checker of P3 took a term for fenced
while a slot was unreadable and so unsealed, though the scenario itself has that owner commit there. While that loss stands, the checker now lets the owner answer for one read lease after its last segment.
The test was wrong, since nobody can claim meanwhile. But a deletion needs no claim: see [replaced_behind_a_lost_slot](replaced_behind_a_lost_slot.md).

**What is left.** If `rules/` is rolled back too, the bucket is byte for byte as it once rightly was. Nodes share nothing else, so a new one cannot tell, and no fix is possible.
`an_older_policy_undoes_no_edit_though_the_copies_of_the_rules_are_removed` is expected to fail.

**Attacked.** A node that had missed an edit's message stayed ignorant if `policy` was put back and all who knew died before it read. It now also looks when a term ends, which costs each node a listing
(`a_node_that_missed_an_edit_finds_it_though_its_editor_dies_and_an_older_policy_is_put_back`, which failed before). Nine edits that raced through three nodes, while writes landed late,
lost nothing that was acknowledged when only the copies were left (`edits_that_race_and_land_late_are_all_kept_by_the_copies_alone`).

The look at a term's end made a node stop reading `policy` while listings hung: see [follower_stalls](follower_stalls.md).
