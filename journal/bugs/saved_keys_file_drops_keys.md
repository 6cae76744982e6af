# saved_keys_file_drops_keys: a byte order mark locked every client out

**Status:** fixed. **Kind:** other broken promise. **Found by** an independent tester.

**How it showed.** A file of keys that was saved with a byte order mark, as UTF-16, or with an indent lost its keys, with no error.

**Cause.** The PEM parser takes any line that is not exactly a `BEGIN` for a comment.

**Fix.** `roost_host::saved` decodes the text, trims each line, and reports a block that has lost part of a mark. Signing keys, certificates and `--ca` go through it too.
`keygen` no longer appends UTF-8 to a UTF-16 file. AWS profiles are decoded likewise, a comment may follow a profile's name, and an `AWS_PROFILE` that names none is an error where its keys are needed.

**Test.** The tests of `saved.rs` and `aws_profile.rs`, and `tests/repro/saved_keys_file_drops_keys.py`.

**Cost.** A node does not start on a file with half a block, which it once passed over.
