# end_of_a_transaction: later statements joined a transaction whose COMMIT or ROLLBACK had failed

**Status:** fixed, but for a lost request that no node sees in time. **Kind:** lost data. **Found by** the review of `aa27ec44`.

**How it showed.** A rate quota, one lost reply, or the restart of a node that was not the owner was enough.

| script | what happened |
|---|---|
| `refused_rollback_loses_later_writes` | With npm's `libsql`, three plain writes succeeded after a failed transaction, and none was stored. |
| `refused_rollback_commits_half` | With Python's, a transfer that was tried again debited twice and credited once. |
| `refused_commit_applies_later` | With SQLAlchemy, the pool's next user applied a commit that had raised. |
| `lost_commit_reply_wedges_connection` | After a lost reply to a `COMMIT`, the connection could neither roll back nor read. |

**Cause.** All of these wrap libSQL's Rust client. Its source shows that it takes a new baton, and a new belief about autocommit, only from a 200. After anything else it goes on with what it had.
The JavaScript client ends its stream at any such failure, and on a WebSocket the node does, so those were safe. Over HTTP the owner kept the transaction open.

**Fix.** One rule: once a client has tried to end a transaction, or may have, that transaction takes no other statement. The fleet can learn of the try in four ways.

1. *The request is refused,* by whatever stage or node. The node that took it (its *door*) tells of the refusal in a 200, which takes a `ROLLBACK`'s baton away and puts a mark on any other (`hrana/src/ending.rs`).
   The owner drops a transaction whose baton comes back marked. The door needs no token and no owner for this, so no refusal can prevent it. A lone `COMMIT` sheds its mark, so it can be sent again.
2. *It comes with a used baton,* after a lost reply. The owner drops the transaction (`Request::abandons`). If that had committed, the door still lets the `ROLLBACK` succeed, as Python's would on a file.
3. *The door has stopped.* The owner notes each step's door, and pings it when the next step comes through another (`database/doors.rs`).
4. *The client's connection has closed.* The door tells the owner (`api/src/base/tie.rs`). A stopping door first waits 4 s for the transaction to end.

A rate quota also no longer refuses these clients' lone `COMMIT` or `ROLLBACK`. And a `BEGIN` in a lost transaction fails but ends it, since npm's `libsql` sends no second `ROLLBACK`.

**What was ruled out,** by reading the clients.

- To reset the stream after a refused `COMMIT`. Python's second `commit()` would then send nothing and succeed.
- To have the door send the owner a close. The overload or the token that refused the request can refuse that too.
- To bind a transaction to one connection for every client. A proxy that opens a connection for each request could then run no transaction, and one that recycles them would lose some.
- To let a lost transaction's stream return to autocommit after one error. A program that retries a failed statement would commit the second half alone.

**Tests.** The four scripts, and `fault_at_every_step`, which puts six kinds of fault at each step in Python's `libsql`, SQLAlchemy, npm's `libsql`, Drizzle, and `@libsql/client` over both transports. The Rust crate is run only inside its wrappers.

**Cost.** For these clients only: a transaction is also lost with its door or its connection, a step through another door waits for a ping, and a node may take 4 s longer to stop. A request's body is read before its rate is counted.
Their error for a refused `COMMIT` has the code but no HTTP status. A node of `aa27ec44` answers a marked baton with `BATON_INVALID`, which is safe.

## Attacked

An independent tester found eight faults in the fix. Five are mended, each with its script.

| script | what happened | now |
|---|---|---|
| `sound_client_loses_transaction` | With no fault, up to 0.7% of transactions were lost after a `SELECT`. The client does not wait for the end of a cursor's reply, so its pool may open a second connection and drop the first. | A close after a cursor loses nothing. The guess that a reply of one packet was safe was wrong. |
| `refused_savepoint_rollback_commits_half` | A rate refused a `ROLLBACK TO`, and no longer the `COMMIT` behind it. | A refused `ROLLBACK TO` or `RELEASE` loses the transaction. |
| `refused_script_that_begins_anew` | `ROLLBACK; BEGIN` has no close, so its refusal left no mark. | It does, if the script is under 4 KiB. |
| `stop_cuts_young_transaction` | A stopping node closed a connection just behind a new `BEGIN`. | It closes it with the reply that ends a transaction. |
| `false_commit_escapes_rate` | A made-up baton in another field passed for a transaction's. | The baton must be the request's own. A forged one is still not counted, but is refused before any database is woken. |

Why no other close is a sound client's, by hyper 0.14's source: the end of a pipeline's reply is held back until its connection is in the pool again, so the next request takes it at once, and no second one is raced against it.
That holds for one stream to a pool, as in Python and npm. The Rust crate's `Transaction` shares a pool with other streams, so it is not tied. With this, 20,000 transactions with reads lost none.

One find is a cost that stays: through a proxy, a stopping node gives a transaction no time, since it cannot tell whether that has gone on through another node. The other two are below.

## What remains, and why

**A request that nothing in the fleet sees.** Take two histories. In one, the program sends `BEGIN` and a write, then a `ROLLBACK` that a proxy loses, and then a second write. In the other it sends the `BEGIN` and the two writes, and will go on to commit.
Every node receives the same bytes on the same connections in both, so it must treat the second write alike. If it refuses it, no transaction through a proxy can have two statements. So it runs it, and in the first history that is inside a transaction that the program has left.
The same holds for a direct connection that breaks with no packet reaching the door, or that has been used only once or last for a cursor, since a proxy or a sound client closes such connections too. `lost_rollback_after_a_read` is expected to fail.

The program does see the error. So the manual has it replace its connection, and `fault_at_every_step CLIENT advised` tests that. `fault_at_every_step npm proxied` is expected to fail.

**A write that outruns the news.** The door tells the owner of a close afterwards, and only requests through the same door wait for that. A program that goes straight on got its write in first in 7 of 80 tries through another door, and in 1 of 80 through the same.
The owner could ask the former door about the connection, with a new message between nodes. That would narrow the race and not end it, since the door may not yet have read the close. `next_write_outruns_the_close` shows it, by chance. `fault_at_every_step` tests the other order.

**One more error.** When the door or the connection is lost, the same two histories look alike, and the fleet chooses to refuse. So after a `COMMIT` that never arrived, a pool's next user gets `TRANSACTION_LOST` once.
