# js_failure_spreads_to_threads: one run's `Conflict` failed every later run of the process

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Runs called a tool through a queue whose timer the first run had started.

**Cause.** The timer kept the first run's asynchronous context, with its callback, for good.

**Fix.** The saver now [waits in LangGraph's loop](../langgraph-js-loop.md), and finds a run by its config. The callback that stops tools acts only for its own thread, while its run lasts.

**Test.** `tests/repro/js_failure_spreads_to_threads.py`.

**Cost.** None.
