# trials_fill_the_link: a node on a narrow link filled it with its own trials, and gave up its databases

**Status:** fixed. **Kind:** other promise. **Found by** an attack on the fix of [route_drops_over_2mb](route_drops_over_2mb.md).

**How it showed.** In the simulator every node had a sound link of 3 MB/s, and one made two commits of 12 MB. It found itself unwell, and was sealed. Trials of
[full size](route_drops_over_2mb.md) spread that to links of 1 MB/s, where they were 1.7 GB of the 2 GB that were sent.

**Cause.** Once one round has gone against a node, it makes a trial every half second, whatever the size. They failed each other on its link, while each of its peers had few
to make, and passed.

**Fix.** A trial follows the last no sooner than the link has lately carried so many bytes.

**Test.** `a_node_whose_link_is_only_narrow_does_not_convict_itself_with_trials`. It fails without the fix.

**Cost.** A route that swallows large writes is found out later if its link had been slow as well. Each of the ten rounds takes the time of a trial's bytes, where that is over half a second.

**Attacked.** That cost was measured, and passes 20 s on a link of 1 MB/s: see [narrow_link_swallows](narrow_link_swallows.md).
