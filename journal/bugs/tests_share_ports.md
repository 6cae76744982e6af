# tests_share_ports: two tests of quarantine failed together, once

**Status:** fixed. **Kind:** a test that fails now and then. **Found by** a failure of the tests themselves.

**How it showed.** In the same second, each was told that its SQL had crashed several nodes.

**Cause.** One of them sends its poison to each node in turn, those that have ended too, and the port of an ended node is free for any other test's. That
explains both failures, but was found by reading and has not been made to happen again.

**Fix.** `insist` asks only nodes whose processes are running.

**Test.** The tests themselves, whose assertions are unchanged.

**Cost.** None.

**Attacked.** By reading. No assertion is weaker. A node can still end between the look and the request, but its port would have to be taken in that moment.
