# sixteenth_message_wedges_thread: a large thread took no sixteenth message

**Status:** fixed. **Kind:** broken promise (D92). **Found by** an independent tester.

**How it showed.** Every turn failed with `SQLITE_TOOBIG` once a list of over 16 MiB had 15 items.

**Cause.** MessagePack's header grows at 16 items, so the body moved and shared nothing. It was then sent as one value.

**Fix.** The head grows with the header. In both savers a value is stored in pieces of 1 MiB, as is a write of over 15 MiB, and a save of over 16 MiB is one transaction of several requests.

**Test.** `tests/repro/sixteenth_message_wedges_thread.py`. Each saver has a test of one value of 50 MB.

**Cost.** A save is still one transaction, so at most 64 MiB. An update stores its value twice in one. Earlier savers cannot read a write that is in pieces.
