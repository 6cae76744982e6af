# failover_waits_for_dns: a failover stops while names cannot be looked up

**Status:** open. **Kind:** broken promise (P5). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** A node is killed while each look-up takes 5 s, for 45 s. All 300 databases wait for up to 49 s, those of the living nodes too.

**Cause.** Each new connection to the bucket looks its name up, within the 3 s that it has to connect, and no address is kept. The nodes made 475 look-ups.

**No fix has been tried.** Keep the last addresses, and refresh them beside the connections.

**Test.** `tests/repro/failover_waits_for_dns.py` is expected to fail. It runs only when it is named.
