# replies_escape_quota: a tenant could keep any amount in the bucket for good, as the replies of failed writes

**Status:** fixed in part. **Kind:** broken promise. **Found by** the review of `b536d18`.

**How it showed.** A tenant with a quota of 1 MiB kept 100 MB under names that stood for no database.

**Cause.** No quota counts replies, they expire by waking time, and their database fell asleep.

**Fix.** Under a quota, a database with over 160 KB of kept replies stays awake until they have expired; a name that stands for no database does so from 8 KB. Meanwhile they are charged to the tenant's memory, which bounds them. The last checkpoint drops them, and merges a layer that is mostly expired replies.

**Test.** `large_replies_do_not_stay_in_the_bucket_under_a_quota` and `expired_replies_do_not_stay_beside_pages_or_in_the_record_of_no_database`, in the simulator's `repeats.rs`.

**Cost.** Such a database holds its memory for ten minutes, and cannot be put to sleep to make room. Expired replies now count as a layer's garbage, so some merges come sooner.

**Attacked.** A database slept on its replies if its node stopped in those ten minutes, or if they shared a layer with more pages than a release may merge. Now the sweep of a dead term wakes each database under a quota whose record has too many. A sweep knows only the databases in the log, so one that is kept awake makes an empty commit after each checkpoint. (Listing them as GC intents was rejected: one tenant could have filled that list.) And a sleep that would leave such a layer is preceded by an ordinary checkpoint. `large_replies_do_not_stay_under_a_quota_when_their_owner_dies`, `checkpointed_replies_do_not_stay_under_a_quota_when_one_owner_after_another_dies` and `expired_replies_do_not_stay_beside_more_pages_than_a_release_may_merge` test those.

**A second fix.** The sweep asked once, so a wake that was refused left the replies until the database was next used. So did the death of a node that held them under a name outside every quota's prefix, whose tenant no sweep can tell.
Both now leave a [deferred search](late_layer.md), which names the tenant and is repeated until the replies have gone. And expired replies stayed in a layer that was mostly live pages. Under a quota they now weigh eightfold in the choice of a merge,
and their layer is rewritten even if it is larger than other merges may be. That can cost eight bytes written for each that is dropped. The tests are `large_replies_do_not_stay_although_the_sweep_could_not_wake_their_database`,
`large_replies_do_not_stay_under_a_name_outside_every_quota_when_their_owner_dies`, `expired_replies_do_not_stay_in_a_layer_that_is_mostly_live_pages` and `expired_replies_do_not_stay_beside_more_pages_than_a_checkpoint_may_merge`.

**The slack.** Expired replies may stay beside pages of eight times their size, as old pages may.

**A third fix.** A merge never waits for memory, and one that found none was left for the database's next checkpoint, which might never come. A sleep that leaves more expired replies than a full merge would
now leaves a deferred search too, which wakes the database again with backoff. That costs a write, and a wake some minutes later. The test is `expired_replies_do_not_stay_although_memory_was_short_when_they_expired`.

**Attacked again.** In the simulator, the sweep of a node with 103 such databases ended 3.5 s later than that of a node with none, and their replies left the bucket. So did those of a fleet that was drained whole. By reading: a wake that is held back keeps one of the sweep's 16 places for up to 20 s, which delays only the deletion of that log.

**Attacked a third time.** That test was run. By reading: a sleep is put off again only while the expired replies keep changing, so no database merges for ever.

**The third fix, attacked.** Each wake that the search made left another search, if the merge was cut short again. So a database that could not shed its replies was woken for ever: 11 times in 40 minutes, with ever more searches.
Now only the epoch in which the replies expired leaves one, at whichever of its checkpoints first falls short (`a_database_that_cannot_shed_its_replies_is_woken_ever_less_often`, which failed before).
That search gives up after 30 hours, as all do, and the replies then go when the database is next used.

**The test of what is left.** `nor_beside_pages_of_ten_times_their_size`, in the simulator's `repeats.rs`, is expected to fail.
