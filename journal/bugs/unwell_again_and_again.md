# unwell_again_and_again: a node whose route is slow only under load gives up and rejoins without end

**Status:** open. **Kind:** broken promise (P5). **Found by** a run of an earlier build on 24 machines.

**How it showed.** Three nodes each gave up ten terms or more in ten minutes. Those machines were also short of CPU, so the harm that this did alone is not known.

**Cause.** A node that wants to join is tested while it has no load, so it passes. It then takes all its databases back. By reading, `Server::hold_terms` still does so.

**Fix, in [relapses.patch](../relapses.patch) and not applied.** From the third term that it gives up in a row, a node stays out for 15 s, doubling up to four minutes, unless the fleet needs it.
The patch has not been run on today's code. Its cost is that a node whose fault has ended stays out too, which fault tests that wait for a node to return would notice.

**Test.** The patch has two scenarios. None is in the tree.
