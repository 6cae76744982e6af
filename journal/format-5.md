# Format 5

## The problem

Most known losses had a cause that no patch could reach within format 4. A commit could hold one idempotency record and nothing else. Nothing vouched for a record or for a young log's cells.
A name was a database's only identity, and a backup overwrote its only copy. The next features need stored state too: inheriting many databases at once, timers, and a feed of changes.
This file is the one plan for all of it. The format may change until it is released.

## Rules for every part

1. Nodes serve formats 4 and 5. In a fleet of format 4 they write only what `aa27ec44` reads, so that it can be rolled. [Earlier formats are migrated](one-old-release.md).
2. `roost upgrade` raises `fleet`. A database follows at the swap that begins its next epoch, so an epoch has one format, and no sleeper is rewritten.
3. A feature that needs format 5 is refused in format 4, and the error names the command.
4. No part adds a round trip to a commit, a wake or a failover.
5. New state of a database is an *entry* of a commit, folded into the record's `Additions`. It is never a reply, nor a flag in a number.

## What is built

| part | what it ends | its file |
|---|---|---|
| Typed entries in a commit | notes that posed as replies; two runners for one session | `format/src/entries.rs` |
| An identity for a database, and a version of the SQL functions | a name that stands for other contents; stale indexes | [one-old-release](one-old-release.md) |
| Placeholders in a log's ring | an empty cell that proves nothing | [placeholders](placeholders.md) |
| Generations of a backup | a killed run that destroys the only copy | [generations](generations.md) |
| A will in a term's record | a write and a read for each database in a failover | [wills](wills.md) |
| An incarnation for a restored or copied fleet | a `txid` that names two states | [incarnations](incarnations.md) |
| A catalogue of names, epochs, lenders and terms | a record that is removed or set back unnoticed | [catalogue](catalogue.md) |
| A commit's time by its node's clock, while that is disputed | a time that names the wrong state | [times](times.md) |
| An index of changes and due times | polling every database | [index](index.md) |
| Timers, with their fences in the record | a second database for reminders and recovery | [timers](timers.md) |
