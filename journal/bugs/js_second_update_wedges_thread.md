# js_second_update_wedges_thread: a second answer that set the same field failed, and was saved

**Status:** fixed, and never released. **Kind:** broken promise. **Found by** a developer, trying the fix of js_second_update_not_saved.

**How it showed.** A node asked twice, and both answers had an update of `amount`. The second run threw `InvalidUpdateError`.

**Cause.** That fix kept every earlier update among the step's writes, but a field with no reducer takes one value in a step.

**Fix.** An update of such a field, or an `Overwrite`, replaces the earlier ones of that field.

**Test.** "of two answers that set a whole value, the later counts", in `commands.test.ts`.

**Cost.** None.
