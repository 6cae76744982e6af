# probe_believes_one_read: one bad read made a node say that its bucket had no conditional writes

**Status:** fixed. **Kind:** wrong answer. **Found by** a tester of the promises, and traced by a tester of the nodes.

**How it showed.** Behind a proxy that sent each write twice, the probe's one read was garbled, or said "no such key". The node refused to start, and blamed the store.

**Cause.** When no writer of a race is told that it won, the probe reads the key to see whether one did. It believed that one reply, whose bytes have no checksum.

**Fix.** It reads three times before it says that nobody won. A verdict of several winners needs no read, and is as it was.

**Test.** `one_bad_read_does_not_condemn_a_store` in the host's `probe.rs`, which failed before.

**Cost.** A store that lets nobody win is refused 0.6 s and two reads later.

**What failed.** Nothing.
