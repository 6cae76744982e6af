# status_says_yes_too_readily: `roost status` promises 20 s that the fleet cannot keep

**Status:** open. **Kind:** broken promise (N87). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** In the simulator, with a large commit and a bucket of 0.5 MB/s, it estimates 4 s for a restart that takes 27.

**Cause.** `protocol::headroom` knows neither bandwidth nor hot databases, and takes each thread for a core.

**Test.** `a_fleet_whose_link_is_too_narrow_for_a_restart_is_not_said_to_have_room`, in the simulator's `headroom.rs`, is expected to fail.
