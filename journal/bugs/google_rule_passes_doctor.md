# google_rule_passes_doctor: `doctor` passed a rule that left old versions for good

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** A versioned bucket passed although its rule for old versions was only for `.tmp` files, or for objects a year old.

**Cause.** Conditions that were not understood were taken to hold. That is the safe side only for a harmful rule.

**Fix.** A helpful rule counts only if each of its conditions is known to hold for every old version after a day.

**Test.** `a_google_rule_clears_old_versions_only_if_all_its_conditions_hold`, and `tests/repro/google_rule_passes_doctor.py`.

**Cost.** None.
