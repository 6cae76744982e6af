# import_turns_on_cascades: an import did not say that its file's cascades would now fire

**Status:** fixed. **Kind:** a missing warning. **Found by** an independent tester.

**How it showed.** An application had never turned foreign keys on. After an import, its `INSERT OR REPLACE` of a parent deleted the children.

**Cause.** A stream starts with foreign keys on, as in libSQL and as documented, and that deletion is what the schema asks for. But nothing on the way from a file to Roost said so.

**Fix.** `roost import` says so if the file or dump has a key with an action, and `--json` lists those tables in `foreign_keys_cascade_to`. The manual says it beside the command.
To turn keys off for an imported database would instead break every application that relies on them, and every restore from an export.

**Test.** `tests/repro/import_turns_on_cascades.py`.

**Cost.** The command reads the file's schema once more.
