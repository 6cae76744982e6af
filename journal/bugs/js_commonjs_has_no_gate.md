# js_commonjs_has_no_gate: in CommonJS, no run waited for its saves

**Status:** fixed. **Kind:** wrong answer. **Found by** an independent tester.

**How it showed.** Two workers that resumed one approval both paid.

**Cause.** The saver registered its callback with the ES module copy of LangChain, and the program ran the CommonJS copy.

**Fix.** The saver now [waits in LangGraph's loop](../langgraph-js-loop.md), and finds a run by its config. It wraps both copies. A run of any other copy gets `UNGUARDED_RUN` at its first read.

**Test.** `tests/repro/js_commonjs_has_no_gate.py`.

**Cost.** The first saver of a process loads LangGraph's CommonJS copy.
