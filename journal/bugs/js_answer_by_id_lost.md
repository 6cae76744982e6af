# js_answer_by_id_lost: an approval by interrupt id did not outlive its worker

**Status:** fixed. **Kind:** broken promise (N68). **Found by** an independent tester.

**How it showed.** The worker died in the approved node, and the thread asked again.

**Cause.** LangGraph.js gives such an answer only to the run that brings it.

**Fix.** `answers.ts` keeps it beside the task's own answers, as Python does.

**Test.** `tests/repro/js_answer_by_id_lost.py`. The table of cases, `clients/saver-cases.json`, tries the kind before each save, in both languages.

**Cost.** One more save, beside LangGraph's own, before the node starts.
