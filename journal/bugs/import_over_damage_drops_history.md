# import_over_damage_drops_history: an import over a damaged database dropped its sound earlier states

**Status:** fixed. **Kind:** lost history. **Found by** an independent tester, on `f8073616`.

**How it showed.** A database had lost its newest layer. `export --bucket --txid 1` worked before the import, and afterwards said that the state was not kept.

**Cause.** A repair built its new record without the step by which an owner carries the history over.

**Fix.** Both share `NewContents::carry_history`. If commits were lost, their times are unknown, so the last sound state must not answer for them. A *gap* covers their numbers and times. It is a span that ends before it begins, which earlier releases already refuse to read. A state also no longer reads the run after its own.

**Test.** `an_import_over_damage_keeps_the_sound_states_and_has_a_time`, `a_damaged_database_is_restored_from_a_backup_and_keeps_its_sound_states`, and the script of this name.

**Cost.** The old objects stay for the retention, and until then `verify` names one that is lost.

**Limits.** Before the import, only `export --bucket` reads the earlier states. Sound commits in a log that has lost later ones are saved only by `--allow-older`.

**A test that had pinned the bug.** `damaged_cannot_be_deleted.py` wanted a damaged database's layers gone within 15 minutes of an import, which was true only because the history went with them.
It still demands that of a deletion, and in its new variant `no-history` of an import too.
