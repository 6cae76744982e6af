# lost_record_takes_the_key: the loss of a record puts the database's other objects out of reach

**Status:** open; it needs a new format. **Kind:** broken promise. **Found by** the review of `f8073616`, among the limits that the manual admitted.

**How it shows.** A record is removed or damaged. The database answers `DAMAGED`, and not even `export --bucket --allow-older` reads its layers, its history or the commits in its owner's log.

**Cause.** In format 4 all of those are encrypted under secrets that only the record holds. That is what lets one swap erase a database wherever its bytes lie.

**Why no fix is possible in this format.** The secrets are 256 random bits, and the fleet's prefix has no second copy of them. Whatever read those objects without the record could also read those of a deleted database, which a deletion promises that nothing can.

**What a new format could do.** Keep a spare of the record under a second key, written after each checkpoint, and after the claim that draws a key. The key alone would not do: a record also holds the newest pages, and says which layers make up the state.
A deletion would have to replace the spare before it is acknowledged, and a sweep would have to do so for an owner that died in between. A spare can lag, so only `--allow-older` could read it. It would double the writes and bytes of records.

**Test.** `the_commits_in_a_log_can_be_saved_without_their_databases_record`, which is expected to fail.

**Until then.** `roost backup` is that second copy.
