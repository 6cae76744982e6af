# copy_outlives_key: a copy that a proxy holds back for over ten minutes applies again

**Status:** fixed for dated requests; [closed as a limit](../../docs/guarantees.md#what-everything-assumes) for the rest, with the proof below. **Kind:** lost data. **Found by** someone who showed it in the simulator; it is not recorded who.

**How it showed.** In the simulator, an `INSERT` that is delivered again after 640 s inserts again. A `DELETE` would erase later rows.

**Cause.** Records expire, and nothing in a request told its age.

**Fix.** A request may bear `Roost-Not-After`, and a node refuses it with 412 if it arrives later by the node's wall clock. The Python client and the commands name the time 8 minutes after the first copy.
A client that gets the 412 while it still waits has a wrong clock, or the node has, so it goes on without the header. No clock can therefore stop a request.

**Test.** `a_command_dates_each_copy_so_that_none_outlives_its_key` and `test_a_copy_that_has_outlived_its_key_is_refused_and_a_slow_clock_stops_no_call`.
The simulator's `an_undated_copy_that_is_held_back_for_over_ten_minutes_applies_nothing` is expected to fail.

**Cost.** Protocol: one header. A client whose clock is over 8 minutes slow sends each request twice.

**What is left.** Without a date, a late copy is byte for byte a new request. Only keeping every key for ever could tell them apart, which is 16 bytes for each write, or 55 GB a day at 40,000 writes a second.
The date helps only if the client's clock is under a minute ahead of the node's, and under 8 minutes behind.

**Attacked.** An import that arrived in time and then took minutes applied again: see [import_outlasts_key](import_outlasts_key.md).
And the date made the Python client fail any import that a buffering proxy took over 8 minutes to pass on. With no copy in doubt, it now sends that again undated, as the command does
(`test_an_import_that_a_proxy_has_taken_long_to_pass_on_is_sent_again_without_its_date`, which failed before). On real nodes, malformed dates got 400, and the released build ignored the header.
By reading, both clients call a 412 unknown after an attempt in doubt, and a copy is dated only where it enters the fleet.

**Why no fix is possible.** Take a node that is sent an undated `INSERT` under the key K, long after its database last saw any key. In one history K was used before, and the request must apply nothing. In another it was not, and it must apply.
The request is the same, and so is its connection, since a proxy opens those as it likes. So the stored state must differ, for every set of keys that clients may have chosen, and it must then grow without bound, against the rule that
every cache has one. Any bounded summary, such as a Bloom filter, either forgets a key or comes to refuse new writes. A longer memory only moves the limit. Refusing undated writes would refuse every stock client,
and a time read out of the key would trust a clock that the client never offered. Someone who had not written the first argument checked it, and added the last three points.

**The proof, checked again.** It stands, given that what is kept for a database must be bounded. It does not show more than that: keeping every key for ever would work, at the price that is named above.

**A client whose clock is ahead** is the same case. If it is ahead by some time, a copy that is held for that long bears just the date that a new request from a right clock would. The node could only refuse the first copy, whose date is too far off.
That would stop today's callers that name a distant time, or whose clocks are fast, and has not been built.

## Dates that need no right clock

- A node refuses a keyed request whose date is over ten minutes off, since that date prevents nothing. It uses the code `TOO_LATE`, which clients of every release answer by mending their dates.
- That alone is not enough. A duplicate of the refused copy could be held until its date looked right. So the Python and TypeScript clients ask `GET /health` for the time before their first call that can change anything, and count from there on a steady clock.
- The owner checks the date too, once it has found no record, for a node that was frozen with its clocks after it took the request. It refuses only if its own clock and the store's agree, so no single wrong clock stops a request.
  See `an_owner_refuses_a_copy_that_a_frozen_node_has_kept_past_its_date`.

The header stays optional, so the proof above is what is left for a key with no date. A proxy's duplicate of a request with no key at all is, byte for byte, a second request.
