# late_rule_change: a late copy of `roost tenant resume` undid a later suspension

**Status:** fixed. **Kind:** security. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Behind a proxy that held copies back for a few seconds, three operators each found their last order undone within 90 s. The same went for any change of a rule.
A quota that had been refused for its prefix was set later, and a repeated `quarantine lift --all` forgave a newer crash.

**Cause.** These routes ignored `Idempotency-Key`. Making a change twice is harmless only if no other comes between.

**Fix.** Their outcomes are recorded in `rules/replies`, by a hash of the key and the request, before the reply leaves. A change writes [its intent](rule_change_repeated.md) there first.

**Test.** `a_late_copy_of_an_order_to_resume_does_not_undo_a_later_suspension`, `a_late_copy_of_a_change_that_was_refused_changes_no_rule` and `a_late_copy_of_a_lift_forgives_no_later_crash`, on real nodes. Each fails without the fix.

**Cost.** Format: one new object, which an older build neither reads nor removes. The round trips are counted [with the intents](rule_change_repeated.md).

**What failed.** Making each change conditional on the revision was rejected on paper: the holder of a stolen token could keep its own revocation from ever applying, by changing other rules.

**Attacked.** The change and its record were two writes, which is [rule_change_repeated](rule_change_repeated.md).
The released build ran on a bucket that had `rules/replies`, and changed the rules there. It left the object alone, and back under this build a repeat from before still changed nothing. So the format's version stays.
