# bad_keys_file_keeps_old_keys: a removed key stayed in force

**Status:** fixed. **Kind:** security. **Found by** a review of the limits that the manual admitted.

**How it showed.** If the file was deleted, or the edit that removed a stolen key broke another, the node kept every key and only logged an error.

**Cause.** It was a choice, to keep clients working through a bad edit.

**Fix.** From a file that cannot be used, the node adds no key, and keeps only those that are still whole in it. The cause is in the log, and in each 401 that follows from it.

**Test.** The test of rotation in `tokens.rs`.

**Cost.** A file that is missing for a second stops all tokens at that node, and writes to the databases that it owns, until it is back.
