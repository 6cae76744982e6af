# foreign_keys_off: a rebuild of a table deleted every child row, after a pragma that had been forgotten

**Status:** fixed. **Kind:** lost data.

**How it showed.** Python's `libsql` sent `PRAGMA foreign_keys=OFF` and closed its stream in one pipeline, and was told OK. The DROP on its next stream cascaded.

**Cause.** A setting belongs to a stream, and stock clients give each statement its own.

**Fix.** The pragma fails with `PRAGMA_WITHOUT_EFFECT` if it left foreign keys off, in autocommit, and the stream closes with no statement after it. The authorizer and the connection's flag say so, not the text. A socket may see the close only after it has answered the pragma; it then refuses the first request of the next stream that it opens.

**Test.** `foreign_keys_cannot_be_turned_off_for_a_stream_that_closes_at_once` and `a_socket_that_sees_the_close_too_late_refuses_the_next_stream` in the engine's `losses.rs`, seen to fail without the fix. `tests/clients` plays it with the JavaScript client, on both transports, and with Python's.

**Cost.** An application that sends the pragma alone, by habit, now gets an error. So does a migration that sends its statements one by one: it must send them as a script.

**Attacked.** With other tasks sharing one JavaScript client's socket, 5 of 800 rebuilds still lost their rows, since the refusal went to a bystander's stream. Now a socket refuses the pragma itself if the close comes before the answer goes, and keeps that answer back for 250 ms; none of 2,000 then lost any. A `describe` or `get_autocommit` after the pragma also made a socket forget it. `a_socket_that_sees_the_close_before_it_answers_refuses_the_pragma_itself` and `a_question_does_not_make_a_socket_forget_the_pragma` failed before. The test of the wait, in `sockets.rs`, was not run without it.

Two ways remain. Another statement may come between the pragma and the close, which cannot be told from proper use (an expected failure in `losses.rs`). And Python's `Connection.executescript` discards the refusal, as it does every error.
