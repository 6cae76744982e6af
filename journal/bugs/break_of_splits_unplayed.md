# break_of_splits_unplayed: no seed that was tried could catch `only-a-majority-carries-on`

**Status:** fixed. **Kind:** weak test. **Found by** a full test run.

**How it showed.** After 50 minutes `scripts/breaks` said that 5,000 seeds of each kind had not caught it.

**Cause.** Its rule is alive, and its path was hidden. Splits had been given seeds of their own, `--lasting --splits`, and the script never played that kind. Each of the first twelve catches it.
On an earlier build a plain seed, 763, had caught it by the rule "garbage goes". That seed now passes with the bug and without it, so the catch was not examined.

**Fix.** [A table](../../testing/breaks/catchers.toml) names a scenario and a kind of seed for every deliberate bug, and [the search has one small budget](../breaks.md).

**Test.** `scripts/breaks only-a-majority-carries-on`.

**Cost.** None.
