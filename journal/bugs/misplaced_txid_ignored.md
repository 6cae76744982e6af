# misplaced_txid_ignored: a condition in the wrong place was ignored

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** `DELETE /db/NAME?txid=N` deleted a database that had been written since N. `POST /db/NAME/fork?txid=N` forked the latest state. A step on the condition `not ok 5` ran in a batch of one step.

**Cause.** Each route took what it wanted from a request, and nothing looked at the rest.

**Fix.** Each route declares its parameters and headers (`api/src/authorize/parts.rs`) and whether it takes a body. The rest, and any repeat, gets 400.
A batch's conditions may name only earlier steps. A step takes no unknown field, and `condition` is refused wherever else it stands.

**Test.** `tests/repro/misplaced_txid_ignored.py`, and in `bad_input.rs` `a_parameter_header_or_body_that_would_not_be_heeded_is_refused` and `a_statement_never_runs_without_the_condition_that_it_was_given`.

**Cost.** A request with a stray parameter now fails. One that defeats a cache must be named `_`: no rule can tell any other name from a misspelt `after_txid`.

**What failed.** At first `DELETE /revocations/ID` took no body. But every release's `roost token reinstate` sends the revocation's. Nor can all of Hrana refuse unknown fields, since stock clients send some.
