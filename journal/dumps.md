# Dumps, scripts and files of older SQLites

**The problem.** None of six ordinary inputs loaded, by `shell` or by `import`: dumps with `AUTOINCREMENT`, with an FTS5 table, with a blob of 600 KB, from Python's `iterdump`,
and of 30 MB, and a sound file of SQLite 3.40. A script in Latin-1 ran up to its first accent.

All times are of a dev build on a busy machine, with the test bucket at `--latency cloud`.

## Dumps

| option | a dump of 38 MB | verdict |
|---|---|---|
| A request for each statement, as before | failed after five minutes | The transaction outlives its limit. |
| Batches, through `shell` | 12.4 s | Dumps write `sqlite_schema` and inner tables, which the sandbox must refuse, and pass the limits on a statement and on a transaction. |
| **Run it on the client, and import the file** | 8.1 s | Chosen. It is atomic, and the node judges the result as it does any file, so the sandbox needs no exception. |

The local connection may attach nothing, since a dump could otherwise write any file of its user's. A dump that is cut short inside its transaction, or that `sqlite3` ended with `ROLLBACK`,
would have run without error and replaced the database with an empty one, so both are refused.

## Files of older SQLites

| option | verdict |
|---|---|
| Let the node's check pass them | Not built. The index really does disagree with this SQLite, and the first `DELETE` would corrupt it. |
| Prove the file sound with SQLite set to 15 digits, then rebuild | Not built. A file that both versions have written fails either way, and the setting is now only a test control. |
| Rebuild on the node | Not built. It would also serve `PUT` and the libraries, but a sort of a whole index has no place in an import's memory. |
| **After a refusal, rebuild in a copy only what can hold a real as text** | Chosen. Other files pay nothing, and the node still checks everything. Such a file is uploaded twice. |

Files and dumps that the real `sqlite3` 3.9.2, 3.24.0, 3.40.1 and 3.53.4 wrote were imported, with FTS3, FTS4, FTS5 (not in 3.9.2), an R-tree and an index on an expression.
Some of those versions dump an infinity as the bare word `Inf`, which is no SQL. Such a dump is refused at that line.

## Scripts

300 inserts outside a transaction took 33 s, and take 1.1 s in batches. A fixed batch would make scripts fail that worked: three statements of six seconds each pass a request's time together.
So queries and bulk statements go alone, and a batch grows fourfold only while it takes under a second and changes few rows.

The first plan read all of standard input before running any. But a program may drive the shell through a pipe and wait for each answer, and a test does.
So a file is always read whole, and a pipe is if it ends within 2 s. A slower pipe can still stop part way at a byte that cannot be decoded, and the error says so.
