# write_commits_behind_a_grant_it_missed: a write that asked about a lease committed behind its grant

**Status:** fixed. **Kind:** wrong answer (P2). **Found by** an independent tester, before format 5 was released.

**How it showed.** `INSERT ... WHERE roost_lease('run') = 'free'` committed after the lease had been granted, and after its holder had read the table and found it empty.

**Cause.** A grant or a release with no SQL takes no writer's turn and changes no page. So it neither waits for a transaction nor makes its snapshot stale.

**Fix.** A transaction keeps what it was told of leases (`leases::Told`). Its commit checks that under the lock that orders grants. If it differs nothing commits: a lone pipeline is run again, and an interactive transaction is lost. Only its own grant is no change.

**Test.** `a_write_does_not_commit_behind_a_change_of_a_lease_that_it_asked_about`, and the script of this name.

**Cost.** Nothing for a request that asks about no lease. One that asks about over 1,024 names is lost to any new grant, and one on a stream with TEMP objects [loses them](lease_rerun_loses_temp.md).

**What was rejected.** Making every grant take the turn would have a new holder wait for the old one's open transaction, and would cover neither releases nor deferred transactions.

**What a tester found in the first form of the fix.** Each now has a script that holds.

| script | what was wrong |
|---|---|
| `sweep_of_leases_is_misjudged`, `lone_sweep_starves` | It kept 65 names, and then compared all grants. That refused too much, and missed a renewal. It now keeps hashes, and every answer that is not `free`. |
| `ended_question_loses_next_transaction` | An answer outlived its transaction, if the same request began another. |
| `fenced_write_commits_behind_release` | The request's own lease was left to its fence, which outlasts a release. |
