# async_client_takes_all_descriptors: `AsyncClient` took all of a process's file descriptors

**Status:** fixed. **Kind:** broken promise (N61). **Found by** an independent tester.

**How it showed.** Three bursts of 400 writes, to three nodes, left 1,016 open.

**Cause.** aiohttp's limit counts only connections in use.

**Fix.** At the limit, an idle connection to another node is closed before a new one is made.

**Test.** `tests/repro/async_client_takes_all_descriptors.py`.

**Cost.** It relies on three private names of aiohttp's connector.
