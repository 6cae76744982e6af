# unlike_messages_pass_for_equal: a "yes" reaches a question whose message has changed

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester, attacking the fix of [unlike_values_pass_for_equal](unlike_values_pass_for_equal.md).

**How it showed.** A node asks about a `ToolMessage` whose `artifact` says 10 euros. When it is answered the artifact says 90,000, and it takes the "yes". So it does if the `status` has changed, or in Python if a `RemoveMessage` names another message.
A task that is given such messages gets the first one's result.

**Cause.** Both digests take a fixed list of a message's fields. They also miss a `ChatMessage`'s role, an error's own fields, and the id of a stored message that a question shows.

**Fix.** Python counts every field of a message but its id and its model's metadata, and a removal's id too. JavaScript counts the same fields of LangChain's own classes. As the manual says, a message's id does not count, since LangGraph makes ids anew. An error counts by what its serializer saves of it.

**Test.** `tests/repro/unlike_messages_pass_for_equal.py`, and with `js`. The control adds a plain field that differs too.
