# quarantine_trap: a crash that an agent hid in a view got the application's token held everywhere

**Status:** fixed for the traps of one database; open for traps in several, for one in the close of a shared connection, and for a statement that crashes in two ways. **Kind:** broken promise (P6). **Found by** the review of `b536d18`.

**How it showed.** The application ran its ordinary `SELECT` in an agent's database, and that text was held on every database. After a second trap all its SQL was.

**Cause.** A crash counted against the text of whoever ran the statement, whatever schema it went through.

**Fix.** SQLite's authorizer says when a statement goes through a view or a trigger, and a cached statement remembers it. Such a crash is `Activity::Indirect`.
It holds that sender on that database alone, and counts as one database towards the three that hold a sender. So a sender still ends at most four nodes.
A stream with TEMP objects is blamed as before, since the view may be its own.

**Test.** `a_crash_in_a_view_or_a_trigger_is_held_on_that_database_alone` on real nodes, and `a_trap_holds_its_victim_on_that_database_alone_until_there_are_three`. The first fails without the fix.

**Cost.** Format: one more kind of evidence. A statement that crashes through a view or a `WITH` table can end two nodes, one for each database, where it used to end one.
Its first crash holds all of its sender's SQL on that database, and not only that text.

**Defaults, `CHECK`s and rows.** The authorizer is not asked about those, so every statement is now taken to depend on its database (`Activity::OnTables`), unless SQLite has compiled it
and found a query that reads no table. Its text is held on that database, and on all only after a second. A sender's second crash through one database, or a tenant's third, holds it there for good.
That is one short of what holds it everywhere, and replacing the database does not end it. `a_crash_in_a_default_a_check_or_a_row_is_held_on_that_database_alone` and
`no_traps_in_one_database_get_anything_held_on_another` test this. The cost is that such a statement can end two nodes where it ended one, and its sender three where it ended two.

**Joins, closes and replacements.** Three more ways were mended, each with a test that failed before.

- The authorizer was not told of a table that a query only joins by `USING` or `NATURAL`. With `joined-tables.patch` it is told of all: `a_crash_in_the_rows_of_a_natural_join_is_held_on_that_database_alone`.
- A crash in closing one stream's connection is now held on its database first, like a commit's: `a_trap_that_crashes_a_later_close_gets_nothing_held_on_another_database`. The cost is that such a request can end two nodes where it ended one.
- Replacing a database ended the whole hold there, so a statement through a view could crash there again, and then end a third node elsewhere. Its own text now stays held there:
  `a_statement_through_a_view_ends_two_nodes_although_its_databases_are_replaced`. The cost is that an operator must lift that, even after a sound backup has been put back.

**What is left.** Each has a test that is expected to fail.

- Traps in two databases: `traps_in_two_databases_get_nothing_held_on_a_third`.
- A trap that crashes the close of a shared connection, which has no one suspect, and then that of the victim's own: `a_trap_that_crashes_a_shared_close_first_gets_nothing_held_on_another_database`.
- A statement that crashes once in itself, and once in the close of a shared connection, can end a third node: `a_statement_that_also_crashes_a_shared_close_ends_two_nodes`.

**Why no fix is possible.** Two promises meet here: one statement ends at most two nodes, and nobody is held for another's SQL. Say that a sender's statement has crashed nodes in databases *a* and *b*, and now comes for *c*.
In one world, others have laid traps in *a* and *b*, and *c* is sound, so the second promise says to run it. In another, *c* has a trap too, or the statement crashes wherever it goes, so the first says to refuse it.
Both leave the same crashes, with the same texts, senders and databases. Knowing who wrote each database would not tell them apart, since a third party may have written *c* in both. Only running the statement does,
and SQLite runs inside the node, which is P6's stated limit. So whatever a node decides breaks a promise in one of the two worlds. The bound on nodes is kept, since its breach harms everyone.

The two other cases are the same choice, where one of the crashes was in a shared close. That has no suspect, so "this request caused both" and "another stream caused the close" leave the same evidence, for as long as streams share connections.

A second reader found that the proof stands for traps in two databases, as long as a statement can be tried only inside a node. For the two other cases it shows only that no rule about the evidence will do.
A design that shares no connection would mend them, and was tried, as below.

**What failed.** Isolating a sender at its first crash through a database, so that none of its later closes is shared. It was built, and mended one order: a crash in the statement, and then in a close.
In the other order a third node still ended, since nothing comes before the first crash. And any one trap would have cost its victim a new connection for each stream on every database, and the memory of all its old ones, which are never closed. So it was undone.

Never sharing a connection was then built, by treating every sender as isolated. Each close then has one suspect, which is the evidence that the passing tests of closes use. It was not played with crashes on real nodes.
Every request parses the schema. In the engine's `commit_cost`, in a test build on busy cores, a small commit took 79 µs in place of 23 with two tables, and 274 in place of 20 with 32. A whole request takes a node about 400.
Of 234 of the engine's tests three failed: two that are about shared connections, and one because a new connection has seen a later state.
It was undone, and not for its price alone. It leaves both promises broken, by traps in two databases and by two crashes whose histories differ. What it mends takes a crash in SQLite that nobody knows,
while a fleet that suddenly needs two thirds more CPU [may never catch up](retry_collapse.md), with no fault at all.

A second reader weighed that, and ran nothing. With no shared close, two of the three cases that are left cannot arise, so it is a real fix for those. The fear for CPU is weak at the load that Roost is designed for:
250 µs more for each of a node's 500 writes a second is an eighth of a core. The better reason is that it was unfinished. It changes the path of every request, it changed what one test's stream saw, and it has been through no fault test.

**Attacked.** One statement through a view or a `WITH` table ended three nodes, where two are promised. Its text is now held on all after a second database, like any other:
`a_statement_through_a_view_ends_two_nodes_however_many_databases_it_is_sent_to`.

A later attack mixed the kinds of crash. A close is put down to a whole request, and a statement to its own text. So a request that crashed once in each way, on two databases, could end a third node,
where before a close had held it everywhere. Both have one history, which now counts as the text does: `a_request_that_crashes_in_a_statement_and_in_a_close_ends_two_nodes` failed before.
If the histories differ, or the close was of a shared connection, nothing ties the two crashes together, and a third node can end: `a_statement_that_also_crashes_a_shared_close_ends_two_nodes` is expected to fail.
Holding the text on all after any such pair would let one trap, and a close that another has crashed, get it held everywhere.

**The test of what is left.** On real nodes, `an_agents_traps_in_two_databases_get_the_application_held_on_no_other` is expected to fail. Its twin with one database passes, and replaces the script, which needed a special build.
