# escaped_text_memory: a reply took six times a text before anyone was asked

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** Requests of 200 bytes each held 96 MB, by selecting 16 MB of NULs.

**Cause.** A value was written before the reply's size was checked or charged, and a reply that was cut back kept its capacity.

**Fix.** A long value is measured, checked and charged before it is written. What a failure cuts off is given back.

**Test.** `a_reply_holds_no_more_than_it_was_allowed_and_gives_back_what_a_failure_cuts_off`.

**Cost.** One more pass over each text of over 16 KiB.

**Attacked.** By reading, with nothing found. Its Rust test fails with the fix undone.
