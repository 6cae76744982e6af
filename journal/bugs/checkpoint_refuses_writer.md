# checkpoint_refuses_writer: a calm tenant's writes got 429 while its database was checkpointed

**Status:** fixed. **Kind:** broken promise (P6). **Found by** the review of `b536d18`.

**How it showed.** A tenant with a sixth of the memory in use wrote 10 KB 50 times a second, and was refused 15 to 111 times of 1,000.

**Cause.** A checkpoint's copies counted in its database's holding, which weighs 24 times in the threshold for its commits.

**Fix.** `Holder::check` leaves checkpoints out of a holding when the charge is for another use. They still lessen what is free.

**Test.** `the_largest_checkpoint_does_not_get_its_databases_writer_refused`, in `memory/src/tests.rs`. It fails without the fix.

**Cost.** None.

**Attacked.** By reading only, which found nothing more.
