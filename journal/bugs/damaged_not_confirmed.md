# damaged_not_confirmed: on a terminal, `import` and `delete` refused a damaged database, and with `--json` asked nothing

**Status:** fixed. **Kind:** broken promise, lost data. **Found by** a tester of the operator's tools.

**How it showed.** With a database's record missing, both commands exited 7 without sending their request, unless given `--yes`. With `--json`, `delete` did not ask at all.

**Cause.** To word its question, a command asks for the database's size, and it passed that request's error on. And JSON was taken to mean that nobody is there.

**Fix.** It asks about a damaged database as such, and asks on a terminal whatever the form of its output.

**Test.** `the_operator_is_asked_about_a_damaged_database_too`, in the cli's `files/mod.rs`. No test here has a terminal, so only the tester's script shows the second half.

**Cost.** A script that is run from a terminal with `--json` now needs `--yes`, as others do.

**What failed.** Nothing.
