# slow_copy_outlasts_refusal: a fork that was still writing its layers applied after another copy's refusal had expired

**Status:** fixed. **Kind:** wrong answer; lost data for an import. **Found by** [an attack on keys, tokens and clients](../attack-on-keys-tokens-and-clients.md).

**How it showed.** In the simulator, on a bucket that stalled on and off, one copy of a fork took eleven minutes. A second got 409 at its start. The target was then deleted, and the first copy applied.

**Cause.** [The watch on a key](import_outlasts_key.md) covered only an import's upload and check. Writing layers was thought safe, since another copy that applies ends their epoch. One that is refused does not.

**Fix.** While it writes layers, a keyed import or fork asks the owner each minute whether its request has been settled, and if so ends with that answer.

**Test.** `nor_does_one_that_is_still_writing_its_layers_when_the_refusal_expires`, in the simulator's `repeats.rs`. It fails without the fix.

**Cost.** One more call a minute for such a transfer. It ends with 504 if the owner gives no answer for eight minutes.

**Attacked.** By a slow import whose other copy a quota had refused (`nor_does_such_a_copy_of_an_import_erase_a_later_write`). It holds, and without the fix it erases a later write. The probe's other answers, a new try after a move and the deletion of abandoned layers were only read.
