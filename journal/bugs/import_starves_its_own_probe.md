# import_starves_its_own_probe: a long check that holds much memory ends its own keyed import

**Status:** open. **Kind:** needless refusal. **Found by** an independent tester. `f8073616` and `0629eded` have it too.

**How it shows.** On an idle node of 512 MiB, SQL builds an index whose entries each take a second and 60 MB. A keyed import of its export gets a 504 after 110 s, and `roost import` exits 6. Nothing is lost, and an import with no key succeeds.

**Cause.** The check holds the database's share of memory, so every request for that name gets 429. By reading, so does the import's own probe, which `watch_key` in `node/src/transfers/mod.rs` retries until `FIRST_ANSWER_WITHIN` ends the import.

**No fix has been tried.**

**Test.** `tests/repro/import_starves_its_own_probe.py` is expected to fail.
