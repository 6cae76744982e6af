# cold_start_violations_unread: two runs had violations that nobody read

**Status:** fixed, as far as it can be: those two runs' records were not kept. **Kind:** a possible loss, of which none was found. **Found by** a review of the journal.

**How it showed.** Two runs of `cold-start` had 103 and 899 violations, which were presumed to be late answers.

**Cause.** The summary's last line gave only the total, and `violations.txt` had ten of each rule.

**Fix.** Wherever the lab shows the total it counts by rule, and that file has every database's first breach of each. Three new runs of `05a408a2`, on 16 cores that were shared with much else:

| run | requests answered | violations of P5 | of P1 to P4 | unanswered |
|---|---|---|---|---|
| half of `cold-start-larkspire` | 228,320 | 621 | 0 | 0 |
| all of it, with a load average of up to 150 on 32 cores | 413,020 | 5,926 | 0 | 20,637 |
| `cold-start`, also starved | 453,967 | 5,428 | 0 | 462 |

Every database was read back from empty disks. The last two runs say nothing of time, except that a fleet with no CPU to spare does not recover.

**Test.** `an_acknowledged_write_whose_place_was_taken_fails`, in the lab, checks the line.

**Cost.** None.
