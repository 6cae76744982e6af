# audit_missed_outages: the short audit's check of P5 could not fail, and its forgery hid that

**Status:** fixed. **Kind:** weak test. **Found by** the review of `b536d18`.

**How it showed.** With every call to one database refused in a real record, an outage of 56 s, `databases_come_back_soon` found nothing.

**Cause.** A fault on any node started the 20 s again, and the short run's faults were under 15 s apart. None lasted 20 s either, so a fault's end could stand in for a failover. The forgery passed only because it deleted the later faults from the record.

**Fix.** Only a fault on a node that was seen to own the database, just before, during or just after the gap, starts the clock again. A successor that is struck before anyone sees it gives no more time, which errs on the strict side. A database whose owner nobody asks for, as in some of the gray audit's chores, still gets more time from any fault. The short run now has a freeze of 22 s.

**Test.** Two forgeries, which leave the faults in. `an_outage_of_21_s_hides_behind_another_nodes_fault` is missed when the old rule is put back. Of the gray and overload scenes, only those that `scripts/test` plays were run with the new rule.

**Cost.** The short audit takes 26 s longer.

**Attacked.** By reading: the faults that start the clock again are a subset of those that did, so the check is only stricter.
