# owner_asked_in_a_handover: the clients' tests failed if they asked for a database's owner during its handover

**Status:** fixed. **Kind:** weak test. **Found by** a developer, on a loaded machine.

**How it showed.** `test_requests_come_to_go_straight_to_the_owner` failed once, and its output was not kept. With eight copies at once on four busy cores, one run in 32 raised `LookupError: direct-5 has no owner`.

**Cause.** A database that is made while its fleet is forming moves home soon afterwards. Between the release and the next claim its description rightly names no owner, and `LocalFleet.owner` took that for an error.
Every test that kills the owner of a new database had the same race, and so had an example.

By reading, there was a second way to fail. After one reply that takes 5 s, a direct client keeps away from that node for 60 s, and the test waits only 30. No run has shown that.

**Fix.** If the description names no owner, `LocalFleet.owner` asks `SELECT roost_owner()`, which waits for the handover. TypeScript's test asks the same. The test of direct requests turns the 60 s off, and keeps its 30.

**Test.** `test_a_local_fleet_finds_the_owner_of_a_database_that_was_between_two`. The first test then passed 200 runs of 200 under the same load.

**Cost.** `LocalFleet.owner` wakes a sleeping database, where it used to raise.
