# Another attack on SQL

The claims under attack: the sandbox holds, a stream knows whether it is in a transaction, whatever SQL can build can be imported, and SQL can neither end a node nor take memory unpaid.
Earlier attacks are recorded with [each bug](bugs/README.md). This one went where they had not.

| what was tried | result |
|---|---|
| About 44,000 random scripts on our SQLite alone, most with its own assertions on and 5,500 under AddressSanitizer. They had every form of `ALTER TABLE`, the new ones for constraints too, savepoints, triggers, flags, full-text tables and R-trees, in three encodings. Most had failed allocations and interrupts. A twin ran only the statements that succeeded, and each file had an import's integrity check. | No crash and no failed assertion. [fts3_stat_unknown](bugs/fts3_stat_unknown.md), and in one script of the last thousands, [schema_outlives_rollback](bugs/schema_outlives_rollback.md). |
| 318 such scripts on a real node, with `vec0` tables too, beside descriptions, skipped steps and other streams, each then exported and imported | Nothing |
| 36 writes meant to fail part of the way through in a transaction, and 36 that make a full-text table flush under `query_only` | Each applied whole or not at all, or its client was told that the transaction was lost |
| 445 R-trees with infinite and extreme coordinates; 46 odd definitions for `ADD COLUMN` | All passed an import's check |
| What `ALTER TABLE` or many requests can add up to, against the limits of an import | [grown_object_refused](bugs/grown_object_refused.md), [schema_size_hidden](bugs/schema_size_hidden.md), [check_holds_too_much](bugs/check_holds_too_much.md) |
| What the engine itself holds or does between calls into SQLite | [paused_with_unpaid_memory](bugs/paused_with_unpaid_memory.md), [named_parameters_never_stop](bugs/named_parameters_never_stop.md) |
| SQLite's internal functions and registers in `ADD CHECK`, whose text SQLite parses again as its own | All refused |
| 21 files with a forged `sqlite_stat1`, `sqlite_stat4` or `sqlite_sequence`, such as a virtual table | [forged_internal_tables](bugs/forged_internal_tables.md). Nothing crashed. |
| The refusals that say a transaction is rolled back | Only read. Each drops the stream's connection. |

The worst bug came up once in all those scripts, so more of them may well find more. The others came from asking where a limit is measured, and by whom.

**False alarms.** With its assertions on, FTS5 fails the check of a table with prefixes and no content of its own that was given a row id twice. The build that we use does not.
A failed statement can change when a full-text table writes its terms out, and so what `fts4aux` and `PRAGMA optimize` see.

**Fixed later.** A client's own `f_content` stayed read-only after `DROP TABLE f`, and FTS3 took a client's `f_stat` for its own: [search_table_takes_namesake](bugs/search_table_takes_namesake.md).
One script's `COMMIT` failed after a rename: [automerge_after_rename](bugs/automerge_after_rename.md).

**Not tried.** WebSockets. And an FTS4 index of hundreds of megabytes whose segments each begin with a huge list of positions, all of which its check reads at once.

## The parsed schema

A second set of scripts asked only whether a connection's schema can differ from its pages. Each had 70 steps on our SQLite alone. One connection ran changes of the schema, many of them meant to fail, among writes, savepoints and rollbacks,
and a second changed the schema between its transactions. Half of the scripts had failed allocations, interrupts and a full database. A twin never saw a rollback: it was opened anew after each, and given only what had survived.
Every answer was compared, and the files at the end. In half of the scripts, so was the code that both compiled for each table after every step.

That last comparison is what finds things. Without it, one script in some 1,300 showed a difference in the unfixed build. With it, and more statements that fail late, 119 of 512 did.
With undone statements mended, one in 5,000 found the rollback in the midst of parsing, and two of the next 35,000 the one under a virtual table's lock. All are in [schema_outlives_undone_statement](bugs/schema_outlives_undone_statement.md).

With all of them mended, 22,400 more scripts ran, 3,000 of them with SQLite's assertions on. One differed, for the snapshot that an R-tree keeps after a rollback, which the engine ends and the scripts did not.
Earlier, two had a `COMMIT` refused because FTS5's tokenizer had run out of memory in that transaction, which is as SQLite intends. The scripts had no TEMP triggers, and did not go through the engine's streams.

A third set had TEMP triggers, and FTS3, FTS4, FTS5, R-tree and `vec0` tables that were written to between changes of the schema that fail. Each search index was compared with its rows, at the end and in some scripts also in mid-transaction.
Through the engine, 13,000 scripts ran on three streams, beside a twin that was given only the statements that had succeeded. 5,000 of them had `vec0`, and none had faults. One lost its `COMMIT`: [automerge_after_rename](bugs/automerge_after_rename.md).
On our SQLite alone, with AddressSanitizer and cached statements, some 20,000 ran, most with failed allocations and interrupts. They found [half_parsed_schema_kept](bugs/half_parsed_schema_kept.md), and no bad use of memory.
No script left a statement half run while another ran.

## Faults through the engine

The earlier scripts had either the engine or faults. These had both: up to three streams, on pooled and kept connections, with failed allocations, stops, abandoned calls, full databases and transactions, replies that were too large,
commits that were dropped unpublished, and failovers. A statement that met a fault was often sent again with the fault a little later. The twin was an unpatched SQLite of the same version, opened anew after each failure or rollback and given only what had survived.
Answers, counts of changes, descriptions and whether a transaction was open were compared. Each script ended by comparing the files and importing the export.

About 21,000 scripts ran, with 7 million statements and 700,000 faults. 8,000 of the scripts came after the last fix. They had twenty kinds of virtual table and `vec0`, TEMP objects, deferred keys, sequences, statistics, `auto_vacuum` and UTF-16.
They found [module_overlooks_failure](bugs/module_overlooks_failure.md), [temp_view_keeps_columns](bugs/temp_view_keeps_columns.md) and [virtual_parent_called_corrupt](bugs/virtual_parent_called_corrupt.md), all of which stock SQLite has too.
They found no schema that outlived a rollback, and nothing in `half-parsed-schema.patch` or `fts3-automerge.patch`.

Each allocation was also failed in turn in some 150 statements on search tables and R-trees, and some 260 were stopped at each tick. That found nothing, nor did 23 odd databases that were made by hand to be refused on import.

**Left as in stock SQLite.** A TEMP trigger whose table another stream has dropped stays in `sqlite_temp_schema`. If its own stream makes the table again, it neither fires nor can be dropped until the schema is next parsed.
After memory has run out in FTS5's tokenizer, that table fails until its transaction is rolled back. `PRAGMA index_list` and `table_xinfo` show a virtual table's key differently once it has been connected.

**Not tried.** WebSockets, two open transactions that have both read, and bound arguments.
