# salvage_left_in_doubt: a deletion of a damaged database once ended with its outcome unknown

**Status:** fixed. **Kind:** a test that failed with one draw of the simulator's dice.

**How it showed.** In seed 1 of `a_nodes_own_retry_of_a_deletion_whose_key_was_lost_ends_in_doubt`, the third node's keyless deletion got 504 after 20 s, although both seals had ended after 5.
Two builds failed so. The next passed, with no change that was aimed at this, so it is not known to be fixed.

**Likely cause, by reading.** A call that is on its way to a dead node when that node's seal begins is abandoned, and counts as in doubt, although it would have been refused.
A keyless replacement that is in doubt is never applied to a database whose keys are lost. The answer is then true, and the client can send the deletion again.

**Fix.** A node pings an owner before it sends it a keyless deletion or other replacement, and waits for the answer or for the owner's seal. So nothing goes to an owner that is frozen already.

An owner that freezes after the ping still leaves the outcome unknown, and must. It may have deleted the database, which was then made again and damaged, and the bucket would look the same.
`a_nodes_own_retry_of_a_deletion_whose_key_was_lost_ends_in_doubt` demands that 504.

**Test.** `a_keyless_deletion_whose_first_call_went_to_a_frozen_owner_is_carried_out`, in the simulator's `salvage.rs`, got the 504 before.

**Cost.** One more message between two nodes for each keyless replacement.
