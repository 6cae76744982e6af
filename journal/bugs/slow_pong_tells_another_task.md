# slow_pong_tells_another_task: on a slow socket a lone `BEGIN` succeeded, and another task got its refusal

**Status:** fixed, but for a socket's very first pong. **Kind:** lost data. **Found by** the review of `f8073616`.

**How it showed.** If the close and the pong took over 500 ms, the first task went on to write in autocommit.

**Cause.** When the wait ended, the node guessed that no close was coming, and could then only refuse the socket's next stream.

**Fix.** When the wait ends, now after 10 s, the statement itself fails and its stream ends. So does a socket's shutdown end the wait.
A script that had committed before its close arrived also passed its refusal on. It now gets `OUTCOME_UNKNOWN` itself.

Failing the statement for every client was tried first. It stopped `socket_behind_begin.py`, whose client answers no ping at all. So on a socket that has never answered one, the statement still succeeds,
and if a close then follows, every later stream of that socket is refused. No task can write on that socket in the wrong belief, but the error comes a statement late, and a program that opens a new socket in between misses it.

**Test.** `a_slow_pong_fails_the_statement_itself_and_no_other_stream` and `a_client_that_answers_no_ping_runs_nothing_more_once_it_has_been_misled` in the engine's `unkept.rs`; `the_answer_to_a_lone_begin_waits_for_a_close_that_is_on_its_way` on a real node.

**Cost.** A client that ignores pings must end a lone `BEGIN` with `ROLLBACK`.

**What the fix broke.** At first such a client also waited 10 s. A transaction that a writer waits for is lost after 5 idle seconds, so the check of the promises saw 40 calm transactions lost with no fault.
A socket that has answered no ping now waits 500 ms again. `the_calm_are_not_refused` shows it.
