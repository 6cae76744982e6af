# overwrite_sum_keeps_its_wrapper: an addition after an `Overwrite` stored a corrupt value

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the fix of [js_update_after_overwrite_is_dropped](js_update_after_overwrite_is_dropped.md), which caused it. It was never released.

**How it showed.** A Python field of type `dict | None` was overwritten and then added to, and held `{"__overwrite__": ...}` as data. In both languages, a message that was so added with no id got another at the next `Command`.

**Cause.** The sum began from an empty channel, and Python's takes its first write as it is. And LangGraph gives no ids to the messages of an update that is kept aside.

**Fix.** The sum begins from the value inside the `Overwrite`. Messages get their ids first.

**Test.** `test_so_do_those_to_a_field_that_has_no_empty_value`, and "a message that is added after an overwrite keeps its id" in `commands.test.ts`.

**Cost.** Python uses one more of LangGraph's private functions.
