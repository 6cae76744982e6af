# refused_update_applies: a LangGraph update that raised `Conflict` was applied

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the clients and connectors.

**How it showed.** Two parallel nodes waited at interrupts. One worker approved the second by `update_state`, while another answered the first. The update raised `Conflict`, yet the state showed its approval, and the user's later rejection was dropped.

**Cause.** LangGraph saves an update's writes as those of the pending task, and then its checkpoint. Only the second request was refused.

**Fix.** Within an update, the saver holds those writes back and sends them in the checkpoint's transaction. A run that one of the graph's routers begins is no part of the update.

**Test.** `test_an_update_that_is_refused_leaves_nothing`, and `test_a_run_that_an_updates_router_begins_is_saved_by_itself` for what must not be held, in `clients/python/tests/test_langgraph_rivals.py`.

**Cost.** An update's writes and its checkpoint must fit in one request. It saves a round trip.

**What failed.** Nothing. Checking in `put_writes` was not tried, since it leaves the time between the two requests.
