# socket_behind_begin: on a WebSocket, statements behind a `STREAM_EXPIRED` ran before the client could read it

**Status:** fixed. **Kind:** lost data, wrong answer. **Found by** the review of `b536d18`.

**How it showed.** A client sent a whole transaction at once after its owner had gone. The first call, with the BEGIN, was refused. The rest ran in autocommit, on the permanent tables.

**Cause.** The refusal lasted for one pipeline, and a socket cuts its requests into pipelines wherever it happens to.

**Fix.** A pipeline that is halted says so in its reply (`Notice::Halted`), and the socket then ends the stream. The owner says it, so that the socket need not search batches and cursors for a code. Giving no baton would have ended the stream too, but over HTTP a client may then open another and so lose its settings.

**Test.** `a_socket_runs_nothing_behind_the_loss_of_temp_objects` in the engine's `losses.rs`, seen to fail without the fix.

**Cost.** Such replies have a field, `notice`, that Hrana does not. On a socket the client needs a new stream.

**Attacked.** JavaScript's Hrana client was given both notices, in versions 2 and 3 and on both transports, and took no offence. The suites of the JavaScript client, Drizzle and Python's `libsql` pass.
