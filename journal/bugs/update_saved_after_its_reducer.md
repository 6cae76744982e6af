# update_saved_after_its_reducer: a reducer that works in place changed the update that was saved

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the savers' fixes.

**How it showed.** Updates of a, b and c were read back as a, b, b, c. Both savers had it, and `76f49bab` did not.

**Cause.** The fix of [second_update_in_python](second_update_in_python.md) saves an update only once the channels have taken it, and held the very objects that their reducers were given.

**Fix.** A copy is taken first.

**Test.** `test_an_update_is_saved_as_it_was_before_its_reducer`, and its twin in `commands.test.ts`.

**Second fix.** JavaScript cannot copy an instance of a class, which may have private fields. So its saver is now given the update before any reducer runs, as LangGraph's own is, and serializes it at once.
Only the request waits until the channels have taken the update, and it is dropped if they refuse. A `Buffer` is now copied too. "so is an instance of a class" and "so is a Buffer" in `commands.test.ts` failed before.

To give the saver a copy that had been through the serializer was ruled out by reading: a subclass that encodes its own classes in `putWrites` would have got plain objects.

**Cost.** A subclass or a wrapper sees the call for an update that is then refused, as it does under LangGraph alone. One that awaits before it passes a call on, or a serializer that does, sees an instance as it is by then.
That is so for every write in LangGraph.js, with any saver.
