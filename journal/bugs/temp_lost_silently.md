# temp_lost_silently: a stream lost its TEMP tables untold, and its DELETE emptied a permanent one

**Status:** fixed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** A stream that lost its connection inside a transaction heard only of the transaction. Outside one, the news was used up by a request with no statement.

**Cause.** One status stood for both losses, and lasted for one request.

**Fix.** The baton says whether the client believes that it has TEMP objects, apart from what it holds. That stays until a statement or a `describe` has failed with `STREAM_EXPIRED`. A ROLLBACK does not count, since clients ignore its errors. A lost transaction is ended first, and meanwhile only its ending can be described.

**Test.** `the_loss_of_temp_objects_is_kept_until_a_statement_is_told` and `temp_objects_that_go_with_a_failed_transaction_are_missed_too` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** A byte in the baton. A stream whose TEMP objects were all dropped, or made in the lost transaction, is told all the same.

**Attacked.** By reading, by the differential test on 2,500 seeds, and with a script that ends a lost transaction. Nothing ran before the news.

A second attack found [temp_outlives_its_loss](temp_outlives_its_loss.md). With that mended, three real nodes played 60 cases, and no statement ran before the news: a transaction, a savepoint or TEMP objects,
over pipelines, cursors, a socket and its cursors, lost to an import, a drain or a kill.
