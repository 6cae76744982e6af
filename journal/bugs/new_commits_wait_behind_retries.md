# new_commits_wait_behind_retries: while a fleet works off a backlog, a new commit can wait for seconds

**Status:** open, and now by design for a database that has a backlog: with [tickets](../tickets.md) its oldest request goes first. The tests below are gone, and two that used to pass, whose names begin with `new_commits`, are now expected to fail. Those whose names begin with `other_tenants` ask less, and only of tenants with no backlog. **Kind:** broken promise (D70). **Found by** a review of the tests.

**How it showed.** Two simulated nodes are offered three times their capacity for 6 s, and then half of it. Ten seconds later a new commit has waited 2 s, where the scenario allows 0.6.
That scenario had been deleted when it failed, and its check of goodput went with it.

**Cause.** A new request [waits at the owner](../holding-at-the-door.md#what-is-left) behind its own account's retries, which narrows its lane.

**Fix.** [Sharing what went unanswered, and deeper cuts](../ending-an-overload.md) took the share of new commits that wait over a second from 33% to 6% on ten simulated nodes. This scenario allows none, and still fails on all of eight seeds.

Twelve combinations of further rules were tried on four seeds. The best single one gave retries one place, and a rest of 300 ms, while any other lane held calls. It passed on the scenario's first seed alone, and on two others a fifth of the new commits stayed slow.
The others were: not marking an account busy for its retries' waits, cutting the retries' window for others' waits, a shorter target, a lower floor, oldest first for 400 ms, and leaving a held account in the calm lane. No combination passed more than two seeds, so none was taken.
Probably taking the attempts leaves too little CPU on those seeds, since the scenario makes an attempt several times as dear as it really is.

**Test.** `new_commits_are_served_as_usual_while_retries_take_the_rest_of_the_fleets_time`, in the simulator's `overload.rs`, is expected to fail. So are the two whose names begin with `all_but_one_in_fifty`, which allow 2% of slow commits where their passing twins allow 10%. [More rules were tried](../windows-and-round-trips.md#what-failed) for those. The check of goodput passes, as `retries_take_the_time_that_new_commits_leave`.
