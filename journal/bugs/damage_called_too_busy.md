# damage_called_too_busy: `export --bucket` called a damaged state too busy to read

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, on `f8073616`.

**How it showed.** An earlier state of a new fork had lost a layer. The command exited 5, and named no object.

**Cause.** The fork's history was only in its owner's log, and a record with no history was taken to have expired every state.

**Fix.** Such a record has expired only the states before its own.

**Test.** The script of this name.

**Cost.** None.
