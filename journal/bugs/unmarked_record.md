# unmarked_record: a first write was acknowledged before its creation marker had landed

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** The marker's write was delayed, the node died and the record was removed. The database was then served as new, though a write had
been acknowledged.

**Cause.** No reply waited for the marker.

**Fix.** `pass_gate` holds any reply that rests on a commit until the marker is known to be there. A creation writes it at once, beside the first
segment, without looking first.

**Test.** `a_birth_mark_that_its_creator_never_wrote_is_written_by_the_successor_or_the_sweep`. It used to need the acknowledgement while the marker
was held back, and now requires that there is none. The rest of it is unchanged.

**Cost.** A first commit waits for the slower of two writes, and a creation makes one read fewer. A database that fails over before its first
checkpoint waits for one read of its marker.

**What failed.** With the marker's write in its tenant's queue, a flood of creations ended with 504 where it had been refused with 429. So the write shares the
claim's turn, and is charged afterwards. The new timing also showed that a call which reached an old owner just after a handover made it read the record. It now
remembers where the database went.

**Attacked.** By reading. The successor's read of the marker cannot go, since nothing tells it whether a commit in the log was ever acknowledged. The
hint that an old owner keeps is dropped by each of its wakes, and a caller whom it misleads comes back and says so.
