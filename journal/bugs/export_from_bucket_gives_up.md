# export_from_bucket_gives_up: a command gave up on a sound bucket after 5 s

**Status:** fixed. **Kind:** other broken promise. **Found by** the checker of history.

**How it showed.** One `export --bucket` of 225 gave up in a stall of 23 s.

**Cause.** A command waits a minute for its bucket, but only 5 s if it has had an error and no answer yet, since that suggests a wrong name or key. One 503 or one lost reply before a stall was enough.
The first run's output was not kept, so this is a cause that gives the same symptom: a proxy that failed the first request and then stalled for 12 s ended the command after 5.0 s.

**Fix.** Throttling does not count, and it takes two failures. The same export now ends well after 13 s. This holds for every command that has `--bucket`.

**Test.** `neither_throttling_nor_one_lost_reply_passes_for_a_wrong_setting`, in the cli.

**Cost.** A wrong endpoint that answers everything with 503 is reported after a minute.
