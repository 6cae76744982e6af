# old_loan_defeats_backup_order: a killed backup lacks contents that were renamed onto a name with an old loan

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `a` was once renamed to `b`, by a fork and a deletion, and backed up. Then `b` was renamed back, the small `c` was renamed to `b`, and `c` was used again.
The next run replaced `c` first, and was killed as it wrote `b`. The backup then had `c`'s old contents under no name, until its next run. Random rotations showed it in one kill of 56.
It is a further case of [killed_backup_loses_rotation](killed_backup_loses_rotation.md), and `0629eded` has it too.

**Cause,** by reading. `b` still has a loan from `a` of its earlier life, and `a` has one from `b`. `Passes::apply` in `backup/passes.rs` makes both wait as lenders, so `c` is the only name that is ready, although it was replaced last.

**Fix.** [Generations](../generations.md). A run changes nothing that a restore sees until its manifest is written, so there is no order to defeat. The script now holds.

## Before generations

**Test.** `tests/repro/old_loan_defeats_backup_order.py` is expected to fail.

**What is left.** No fix was tried, for lack of time. A name could be kept from going ahead of one that was replaced earlier and waits only in a ring of loans.
