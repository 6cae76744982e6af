# update_saved_after_its_reducer: a reducer that works in place changed the update that was saved

**Status:** fixed in part. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** Updates of a, b and c were read back as a, b, b, c. Both savers had it, and `76f49bab` did not.

**Cause.** The fix of [second_update_in_python](second_update_in_python.md) saves an update only once the channels have taken it, and held the very objects that their reducers were given.

**Fix.** A copy is taken first.

**Test.** `test_an_update_is_saved_as_it_was_before_its_reducer`, and its twin in `commands.test.ts`.

**What is left.** JavaScript copies collections and plain objects, but no other instance of a class. No test shows that.
