# long_paths: the URLs of requests that waited were charged to nobody

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** 30,000 requests with URLs of 60 KB waited for their bodies.

**Cause.** The head's URL was kept for the whole request.

**Fix.** As for [request_heads](request_heads.md). Only the fleet's routes keep their query, and it is charged. A body in one piece is copied, so that it does not keep the buffer that held its head.

**Test.** The script, which measures the process.

**Cost.** One copy of a small body.

**Attacked.** By reading, with [request_heads](request_heads.md). Nothing was found.
