# hot_database_starved: a hot database took no write beside its tenant's other databases

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** One tenant had 750 active databases and one at 800 writes a second, on a node of 1,536 MiB. The hot one acknowledged nothing for 25 s, while the node held 587 MiB.

**Cause.** Maintenance lets a tenant's commits grow to six times what is free. The threshold counts a database 24 times, so it then left one about 20 MB. Ten minutes of the hot one's idempotency keys take 29 MB.
No checkpoint frees keys, and nothing checkpointed the other databases for its sake.

**Fix.** Keys count twice, and not 24 times. A refused commit or large request, and a writer that is near refusal, lower what maintenance lets all databases keep, so others are checkpointed. See [the rules](../rules-on-memory.md).

**Test.** `tests/repro/hot_database_starved.py`: 19,983 of 20,000 writes in those 25 s, and no refusal. In `protocol`, `a_hot_databases_keys_leave_it_room_beside_the_commits_of_its_tenants_others`.
In the simulator, `a_large_commit_has_its_tenants_other_databases_checkpointed`.

**Cost.** A tenant that keeps being refused has every database on its node checkpointed at 256 KB of commits. One database's keys can take most of the room for writes, where they had a quarter.
