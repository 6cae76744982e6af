# backup_hangs_for_good: a backup of thousands of databases could stop for good

**Status:** fixed. **Kind:** hang. **Found by** an independent tester, before format 5 was released.

**How it showed.** With 8,000 databases awake and a quick store, up to half of the runs went silent, with every thread parked. They gave no exit code, so no alarm.

**Cause.** The survey read four parts of the catalogue ahead, and those reads were polled only while a copy's place was free. One was left holding a lock that every copy then waited for.

**Fix.** The four parts are read to their end together. The tools' other read-aheads are either collected at once or take no lock.

**Test.** The script of this name, which failed 3 times of 3 before. It is a race, so one run that holds proves little.

**Cost.** The survey waits for the slowest of each four reads.
