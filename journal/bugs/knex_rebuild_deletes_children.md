# knex_rebuild_deletes_children: Knex's `dropColumn` deleted every child row

**Status:** fixed. **Kind:** lost data. **Found by** an independent tester.

**How it showed.** One migration with `transaction: false` rebuilt a table. A later one dropped a parent's column, succeeded, and left none of its children. A file keeps them.

**Cause.** Knex reads `PRAGMA foreign_keys`, sends `OFF`, and puts back what it read. A file says 0 and Roost says 1, so Knex sent an `ON` that the application never asked for.
Its stream lasts as long as the process, and that `ON` let the next rebuild's `DROP TABLE` cascade.

**Fix.** A stream remembers, in its baton, that it has read a 1 which it never asked for. An `ON` that then follows an `OFF` returns it to the default, in which a `DROP TABLE` leaves children alone.
The rule names no tool, and holds on every transport, since the baton carries it.

| option | result |
|---|---|
| Answer 0 until the stream has said `ON` | False: keys are enforced, and a tool that reads 0 sends no `OFF`. |
| No `ON` counts that follows an `OFF` | Changes `OFF; ...; ON; DROP TABLE`, which cascades on a file too. |
| Refuse the `DROP` | Keeps the rows, but fails a migration that works on a file. |

**Tests.** `tests/repro/knex_rebuild_deletes_children.py`, over HTTP and WebSockets, and `a_drop_reaches_children_only_if_its_own_stream_said_on`. Knex with npm's `libsql` kept its rows before the fix too.

**Cost.** A program that reads the pragma, sends `OFF` and then `ON` whatever it read, must send a second `ON` if it wants a `DROP TABLE` to cascade. An owner of `aa27ec44` does not know the bit, and cascades as before.
