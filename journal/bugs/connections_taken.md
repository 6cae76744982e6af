# connections_taken: a stranger took all of a node's connections

**Status:** fixed. **Kind:** security, hang.

**How it showed.** Beside 8,212 silent connections, a write got no answer.

**Cause.** The listener waited for a free place, and idle connections lasted for up to three minutes.

**Fix.** A node keeps a place free by cutting the connections of whoever has most. Strangers are one holder, who counts eight times and loses its oldest first. A tenant loses its idle ones first.

**Test.** `places_are_taken_from_the_oldest_stranger_and_then_from_the_largest_tenants_idle`. The Rust test is of new code, so only the script was seen to fail without the fix.

**Cost.** A tenant that alone fills a node with busy connections now has its oldest cut, with their requests in doubt, where its newest used to wait.
