# slow_bucket_is_down: a very slow bucket stops the fleet

**Status:** open. **Kind:** broken promise (D54). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** If every write takes over about 4 s nothing is served, and from 1.8 s `/ready` is 503. A node that can write no pack answers nothing once its ring is full.

**Cause.** A read lease lasts 1.8 s, and the log needs its packs to free its cells.

**Test.** Three in the simulator's `health.rs` are expected to fail: `a_fleet_serves_on_a_bucket_of_five_seconds`, `a_fleet_that_serves_on_a_bucket_of_two_seconds_says_that_it_is_ready` and `a_node_whose_packs_are_all_held_up_goes_on_serving_reads`.

**A seal needs its pack.** `a_seal_ends_though_no_node_can_write_a_pack` is expected to fail too. The full ring is not the cause: any seal whose log has commits past the watermark waits for the pack that holds them.
A sealed record names only packs, and every release takes those for the whole log. A seal that left commits in cells would therefore lose them at any successor of an earlier build, so it needs a new version of the format. That has not been tried in code.
The wait does end with the fault, which `a_seal_that_waits_for_its_pack_ends_soon_after_packs_can_be_written` shows.
