# rule_change_repeated: a change of the rules applied twice, or applied though it was refused

**Status:** fixed. **Kind:** security. **Found by** an attack on the fix of [late_rule_change](late_rule_change.md).

**How it showed.** In the simulator, a node died just after it had stored a resumption. Another operator suspended the tenant, and the repeat of the resumption undid that. A lift's repeat forgave a newer crash likewise.
And one copy of a quota was refused for good while another, which had read later rules, applied.

**Cause.** [The record](late_rule_change.md) was written after the change, in another object.

**Fix.** An editor first writes its intent to `rules/replies`, and in that same swap settles the intents of the revision that it replaces. `policy/repeats.rs` has the argument. A lift records which crashes it has chosen before it lifts them.

**Test.** `the_repeat_of_an_edit_whose_node_died_before_it_answered_undoes_no_later_edit`, `no_copy_of_an_edit_applies_beside_one_that_is_refused`
and `the_repeat_of_a_lift_whose_node_died_before_it_answered_forgives_no_later_crash`. Each fails without the fix.

**Cost.** Format: `rules/replies` gains a list, before any release had it. A change is in force after a read and a write of that object, and with a key is answered after another of each.
So a bucket that refuses writes there refuses changes too. An editor of an older build settles no intent, and its changes can still be undone by a repeat that has not been answered.

**Attacked.** In the simulator a thief raced the revocation of its token with keyless, keyed and refused changes. Up to 16 at a time delayed it by at most 6 s. Many more can [outrun it](thief_outruns_revocation.md).
The settling of intents was only read, and nothing was found.
