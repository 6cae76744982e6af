# frozen_term_was_counted: the tests of a freeze assumed that no other takeover had happened

**Status:** fixed. **Kind:** a test that fails now and then. **Found by** CI, which refused a submission for it.

**How it showed.** On Azurite, `an_owner_that_thaws_after_a_takeover_never_answers_from_its_old_state` waited 90 s for `terms_lost` to be 1. It was 2, since the node had given up a term before it was frozen.

**Cause.** The test counted losses, and did not name the term that it froze. The rig made a second loss likely, by [sending Azurite far more than it can take](../landing.md#the-fifth-refusal).

**Fix.** `Fleet::ownership` gives the owner, the epoch and the term of one claim, and waits while there is no owner. The test demands that this term is logged as sealed exactly once, that the node has a term which it has not lost, and that `terms_lost` agrees with its log.
`a_frozen_node_holds_up_no_survey_and_every_node_can_say_why_it_was_taken_over` finds its takeovers by their terms in the same way. The stores get one fleet at a time, and Azurite's nodes are told its rate.

**Test.** Those two, and both `writes_survive` tests, passed in fleets whose every node had first been frozen and taken over. That was run once, by hand.

**Cost.** The failovers on the three stores take 89 s on four cores. Side by side they took 54 s on 32.
