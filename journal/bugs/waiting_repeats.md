# waiting_repeats: 200 small repeats of one write took a node far past its memory

**Status:** fixed. **Kind:** crash. **Found by** the review of `b536d18`.

**How it showed.** Each unpacked its own copy of a 13 MB reply, and held it while the bucket was slow.

**Cause.** The copy was charged afterwards, with no check.

**Fix.** A block of over 32 KiB is charged before it is unpacked. If there is no room the attempt ends in doubt, and the router tries again.

**Test.** `a_crowd_of_repeats_is_charged_before_their_reply_is_unpacked_off_the_request_threads`, in the simulator's `repeats.rs`.

**Cost.** A repeat of a large reply may wait for memory, and at worst ends with 504.
