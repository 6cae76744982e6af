# nested_lease_drops_fence: a second fence silently replaced a handle's first

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** A worker held one lease, and took a second through its fenced handle. It was paused until another had the first lease. Its write through the inner handle then committed over the other's.

**Cause.** A request bears one fence, and both clients kept only the last that they were given.

**Fix.** A fenced handle refuses another fence, and a block for another lease before that is taken.

**Test.** `test_a_fenced_handle_takes_no_second_fence`, and its twin in `client.test.ts`.

**Cost.** None. To guard one write with two leases would need a change of the protocol.
