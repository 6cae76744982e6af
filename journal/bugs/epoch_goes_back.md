# epoch_goes_back: a database that was restored twice could get a lower epoch and txid

**Status:** fixed. **Kind:** wrong answer. **Found by** an attack on the fix of [damaged_cannot_be_deleted](damaged_cannot_be_deleted.md).

**How it showed.** A database's record was lost and its backup imported. When that happened again on a node whose wall clock was behind, `epoch` and `txid` went back.

**Cause.** Where the last values are lost, the new ones came from the wall clock alone.

**Fix.** The creation marker keeps the epoch of the latest such jump, and is swapped before the record is. The next jump is at least 2^30 epochs, and a thousand
times as many transactions, past both that and the record. The clock decides only if it is ahead.

That left a second case. With the marker unreadable too, only the clock was left, and a second jump is twelve days ahead of it. So they went back even with every clock right.
Now each jump is also the name of an empty object under `jumps/`, which is written before the record too, and found by a listing.

**Test.** `epoch_and_txid_never_go_back_whatever_the_clocks_say` and `epoch_and_txid_do_not_go_back_when_the_marker_is_lost_with_the_record`, each seen to fail without its fix.

**Cost.** Format: a marker may have a body, and there is one more prefix, which earlier builds leave alone. A read, a listing and two writes for each such replacement.

**Attacked.** Three restores in a row under a jumping clock held while the marker's requests stalled, landed late, or came back cut or garbled. If the record is lost and a cache also serves a bad copy
of the marker, or the bucket denies it, the marker counts as lost too, and `epoch` or `txid` went back. That is the second case above.
The names under `jumps/` were attacked by reading, and with real nodes of the earlier build, which served and verified such a database. Nothing was found.
