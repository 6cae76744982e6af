# slow_pong_tells_another_task: on a slow socket a lone `BEGIN` succeeded, and another task got its refusal

**Status:** fixed. **Kind:** lost data. **Found by** the review of `f8073616`.

**How it showed.** If the close and the pong took over 500 ms, the first task went on to write in autocommit.

**Cause.** When the wait ended, the node guessed that no close was coming, and could then only refuse the socket's next stream.

**Fix.** When the wait ends, now after 10 s, the statement itself fails and its stream ends. So does a socket's shutdown end the wait.
A script that had committed before its close arrived also passed its refusal on. It now gets `OUTCOME_UNKNOWN` itself.

**Test.** `a_slow_pong_fails_the_statement_itself_and_no_other_stream` in the engine's `unkept.rs`; `a_lone_begin_fails_by_itself_however_slow_its_sockets_first_pong_is` on a real node.

**Cost.** A client that ignores pings, against RFC 6455, cannot open a stream with a lone `BEGIN`, setting or TEMP table. It can send that as a batch, or with a statement behind it, whose arrival ends the wait. `socket_behind_begin.py` had such a client, which now answers pings.

**What failed.** For their sake, the statement at first succeeded after 500 ms on a socket that had never answered a ping. If a close then came, all later streams of the socket were refused.
The error came a statement late, and a program that had opened a new socket missed it. A client that ignores pings cannot be told from a slow one, so the exception is gone.
