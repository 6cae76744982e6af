# commit_starves: a commit of just under 256 KB never entered a busy log

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** Beside 150 small commits a second, one of 235 KB waited for as long as they lasted, and so did reads of its database.

**Cause.** A larger commit may enter only a shorter tail, and the small ones that arrived while each pack was written kept it longer than that. Nothing limited
how often it was overtaken.

**Fix.** For each megabyte that overtakes them, 256 KB of the waiting commits go past both thresholds, tenants in turn and oldest first. If nothing overtakes
them, the next packs empty the tail. The tail keeps its hard limit, and a flood of large commits alone gets no more of it than before. A database's commits
still enter in order, which is all that durability needs.

**Test.** `a_large_commit_is_not_starved_by_small_ones` and `overtaken_commits_add_a_quarter_to_the_tail_and_their_tenants_take_turns`. They call the new step,
so only the script was seen to fail without it.

**Cost.** Under a mixed load the tail can grow a quarter faster.

**What failed.** Letting a commit in once all that was ahead of it had been packed passed the script, but in 13.8 s: that is two packs, and on a full link each
takes many seconds.

**Attacked.** By reading only: a database's order, the tail's limit and a greedy tenant's turn all hold.
