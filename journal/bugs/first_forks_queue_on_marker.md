# first_forks_queue_on_marker: a burst of a template's first forks was mostly refused

**Status:** fixed. **Kind:** hang. **Found by** an independent tester.

**How it showed.** On a store that takes one write a second to a key, up to 80 of 90 simultaneous forks got 503 after 20 s. The [lender's marker](../lenders-marker.md) brought this to templates that an earlier release had already forked.

**Cause.** Each fork found its parent's markers unwritten, and repeated its own write until the store answered that very write. So one fork passed each second.

**Fix.** While its writes are unanswered, `note_lending` reads both markers again each second, and goes on once they are there.

**Test.** The script of this name.

**Cost.** Two reads a second for each fork that waits so.
