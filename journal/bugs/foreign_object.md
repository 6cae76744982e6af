# foreign_object: a stray key stopped a first start, or made `verify` loop

**Status:** fixed. **Kind:** hang. **Found by** the review of `b536d18`.

**How it showed.** An empty key `members/` made a new fleet say that `fleet` was missing. A key `terms/ffff` made `verify` list one page for ever.

**Cause.** Any key counted as a member. Any hex counted as a term, and the listing went on from the name that was rebuilt from it, which sorts earlier.

**Fix.** A key names a term only if it is spelt as Roost spells it. Terms are listed as databases are, passing over pages that hold nothing of ours.

**Test.** `stray_keys_hinder_neither_a_first_start_nor_verify`. It fails without the fix.

**Cost.** None.

**Attacked.** By reading only; nothing was found.
