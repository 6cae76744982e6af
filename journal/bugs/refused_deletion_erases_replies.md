# refused_deletion_erases_replies: a deletion that got 404 erased replies and an unused `OFF`

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** A deleted name was deleted again. The repeat of a write that had failed in between then got `REPLY_DELETED`, and a `foreign_keys = OFF` was forgotten, so a later `DELETE` cascaded.

**Cause.** Such a deletion makes its swap, to bind its key, and that swap erased all that a real one does.

**Fix.** It erases only if the database existed. Otherwise it carries replies and settings over, as an import does.

**Test.** The script of this name.

**Cost.** None.

**Limits.** It still ends the epoch, so an open transaction that is creating the database gets `TRANSACTION_LOST`.
