# copied_thread_takes_no_turn: a copied thread raised `Conflict` for good

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** After `copy_thread` into a thread that had been read, every turn failed. The one stamp had brought this.

**Cause.** The copy has the table of stamps, and no row. A save then compared the stand-in for a stamp, which a read gave only if the table was missing.

**Fix.** A read gives the stand-in whenever there is no row.

**Test.** The script of this name.

**Cost.** None.
