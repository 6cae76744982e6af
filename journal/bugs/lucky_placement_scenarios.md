# lucky_placement_scenarios: two of the simulator's scenarios passed only by the luck of their three seeds

**Status:** fixed. **Kind:** weak test. **Found by** a failure of the tests themselves.

**How it showed.** A change of timing made `homes_outlast_a_restart_of_either_node_and_of_the_whole_fleet` and `a_busy_database_moves_in_a_few_round_trips_and_its_next_owner_reads_nothing_afterwards` fail. At `b536d18`, before that change, they fail on 13 and 5 seeds of 100.

**Cause.** In the first, a hot database whose node was away could fall beside another hot one, and was then rightly given a new home. The second forbade every node to read the record, though the former owner must when a request reaches it just after the release.

**Fix.** The first gives that database an idle node to fall on, and keeps every assertion. The second allows one read of the record, by the former owner alone.

**Test.** Both pass on 100 seeds. With a node that never reads the stored homes, the first fails on each of four seeds, as it did in its old form.

**Cost.** None.
