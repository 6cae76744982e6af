# foreign_keys_off: a rebuild of a table deleted every child row, after a pragma that had been forgotten

**Status:** fixed, but for [a remnant with a proof](#the-sequel-of-an-off). The earlier sections describe mechanisms that have been removed. **Kind:** lost data. **Found by** the review of `b536d18`.

**How it showed.** Python's `libsql` sent `PRAGMA foreign_keys=OFF` and closed its stream in one pipeline, and was told OK. The DROP on its next stream cascaded.

**Cause.** A setting belongs to a stream, and stock clients give each statement its own.

**Fix.** The pragma fails with `PRAGMA_WITHOUT_EFFECT` if it left foreign keys off, in autocommit, and the stream closes with no statement after it. The authorizer and the connection's flag say so, not the text. A socket may see the close only after it has answered the pragma; it then refuses the first request of the next stream that it opens.

**Test.** `foreign_keys_cannot_be_turned_off_for_a_stream_that_closes_at_once` and `a_socket_that_sees_the_close_too_late_refuses_the_next_stream` in the engine's `losses.rs`, seen to fail without the fix. `tests/clients` plays it with the JavaScript client, on both transports, and with Python's.

**Cost.** An application that sends the pragma alone, by habit, now gets an error. So does a migration that sends its statements one by one: it must send them as a script.

**Attacked.** With other tasks sharing one JavaScript client's socket, 5 of 800 rebuilds still lost their rows, since the refusal went to a bystander's stream. Now a socket refuses the pragma itself if the close comes before the answer goes, and keeps that answer back for 250 ms; none of 2,000 then lost any. A `describe` or `get_autocommit` after the pragma also made a socket forget it. `a_socket_that_sees_the_close_before_it_answers_refuses_the_pragma_itself` and `a_question_does_not_make_a_socket_forget_the_pragma` failed before. The test of the wait, in `sockets.rs`, fails without it.

**The second fix.** Two ways remained: another statement could come between the pragma and the close, and Python's `Connection.executescript` discards the refusal. The first stream cannot be refused, since it is just what a proper script sends. So the harm is refused instead. The owner keeps each caller's latest setting as an idempotency record (`database/foreign_keys.rs`), and while that says "off", a `DROP TABLE` for which SQLite compiles a foreign key's action on another table fails with the same code. A pragma inside a transaction counts too: SQLite ignores it there, and the old message advised a batch, which clients wrap in one. The simulator's `foreign_keys.rs` plays it across a failover and a sleep, and takes the place of an expected failure in `losses.rs`.

It costs a commit when a writer leaves foreign keys off, at most once in 30 s, and one when it turns them on again. A caller that did so in a proper script, and then wants a `DROP` to cascade, must say `PRAGMA foreign_keys = ON` first, even if the child table is empty.

**What is left, and why.** A `DELETE` or a `REPLACE` on a later stream still cascades (`a_delete_on_a_later_stream_than_the_pragmas_keeps_children` is expected to fail). One client that takes the pragma to last, and two of which the first loads a dump and the second relies on its cascades, send the same bytes with the same token. The first needs the rows kept, and the second needs them deleted and no error, so no server can satisfy both. For a `DROP` the second is rare enough to be asked; for a `DELETE` it is any application. For the same reason, another client's `ON` under the same token ends the protection.

**Looked at again.** A clear error for that `DELETE` would break a promise: no setting passes from one stream to another, nor does any SQL change another stream's answers.
The stream that reads the pragma back and closes, and the one that then deletes, are byte for byte a test of that promise. They are in `a_script_that_leaves_foreign_keys_off_stops_no_other_work`, which wants
the cascade, and in the expected failure, which forbids it. A connection does not tell the two apart either, since pools and proxies share and replace them. Where the node does know that the pragma came to nothing, it has said so with an error.
And a pragma inside a transaction is ignored by SQLite itself, so there the `DELETE` cascades on any SQLite.

**The second fix, attacked.** The `DROP` was refused when it was quoted, qualified, repeated, stored, in a script, or of a renamed table. Tables with triggers, and FTS and R-tree tables, could still be dropped, and the JavaScript and Python clients' tests of libSQL passed. Refusing a `DELETE` only after a stream that wrote nothing with its pragma was weighed too. That spares a dump, but one refused `drizzle-kit push` would stop every cascading `DELETE` of the application that shares its token.

**The judgement, checked.** By reading the two tests. Their streams are the same, and one wants the cascade that the other forbids, so no server passes both. The same is true of the `DROP`, where the refusal was chosen:
so what is shown is that a refusal costs a promise, and not that none can be built.

**Why no fix is possible.** A stream turns foreign keys off, runs a statement and closes. The same token then deletes a parent on a new stream. A node can cascade, keep the children, or refuse.
The last two make the second stream's answer depend on the first one's setting, which the promises forbid twice over (P6, and D24), and which two connections to a stock SQLite do not do. Nothing else in the requests says whether
their sender took the setting to last. So every answer but the present one is itself a broken promise, for the application that did nothing wrong. The refusal of a `DROP` is such a breach, and was accepted since no application drops tables as everyday work.
The one case that a node can recognise, a pragma with no statement after it, already gets an error. Someone who had written neither fix checked this against the promises and both tests.

**The proof, checked again.** It stands as a proof that every fix breaks a promise, since `guarantees.md` says that no SQL changes the answers of another stream. That the refusal of a `DROP` breaks it too makes that refusal a debt, and gives no room for another.
Refusing the first stream instead, whenever it has written nothing, would keep that promise, but would refuse SQL that stock SQLite runs, and would not help a client that did write there.
One remark above is too strong. The two tests are not the same byte for byte, since one begins with a script, and a server could pass both by telling them apart by that. Without the script they are the same, and the promise still wants the cascade.

## The last fix

Alembic sends no pragma at all, since stock SQLite starts with foreign keys off, so neither earlier fix saved its rows (`rebuild_cascades.py`). And refusing the lone `OFF` stopped `drizzle-kit push`.
Now `DROP TABLE` ignores children unless its own stream said `ON`, the lone `OFF` is accepted, and after an unused one the caller's cascades are refused.
The proof above stands: this breaks D24, which gives way because a refusal is better than a loss. [dropped-state](../dropped-state.md#foreign-keys) has the options.

**Tests.** `foreign_keys.rs` in the engine and in the simulator, where the expected failure now passes; `rebuild_cascades.py`; Alembic and `drizzle-kit push` in `tests/clients`.

**What is left.** A `DELETE` on a later stream still cascades if the `OFF`'s own stream wrote, which is what a dump does; after an `ON` from another client with the same subject;
and if the owner [cannot renew the record](../dropped-state.md#how-long-an-unused-off-lasts) for eight minutes. The last needs a place in the database's record, and so a new format.

## Trying for the rest

Counting every `OFF` as unused until an `ON` is a change of one line. With it `a_delete_after_a_script_that_left_foreign_keys_off_keeps_children` passed, and three other tests of the simulator failed.
After a dump, or any script that the manual allows, every cascade of that caller was refused for good, and default tokens are all one caller. A database's 401st caller could not run such a script at all.
So a fix exists, but it stops working applications, as [dry_run_blocks_cascades](dry_run_blocks_cascades.md) did. It was not kept then.

An `ON` from another client of the same subject has the same bytes and token as one from the client that said `OFF`. No server can honour one and not the other.

## One rule

The note now follows the flag that one local connection would have: an `OFF` outside a transaction sets it, an `ON` outside a transaction clears it, and either does nothing inside one.
A write in the `OFF`'s own request no longer takes it back, since that is how a stock client sends any script. Only a write in a later request of that stream does, which shows a client that keeps its streams.

**Test.** `a_delete_after_a_script_that_left_foreign_keys_off_keeps_children` passes. `foreign_keys_differential.py` now has scripts with no `ON`.

**Cost.** The one that was refused above, because a refusal that names its remedy is better than lost rows. After a client's script that leaves foreign keys off, that caller's cascades are refused until its `ON`.
`roost sql` marks such a script as self-contained, so a dump that is run by the command leaves nothing behind.

**What is left.** The `ON` of another client of the same subject, for which no fix exists, and the eight minutes without a renewal before format 4, which `roost upgrade` ends.

## Telling clients apart

This was weighed by reading, and not built. The record could note the address or the `User-Agent` of an `OFF`, and let only their `ON` end it. Two workers of one application share both, so that would not save them.
A client whose address has changed could never end its own `OFF`, nor could an operator end it with `roost sql`.

`PRAGMA foreign_keys = 256` was suspected of being read differently from SQLite. This SQLite also takes it for on, as `the_pragmas_value_is_read_as_sqlite_reads_it` checks.

The simulator's `another_clients_on_does_not_end_an_off_of_the_same_subject` shows what is left, and is expected to fail.

## The sequel of an OFF

In format 5 the list is an entry of the request's own commit, and has an item for each client, with hashes of its connection and its token. An `ON` ends an item only by the same stream or connection,
or with the same token once that has dropped or altered a table, or if the `OFF`'s own script failed. `PRAGMA roost_forget_offs` ends all of a caller's.

| option, weighed on paper | result |
|---|---|
| Only the same stream, or a token marked as one client's | `drizzle-kit push` sends each statement on a stream of its own, so every migration would leave the application's cascades refused. |
| Only the same connection | A pool or a load balancer spreads one migration over several. |
| Any `ON` after any commit | The application that shares the token commits all the time. |
| Count `OFF`s and `ON`s | A migration that is aborted and run again would leave one for good. |

**Test.** `another_clients_on_does_not_end_an_off_of_the_same_subject` now holds, and `an_on_ends_an_off_only_by_its_connection_or_after_a_migration` has each rule across failovers.

**Cost.** A program that sends `OFF` and `ON` by different connections, with no migration between, has its cascades refused until it forgets the `OFF`. The error names that remedy.

**The remnant, and why.** Take `OFF`, an `ALTER TABLE`, `ON` and a cascading `DELETE`, with one token and each on a connection of its own. In one history a migration tool sent the first three and the application the last, which must cascade.
In the other a second client sent the `ON`, and the first wants its children kept. The node gets the same bytes by the same connections, so one answer is wrong, and to refuse would stop every application after every migration.
The same holds for any two clients that a proxy puts on one connection. A subject for each client ends it.
