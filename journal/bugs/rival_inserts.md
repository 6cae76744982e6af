# rival_inserts: large requests refused each other, so that none ran

**Status:** fixed. **Kind:** refusal. **Found by** an independent tester.

**How it showed.** Eight inserts of 16 MB at once, on two nodes of 1,024 MiB, all got 429, in six rounds of six.

**Cause.** Each needs more than its database's part, which it could have only while all other requests held under a 32nd of the ledger. One rival's body is more than that.

**Fix.** A large request may pass its database's part if the others could still double. Of those that are refused for their rivals, the largest waits while the rest give up their memory.

**Test.** `tests/repro/rival_inserts.py`: four to six of the eight run if each has its own database, and one if they share it. `of_large_requests_that_grow_together_the_largest_waits_and_the_others_are_refused`, in `protocol`.

**Cost.** One request on a node may hold its memory, and its writer's turn, for 2 s before it is refused.
