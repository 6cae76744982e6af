# labelled_keys_file_stops_node: a label in the file of keys stopped an upgraded node

**Status:** fixed. **Kind:** broken promise. **Found by** an independent tester.

**How it showed.** A node did not start with `BACKEND KEY` on a line above a key, though `f8073616` does.

**Cause.** The check for misspelt PEM marks looked for `END` anywhere in a line.

**Fix.** `BEGIN` or `END` must be a whole word, and the first of the line or the first after dashes.

**Test.** `tests/repro/labelled_keys_file_stops_node.py`, and `a_file_as_people_save_it_gives_the_same_blocks`.

**Cost.** None.

**What is left.** A certificate among the keys, which `f8073616` ignores, is refused with its line number. So is a label such as `END USER KEY`, unless it has a `#`.
