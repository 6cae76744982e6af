# request_heads: the headers of requests that waited were charged to nobody

**Status:** fixed. **Kind:** security, crash. **Found by** the review of `b536d18`.

**How it showed.** Exports that waited for a turn each kept 130 KB of headers, for 2 KB sent.

**Cause.** Each route had to drop the head and charge for itself, and only SQL did.

**Fix.** `Handler::receive` runs for every request as soon as its head is read, and cannot wait. It checks the token, keeps the few things that the route needs, and charges the tenant, or else the connection, until the reply has been sent.

**Test.** The script, which measures the process.

**Cost.** Tokens are checked on the connection's task, so one connection's new tokens are verified one after another. An export, a deletion or a description can get 429 for want of 6 KiB.

**Attacked.** By reading each route for what it keeps while it waits. Nothing was found.
