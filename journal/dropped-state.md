# State that a close drops

## The problem

Users take a client for one connection, but stock clients close their stream unasked. This is when, by their sources:

| client | closes the stream |
|---|---|
| `@libsql/client`, HTTP | in the pipeline of every `execute`, `batch` and `executeMultiple` |
| the same, WebSocket | in a frame right behind an `execute` or `executeMultiple`, but only after the answer to a `batch` |
| the Rust crate, and so Python's and npm's `libsql` and SQLAlchemy | with `COMMIT`, `ROLLBACK`, and any statement but `BEGIN` that was *prepared* in autocommit, unless it is run as a query. It keeps the `get_autocommit` from just before the close |

So a `BEGIN`, a savepoint, a TEMP table or a setting was reported as done and was gone. See [forgotten_state](bugs/forgotten_state.md).

## Which statement fails

| option | result |
|---|---|
| Ignore the close, and return a baton | The clients discard it. |
| Fail the last statement if it leaves state, as `foreign_keys = OFF` once was | Misses a script of several pragmas, and any batch, whose last step is `COMMIT` or a skipped `ROLLBACK`. |
| Fail whatever leaves state | Breaks a read in a transaction, and a script with a scratch table. |
| **Fail what no later statement has used** | Chosen: `stream/leftovers.rs`. |

The authorizer says what a statement uses (`context/usage.rs`), and each setting names the statements that it applies to. A TEMP table that hides a permanent one fails even if it was used, since
the client's next `DELETE` for it would reach the permanent table. A transaction or setting that was used is dropped silently, because a correct one-shot script sends the same bytes.

A wrong guess: that a read with no schema's name is rare enough to count as a read of TEMP. SQLite asks that way for every table in a `FROM`, so the request now remembers its TEMP names.

## How it fails

Whether a statement was in vain is known only at the close, and by then later ones may have committed. Rewriting the reply would report a batch as failed although it had applied.
So the run is discarded and redone with that statement refused, as one that overran already is. The last statement, which is the usual case, fails in place with no second run.
A stream that held a connection cannot be run again, so there the whole pipeline fails.

## Sockets

A close may arrive after its statement has left for the owner. The owner therefore names, in every reply, the statement that a close would have failed, and the socket rewrites the answer if the close has come.

| option for a close that is still on its way | result |
|---|---|
| Wait 250 ms, as for the pragma before | Every transaction that begins with a lone `BEGIN IMMEDIATE` would hold the writer's turn that long: four a second. |
| Refuse the next stream instead | It may be another task's. That lost rows in 5 of 800 rebuilds when it was tried for the pragma. |
| **Send a ping, and wait for the pong** | Chosen. Frames keep their order, so it costs one round trip and guesses no delay. |

At first the next stream was refused when the pong took over 500 ms. That refusal could [go to a bystander](bugs/slow_pong_tells_another_task.md), so now the statement itself fails.

It was also refused when a batch left a setting or a hiding TEMP object, since that close comes only after the answer. With four readers on the same socket, a reader took the refusal
in 19 of 40 tries, and the `DELETE` that was meant for the TEMP table reached the permanent one. So the owner now knows a client's `batch()` by its conditional `ROLLBACK`, and fails it as if its close had come with it.
An unread TEMP table with a name of its own is still allowed there: a program that keeps its stream may want it, and one that does not gets "no such table".

One run of a debug build, on a busy machine, with eight tasks on one socket of `@libsql/client`: of 2,000 lone `BEGIN`s and settings, all used to succeed and all now fail.
None of 2,000 reads beside them was refused. A read transaction that begins with a lone `BEGIN` took 6.2 ms on loopback, against 3.2 on the older binary, which may have been built with another profile.

A draining node refuses the statements that wait on a socket. A `BEGIN` that was still running then seemed to have only a close behind it, and was failed for that, where its client needed a plain `RETRY`.
The audit met this in one run of three. A stream now remembers that statements were behind its call.

## Foreign keys

| option | result |
|---|---|
| Start streams with foreign keys off, as stock SQLite does | Every existing program would silently lose its constraints, and a lone `ON` does not last. |
| Refuse a `DROP` that would cascade | Alembic and `drizzle-kit push` could not rebuild a table. |
| Let the `DROP` check constraints, but fire no action | The rebuild fails on the constraint. |
| **Skip the `DROP`'s implicit `DELETE` unless the stream said `ON`** | Chosen. What the stream said travels in two spare bits of its baton, which older nodes ignore. |

After an unused `OFF`, refusing at compile time would also stop the deletion of a parent with no children, and would miss cached statements. `key-actions.patch` asks the authorizer as the statement runs,
once an action has changed a row.

The caller's note is written at the `OFF`, and taken back when a [later request](bugs/foreign_keys_off.md#one-rule) of that stream commits a change. Writing it at the close would miss sockets, whose closes mostly never reach the owner.

### How long an unused `OFF` lasts

The note was first one idempotency record for each caller, renewed by that caller's requests. After ten silent minutes it expired, and the next `DELETE` cascaded.

| option | result |
|---|---|
| A field in the database's record, or a table in the database | The first is a new stored layout. The second would be in the user's schema and exports. |
| Date the record's block far ahead | Blocks expire in order, so every later reply would be kept too. |
| Have the owner renew each caller's record | Records are found only by key, so a successor cannot list them. |
| **One record that lists the callers, renewed by the maintenance round** | Chosen. It costs a commit in two minutes while the list is not empty and the database is awake. A sleeping database does not age. |

The first three were rejected on paper. The list is capped, and an `OFF` beyond the cap is refused, since forgetting the oldest could lose rows.

## What an independent attack found

About fifty scripts were run with the real clients against `d96828e8` and against the fix. These forms were then mended.

| form | what happened |
|---|---|
| `OFF`, then a write that changed nothing or was rolled back | The `OFF` counted as used, and a later `DELETE` cascaded. |
| Two streams say `OFF`, and the first then writes | That took back the note of both. |
| npm's `db.pragma("foreign_keys = OFF")`, then two deletes | The first shared the pragma's stream and closed it. The second cascaded. |
| `OFF`, `ON` and `DROP TABLE` in one batch, as in a Drizzle migration of two tables | The `DROP` cascaded, although SQLite ignores an `ON` in a transaction. |
| A TEMP table that hides a permanent one, made in an interactive transaction | The `COMMIT` succeeded, and the next `DELETE` emptied the permanent table. |
| A TEMP trigger, then a write through any view or other trigger | The trigger counted as used. |
| A setting or a TEMP object, then an unrelated error | The state counted as used. |
| `INSERT ... RETURNING` into a TEMP table | It was refused as unread. |
| npm's `run()` of a `SELECT` that was prepared before the `BEGIN`, between two writes | It passed for a rollback by closing, and the second write committed alone. That client names itself, and never means its close as a rollback, so the read now fails for it. |
