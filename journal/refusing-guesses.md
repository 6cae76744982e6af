# Where Roost guessed, it refuses and names the cause

Several bugs had one shape. Roost lacked a fact, guessed it from signs, and each fix added a sign. This is what replaced the guesses.

## Dumps

A plain `.dump` renumbers a table with no `INTEGER PRIMARY KEY`, and copies an index with its old ids. Only the application's queries say whether the two are joined by rowid.

| option | result |
|---|---|
| Compare the index's ids with each table's (414 lines) | Three kinds of shifted dump passed, and one sound kind was refused. Their dumps have sound or shifted twins, byte for byte. |
| Refuse any dump with a virtual table and a renumbered table | Not built. It refuses a search table over an `INTEGER PRIMARY KEY` beside a table of settings, which is ordinary and provably sound, and scripts that are written by hand. |
| **Refuse that pair, unless the index shows that it is not affected** | No shifted dump of the scripts passes. `--allow-new-rowids` is for the user who knows. |

An index is not affected if the dump did not copy any entry of it, if it has a text key, if it names a content table whose ids are kept, or if SQLite finds that it still matches its content. None of those is a likelihood.
The cost is that a sound dump whose index goes by a key needs the flag. An ordinary column that holds another table's hidden rowids is not looked for, since SQLite's own `VACUUM` may break that too.

## Jobs

A job that is named for its SQL finds its mark. Is this run a resumption, which should exit 0, or tonight's run of last night's `DELETE`? Flags in the first databases recorded that a run was unfinished, and three fixes still left a way to strand one.

| option | result |
|---|---|
| Require `--job` | It breaks every documented command that has none. |
| A random name for each run | A user who resumes by running the same command, as the manual said, would apply it twice. |
| **Keep the name, print it, and never guess** | The run does the rest, and exits 1 unless `--job` or `--after` says that it is a resumption. |

The cost is that exit code 1, for a resumption by the very same command. Nothing is applied twice or left undone, and the message gives the flag.

## Pages that a commit cuts off

With `auto_vacuum`, deleting 80% of 98 MiB was refused as a transaction of over 64 MiB. SQLite marks each free page that it passes over as changed, a small cache spills it, and the limit was checked at each write.
The limit is now checked when SQLite syncs, on the pages within the size in the header, each counted once for all of a request's commits. A file that cannot shrink is still stopped at the write.
For one that can, only the request's share of memory bounds the pages until the commit. `cut-pages.patch` keeps SQLite from spilling those free pages, so the common case needs no such memory. That patch alone would miss pages that a transaction changes and then frees, and any that it frees under a savepoint.

## The store's check

Only `doctor` raced large conditional writes, and nothing made anybody run it. Its races move about 200 MB, and a fleet that restarts cannot wait for that.
So the first node holds two races at each of its five sizes, all at once, which moves 22 MiB. It stores the verdict, and a later start reads that beside its probe, at no added round trip. Nodes that start together wait up to 5 s for the one that has claimed the check.
In one run on the `cloud` bucket, joining a fleet of `aa27ec44`, the first node was ready after 2.2 s and later ones after 1.1 and 1.6, where that release's took 1.5.

The key is under `probes/`, which earlier releases ignore and the bucket's policy allows. A verdict could name its endpoint, but nodes may reach one store by many. It holds the store's own time instead, so that a copy, whose object is dated later, does not count.
A copy that is made within five minutes of the check does count, as does any on a store that dates no object. Nor does anything notice that a store has changed since its check.

## A burst of calls in Python

10,000 calls at once, on two cores with a fleet of three nodes, each a small write to one of 100 databases:

| | answered | `UNREACHABLE` | time |
|---|---|---|---|
| `AsyncClient` before | 212 | 9,788 | 64.5 s |
| with the queue | 10,000 | 0 | 6.7 s |
| 3,000 threads of `Client` with 1,024 descriptors, on three cores and the `cloud` bucket, before | 1,022 | 1,978 | 86.2 s |
| with the queue | 3,000 | 0 | 7.2 s |

These are single runs, on a machine that was busy with other work. The event loop opened 4,096 connections at once, and saw none of them open within 2 s. The threads ran out of descriptors.

A fixed number of calls at a time would let long waits keep out the write that they wait for. So 256 calls may be *fresh*, and one stops being so when it ends or has aged. The first try aged a call after 0.5 s, and failed its test: a busy loop aged each batch before it had connected.
A call now ages by ten ticks of the loop, so a busy loop begins calls more slowly. The steps of an open transaction do not queue.

## The Agents SDK's releases

A list of tested releases refused 0.32, which needed a change of two lines. The import now checks that the SDK's code still uses each private name that the session relies on. That catches a hook that is renamed or dropped, which would turn a guard off in silence. It cannot catch one whose meaning changes under the same name.
