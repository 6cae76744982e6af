# strangers_take_the_cpu: attempts with no token take CPU from all tenants

**Status:** open. **Kind:** one client harms all (P6). **Found by** someone who worked on Roost; it is not recorded who.

**How it showed.** Some 50,000 attempts a second with no token take a whole thread.

**Cause.** Reading a request is charged to nobody, and an address has no quota.

**Test.** None. It shows only as a share of a real core, under a flood that needs cores of its own, so a test would pass or fail with the machine's load. The simulator has no HTTP, and so no such cost.
