# A value arrives as it is, or its statement fails

**The problem.** SQLite does not check that text is UTF-8, and a reply replaced bad bytes with U+FFFD. Two Latin-1 names then looked alike, and writing one back destroyed it.
An infinity was sent as `1e999`, which `serde_json` refuses, so libSQL's Rust client and the two packages that wrap it raised for a write that had applied.

## Text

| option | |
|---|---|
| Send it as a blob | The bytes survive, but the type silently changes, and writing it back stores a blob. |
| Refuse to store it | Needs a check on every write, and does nothing for imported files. |
| **Fail the statement that would return it** | As Python's `sqlite3` does. It costs nothing, since the text was checked already. |

In a UTF-16 database SQLite's own conversion joins a lone surrogate to whatever follows it, and gives valid UTF-8. So there the stored units are checked.

## Infinities

Refusing them for everyone would break JavaScript, our Python client and `roost sql`, which read them correctly. Refusing them only in cursors was the first plan.
But the Rust client's `execute` asks for rows in a pipeline, so `INSERT ... RETURNING` would still have applied and raised. That client names itself in a header.
The node that takes the request turns the header into a field of the body, which an older owner ignores. A new field in the message between nodes would have broken a rolling deploy.

## Changing nothing

A write with `RETURNING` has made all its changes before its first row. The one way to stop it there was an interrupt, which rolls back the whole transaction.
`refused-row.patch` gives such a write a statement journal, and a way to fail as a constraint does. Its first version left the row in place: SQLite releases that journal at the first row, and the test caught it.

## Arguments

A JavaScript string that is cut inside an emoji is sent with half a surrogate pair. That failed the parse of the whole message, and so closed a socket with all its streams.
The argument is now read as invalid, and fails when it is bound.

SQLite stores U+FFFE and U+FFFF as U+FFFD in a UTF-16 database, which only an import can make. There an argument or a statement that has one fails.
A patch could keep them, but an index on an expression would then differ from the one that stock SQLite builds. Text that SQL itself computes, as with `char(65535)`, is left to SQLite.
