# new_commits_wait_behind_retries: while a fleet works off a backlog, a new commit can wait for seconds

**Status:** open. **Kind:** broken promise (D70). **Found by** a review of the tests.

**How it showed.** Two simulated nodes are offered three times their capacity for 6 s, and then half of it. Ten seconds later a new commit has waited 2 s, where the scenario allows 0.6.
That scenario had been deleted when it failed, and its check of goodput went with it.

**Cause.** A new request [waits at the owner](../holding-at-the-door.md#what-is-left) behind its own account's retries, which narrows its lane.

**Fix.** None was tried.

**Test.** `new_commits_are_served_as_usual_while_retries_take_the_rest_of_the_fleets_time`, in the simulator's `overload.rs`, is expected to fail. The check of goodput passes, as `retries_take_the_time_that_new_commits_leave`.
