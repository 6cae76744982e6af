# js_refused_update_applies: a refused `updateState` left its writes

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Another worker resumed between an update's two requests. The update threw `Conflict`, but its writes had been taken for the paused node's result.

**Cause.** LangGraph saves a step's writes, and then its checkpoint.

**Fix.** The writes wait, and go in the checkpoint's transaction, as in Python.

**Test.** The table's "an update of two steps", which demands that a refused step changes nothing.

**Cost.** None; it saves a request.
