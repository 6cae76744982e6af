# replies_escape_quota: a tenant could keep any amount in the bucket for good, as the replies of failed writes

**Status:** open. **Kind:** broken promise.

**How it showed.** A tenant with a quota of 1 MiB kept 100 MB under names that stood for no database.

**Cause.** No quota counts replies, they expire by waking time, and their database fell asleep.

**Fix.** Under a quota, a database with over 160 KB of kept replies stays awake until they have expired; a name that stands for no database does so from 8 KB. Meanwhile they are charged to the tenant's memory, which bounds them. The last checkpoint drops them, and merges a layer that is mostly expired replies. One gap is left: a database whose node stops in those ten minutes, or that has over 8 MB of pages in the same layer, sleeps with its replies until it is next used or deleted.

**Test.** `large_replies_do_not_stay_in_the_bucket_under_a_quota` and `expired_replies_do_not_stay_beside_pages_or_in_the_record_of_no_database`, in the simulator's `repeats.rs`.

**Cost.** Such a database holds its memory for ten minutes, and cannot be put to sleep to make room. Expired replies now count as a layer's garbage, so some merges come sooner.

**Attacked.** The gap is real: `large_replies_do_not_stay_under_a_quota_when_their_owner_dies` shows it for an owner that dies, as an expected failure. No mend was tried, and the gap beside 8 MB of pages has no test.
