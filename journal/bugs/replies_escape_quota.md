# replies_escape_quota: a tenant could keep any amount in the bucket for good, as the replies of failed writes

**Status:** fixed. **Kind:** broken promise.

**How it showed.** A tenant with a quota of 1 MiB kept 100 MB under names that stood for no database.

**Cause.** No quota counts replies, they expire by waking time, and their database fell asleep.

**Fix.** Under a quota, a database with over 160 KB of kept replies stays awake until they have expired, so its last checkpoint drops them. Meanwhile they are charged to the tenant's memory, which bounds them. Two small gaps are left: a database whose node stops in those ten minutes sleeps with its replies until it is next used or deleted, and expired replies in a layer that also has live pages stay, unreadable, until that layer is merged.

**Test.** `large_replies_do_not_stay_in_the_bucket_under_a_quota`, in the simulator's `repeats.rs`.

**Cost.** Such a database holds its memory for ten minutes, and cannot be put to sleep to make room.
