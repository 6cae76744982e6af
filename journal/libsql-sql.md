# libSQL's additions to SQL

**The problem.** The vector stores of Mastra and LangChain could not insert or search, `drizzle-kit push` in its `turso` dialect could not change a column, and there was no `REGEXP`.
`sqlite-vec` has other SQL, and is not safe for untrusted queries. Building libSQL itself would mean redoing fifty patches on an older SQLite.
Its index is not safe either: while we probed it, `vector_top_k(..., 0)` corrupted its heap and ended the process.

Each format and edge below was found by running the same SQL on libSQL, through `@libsql/client` 0.18 on a local file.

## Functions

They are Rust, in `engine/src/functions`, and join SQLite's table of built-in functions. Registering twelve on each connection would have cost about a kilobyte of every idle one,
and `roost verify` would have lacked them.

## Vector indexes

| what the index's b-tree holds | |
|---|---|
| the vectors | Twice the storage, in keys that all overflow. |
| nothing, as in libSQL | libSQL's files would import as they are. But a stock SQLite, or a node of the last release, may count a table's rows by that index, and would find none. |
| **a NULL for each row** | Chosen. Any SQLite reads the table rightly. An import of libSQL's file rebuilds the index. |

A search of 10,000 vectors of 1,536 dimensions took 0.08 s, three times of three, in a debug build with the pages in memory.

`vector_top_k` is C, in a patch. It runs a query of its own, and a statement that will not stop is left by a jump, which may not pass a Rust frame.
The first error for a wrong length was in our own words, but Mastra parses libSQL's, so it has those now.

## `ALTER COLUMN`

libSQL edits the schema's text and nothing else. After a change from `text` to `integer` its own integrity check says "TEXT value in c.a", so no import would take that database back.
Rebuilding the table from Rust, by a copy and a rename, would have been several statements, with foreign keys, triggers and views to carry across.
So it is a patch: one statement that edits the text, and rewrites or reindexes only if the change needs it.

A row from before `ADD COLUMN` does not store that column. A new default would silently have become its value, so the rows are first written out under the old definition.
Both patches were run once under AddressSanitizer with each of their allocations failing in turn, and neither leaked, crashed or half applied.

## `REGEXP`

A search by the `regex` crate takes up to the text's length times the pattern's size, and cannot be paused. Limiting that product would have refused ordinary patterns on long texts.
So the engine steps that crate's lazy DFA itself, and burns fuel for each state that it has to build. The DFA has no Unicode `\b`, but libSQL's `\b` and `\w` are ASCII anyway.
Compiling still cannot be paused, so it is bounded instead. The slowest pattern that we found, 64 of `\p{Any}` under `(?i)`, takes 0.65 s on a thread of its own.
