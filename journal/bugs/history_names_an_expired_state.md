# history_names_an_expired_state: `roost history` could name as the oldest a state that then got 410

**Status:** fixed. **Kind:** wrong answer. **Found by** reading.

**How it showed.** A span's archive had expired, and the span was still named until a visitor dropped it.

**Cause.** Only spans that are in the record were looked at, and a checkpoint moves closed ones to an object.

**Fix.** `HistoryReader::narrow` reads manifests from the oldest on, until it meets a span that has a state.

**Test.** `the_oldest_state_that_is_named_can_be_read_though_its_span_has_left_the_record`.

**Cost.** Asking how far back a history goes takes a read of the record, and usually one of a manifest.
