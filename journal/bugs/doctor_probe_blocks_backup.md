# doctor_probe_blocks_backup: `roost doctor` leaves objects behind if writes land late

**Status:** open. **Kind:** broken promise (D111). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** With one write in fifty failing and landing later, `doctor` left 59 objects. They no longer stop a backup to that prefix, as they did on `aa27ec44`.

**Cause.** A probe whose write failed can land after its deletion, and no later run removes another's probes.

**No fix has been tried.** A run could delete the probes that are over an hour old.

**Test.** `tests/repro/doctor_probe_blocks_backup.py` is expected to fail. It runs only when it is named.
