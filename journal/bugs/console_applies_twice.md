# console_applies_twice: the console's SQL ran twice when a connection broke

**Status:** fixed. **Kind:** wrong answer. **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Behind a TCP load balancer that lost one reply, an `INSERT` from the console added two rows, and the page said "1 row changed". A proxy's 502 after a commit was shown with no word of doubt.

**Cause.** Chromium sends a POST again by itself if a connection that it has used before closes without an answer. The console's requests had no idempotency key.

**Fix.** Each has one. Any answer but a plain refusal says that the SQL may have run. The page cannot know whether the browser has sent an earlier copy, so after `KEYS_LOST` it says to look, and stamps the keys that follow.

**Test.** In `tests/console`: "SQL applies once, though the browser sends it again when a connection breaks" and "an answer that may follow a commit says so, and a stamp that is asked for is used". Both fail without the fix.

**Cost.** A write from the console stores an idempotency record. The console sends no `Roost-Not-After`, so that a browser with a wrong clock can still use it.

**Attacked.** Eighteen kinds of SQL were sent in the console's form, once with no key, and twice with one key through two nodes: scripts, open transactions, `VACUUM`, pragmas and replies of 9 MB. The answers and the rows were the same.
The page's code was only read. If a token is refused or its tenant suspended between the browser's two copies, the page shows that refusal with no word of doubt.
