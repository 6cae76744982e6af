# quiet_node_loses_transaction: a step through a node that has been quiet loses its transaction

**Status:** open. **Kind:** broken promise (N51, D16). **Found by** an independent tester, on `aa27ec44`.

**How it shows.** A step of 3 s goes through a node that has forwarded nothing to the owner for 167 s. It ends after 1.1 s with `TRANSACTION_LOST`.

**Cause.** `PeerClock` takes a tenth of its reading's age off each deadline, and only answers to calls bring readings. The call then has 1 s left, which is not yet `Late`.

**No fix has been tried.** Count a reading as none once nothing has been heard for 10 s. That costs one more trip between peers after such a pause. Go by when any reading was last heard, and not by the one that is kept, or a peer with the slowest clock would refuse every call.

**Test.** `tests/repro/quiet_node_loses_transaction.py` is expected to fail. It runs only when it is named.
