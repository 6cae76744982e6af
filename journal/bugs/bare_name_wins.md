# bare_name_wins: the order of named arguments decided whether they were refused

**Status:** fixed. **Kind:** wrong error. **Found by** the review of `f8073616`.

**How it showed.** `SELECT :a, @a` took the arguments `:a` and `a` in one order only.

**Cause.** `find_named` took a bare name at the parameter's own position before an exact one elsewhere.

**Fix.** An exact name always wins.

**Test.** `an_exact_name_wins_over_a_bare_one_in_any_order` in the engine's `protocol.rs`.

**Cost.** A bare name costs one pass over the arguments.
